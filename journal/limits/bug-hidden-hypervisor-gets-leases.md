# A virtual machine that hid its hypervisor got read leases

**State** A limit. It is fixed for mounts without `--read-leases`, and for all opens and changes.

**Known issue** Wrong answer, by one fault: With `--read-leases`, a machine whose clocks stop in a pause goes by old names for 0.5 s.

**Found by** The developers listed it as a limit. An independent reviewer (a model) judged that it has a fix.

**Breaks** B12, B14, S7. After a pause that its clocks did not show, such a mount [followed old names](../fixed/bug-reads-paused-vm-mount.md), also to save.

**Cause** The client took the absence of a processor's flag for proof of bare metal.

**Fix** The detection is deleted. Only `--read-leases` gives leases.

**Test** `TestReadLeasesAreTakenOnlyAtTheOperatorsWord` in `client`. The test that it replaces demanded leases for a processor without the flag.

**Cost** On bare metal, unpinned reads take a round trip until the operator adds the option. By the last release's figures, a warm task goes from 445 to 1,280 ms, and the main job's p99 from 44 to 91 ms.

**Second fix** An operator can give the option to a machine whose clocks do stop, and that still saved into the wrong file. Now the path of a change goes by no term. It is a walk, as on a mount without leases:
each shard on the way must have answered since the call began, and that answer carries its recalls. So is the path of `chdir`, of an open with `O_PATH`, and of every call that the mount cannot see (`mount/walks.go`, `FS.forChange`).

Sending the leases with the commit would save the round trip, but was not built. A path crosses shards that have no part in the commit, and a call that an old name makes fail sends no commit at all.

`TestAClientWhoseClocksHaveStoppedChangesNothingThroughAnOldName` in `client` and `TestOnlyAReadGoesByAReadLease` in `e2e/mounts` fail without it.
With the option, a change now takes the round trips that it takes without. A mount that cannot trace its callers gains nothing from the option for paths. One that can reads procfs once for each step.

**What is left** For 0.5 s such a mount answers `stat`, `access` and `execve` by old names, as does the library's `ReadFile`.
[No open or change does](../fixed/bug-fix2-rm-follows-an-old-name.md).

**Why no fix seems to exist** A read under a lease sends nothing: that is what the option asks for. A machine that was paused with its clocks has, until a message arrives, the same state as one that was not, so it gives the same answer.
That answer is right only if the change has waited for the machine, however long it is away, which S12 forbids.

`TestTopFindsTheBusiestOfACrowd` now expects two calls for each new name, where it expected one. Its tolerance is the same third.

**A second reader** (a model) accepts the proof only for reads that send nothing. Only those are left.

## Why the rest is a limit

A reader has accepted the proof above, but not the change of state. The fact that a fix needs is that time has passed, and a machine whose clocks were all stopped has no trace of it until a message arrives.
The only wait that ends the case is to ask in every call, and that is the default. `--read-leases` is the operator's statement that the clocks run on, as its help says. An error would need the same fact.

**Second reader** A model agrees. A read that sends nothing can depend only on the machine's own state, and such a pause changes none of that. The wait that ends the case is the default.
