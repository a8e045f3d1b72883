# The library's `Sync` succeeded after the writes of an interrupted `Close` were lost

**State** Fixed.

**Found by** An independent tester of the clients (a model).

**Seen** `File.Close` gave EINTR during an outage, and a fence then dropped its writes. `Client.Sync`, a later save and `Client.Close` all succeeded.

**Cause** Any error of `Close` counted as the report of a loss, even EINTR, before anything was lost.

**Fix** The client keeps such a loss (`lateLoss`). The next `Sync` or `Client.Close` gives EIO, and so does one change before that. `WriteFile` no longer hides the EIO of its close behind an earlier error.
A mount is not affected: it closes by `Release`, and an interrupted `SetAttr` has accepted nothing.

**What was rejected** Leaving the client stuck. A program that saves again after a timeout would then need an operator.

**Cost** The change that fails may be another goroutine's. So call `Sync` after an interrupted `Close`, before acting on that file.

**Test** `TestALossThatFollowsAnInterruptedCloseIsReported`.
