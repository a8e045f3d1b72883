# On a very slow link, the first reads and writes stall

**State** Open.

**Known issue** Hang or false error: On a slow link the first objects travel three times, so at 32 KiB/s a read or a write stalls for a minute or two.

**Found by** Developers and their second readers (models).

**Seen** In the simulation, at 32 KiB/s, one run each. The loss stops growing, so this is no collapse. The stall that [was once seen](fixed/bug-store-read-collapses-on-a-slow-link.md) at 1 Mbit/s behind a queue of 1 s was not tried again.

| MiB | The link needs | Read | Write |
|--:|--:|--:|--:|
| 1 | 32 s | 96 s | 96 s |
| 2 | 64 s | 128 s | 192 s |
| 4 | 128 s | 224 s | 256 s |

**Cause** Until a transfer has ended, a flow cannot tell its own slow link from a slow store, and so asks others too.

**Fix** None was built. Without that, one slow store would delay every third read.

**Test** `TestTheFirstReadGoesAtTheSpeedOfASlowLink` in `client` is expected to fail.
