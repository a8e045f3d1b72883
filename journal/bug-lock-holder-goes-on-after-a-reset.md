# After `clients reset`, a program that has lost its lock goes on as if it had it

**State** Open.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A daemon held a lock when its mount was fenced. After the reset it changed the tree, though another machine could hold that lock by then. A shell of an unusual name also [counts as told of a loss](bug-mount-shells-close-counts-as-a-report.md) by its own `close`.

**Cause** A reset ends the refusal of changes for all of the mount.

**What is left to try** Going on refusing the process that lost the lock, as is done for pinned tasks.

**Test** `TestAResetLetsNoProgramGoOnWithoutItsLock` is expected to fail.
