# A mount on a very slow link is fenced after 30 minutes

**State** Fixed.

**Found by** the author of [an earlier fix](bug-recall-fences-a-mount-on-a-slow-link.md) (a model), who left it as a cost.

**Seen** In the simulation. A client behind 8 KiB/s had 20 MiB in its log, and another wanted one of its files. It was fenced, and lost its accepted writes.

**Cause** A holder's word that it is sending counted for 30 minutes.

**Fix** It counts for as long as the holder polls and says so. Any limit fences some honest link. Bounding the log by the link's speed does not help a link that slows down after the writes were accepted.
A limit on the time between commits would only lower the speed at which it happens.

**Test** `TestASlowLinkSparesAHolderForAsLongAsItAttends` in `internal/meta/shard`, which used to demand the fence. The case above passed with the fix, but takes 46 s, and is not kept.

**Cost** S13 no longer bounds the next writer's wait behind a slow link. [It and B12 cannot both hold](bug-claimed-slow-link-keeps-a-lease.md).
A hostile holder keeps a file that it may write anyway until `realmfs clients fence`, where it had to take it again every 30 minutes.
