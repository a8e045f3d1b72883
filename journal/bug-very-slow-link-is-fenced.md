# A mount on a very slow link is fenced after 30 minutes

**State** Open.

**Found by** the author of [an earlier fix](bug-recall-fences-a-mount-on-a-slow-link.md) (a model), who left it as a cost.

**Seen** In the simulation. A client behind 8 KiB/s had 20 MiB in its log, and another wanted one of its files. It was fenced, and lost its accepted writes.

**Cause** A holder's word that it is sending counted for 30 minutes.

**Fix** Dropping the limit cured it, and was undone: S13 promises the next writer that bound.
Admitting no more into the log than the link's measured speed can send has not been tried. It would not help a link that slows down after the writes were accepted.

**Test** `TestAClientOnAVerySlowLinkLosesNoWriteToARecall` in `client`, marked as expected to fail.
