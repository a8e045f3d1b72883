# A write that patches lost bytes costs its whole mount the session

**State** Open.

**Kind** Lost data, which was not yet confirmed, and whose loss is reported.

**Breaks** No promise.

**Seen** In the simulation, every run. All copies of a frame were gone, and it had been given up. A client wrote five bytes into it, and then saved another file. After 30 s that `close` gave EIO, and its bytes were gone.

**Cause** A write is accepted before any store is asked. One that covers only part of an object needs the rest, and without that it can never be committed.
By P2 no later write of the client may be committed without it, so the client gives up its session (`client/stage.go`).
That keeps the promises: [operations.md](../docs/operations.md#when-data-is-lost) says that such a write gives EIO, and S22 that no later one succeeds. But nothing said that other files and locks would pay for it.

**Fix** None. Only a refusal before the write is accepted can spare the later ones, and that was built: a write first read the bytes on either side of it. The test then passed, but it was undone, for two reasons that tests showed.
A lost frame could no longer be written anew in place, since the first of its small writes looks like a patch. And a patch was no longer accepted while the stores were away, so `TestAWriteWaitsWhileStrangersHaveItsStoresAddresses` hung.
It also costs each patch a read, and cannot help if the bytes are lost after the write was accepted.

Two other ways were weighed, and not built. Committing the later writes without the patch breaks P2 as soon as a copy of the old bytes turns up. Refusing only patches of versions that are *given up* needs no store,
but the shard would have to tell of those with each write lease. It would also refuse the writing anew, and would not help before an operator has acted.

**Test** `TestAPatchOfALostVersionCostsNoOtherFileItsWrites` in `internal/lab/sim/given_up_read_test.go` is expected to fail.

**Cost** None.

**Known issue** A write into the middle of data that has no copy left ends its mount's session after 30 s, as a fence does: other files lose their unconfirmed writes, with EIO. Delete or truncate the files that fsck names before writing them again.

**Attack** There is no fix to attack.
