# A recovery that forgets a stripe, together with one lost store, loses old files

**State** Open.

**Found by** the author of erasure coding (a model), who listed it as a limit. A reviewer judged that it can be fixed.

**How it shows.** Data is coded, the metas go back to before that, and one store loses its disk. About one coded file in seven gives EIO, however old it is.
A backup from before the coding prevents it, since its copies stay.

**Cause.** Parity is of no use without its stripe's record, and only the shard has that. The other data pieces name their versions, and are turned back into copies.

**Fix.** None has been built. Three were thought through:

| Way | What speaks against it |
|---|---|
| Store the record beside each parity piece | Three more versions for each stripe, which repair, drains and `fsck` must all know, and 4% more space for tiny files. |
| Put the XOR of the entries' names, lengths and checksums in the parity pieces' unused contexts | It costs no space, and covers one lost store. But the map may have forgotten the set too, so the pieces must be found by listing every store. Stripes that exist would have to be coded again. |
| Keep the copies for some hours after a seal | It only narrows the case, as the backup timer does already. |

The second seems best. The shard's leader already hears of every loose piece, and could join them by stripe.

**Test.** `TestParityMakesUpForALostStoreThoughARecoveryForgetsItsStripes`, marked as expected to fail.
