# An error to a later program with the same process id counted as the report of a lost store

**State** Open.

**Seen** In a test of the client, not on a real mount. A handle that may have lost stores was released with no program told. A new handle of the same file and the same process id
got EIO from a write, and the client took changes again.

**Cause** [A process may hear of such a loss through any of its handles](bug-mount-lost-store-is-reported-to-the-wrong-process.md), and is known only by its id. An exec keeps that, and a later process can get it again.

**Fix** None was tried, for lack of time to run the fault tests on it. Counting only handles that were open at the loss should do, but a program that hears by opening the file again would then leave the mount stuck.

**Test** `TestALaterProgramWithTheSameProcessIDDoesNotHearForTheStorer` in `client/holdups_test.go`, which is expected to fail.

**Cost** None.

**Known issue** If a fence loses stores to a mapping, and a later program with the same process id (as after an exec) gets EIO from the same file, the mount takes changes again though the first was never told.
Call `msync` or `fsync` before an exec or an exit, and check the result.

**Attack** There is no fix to attack.
