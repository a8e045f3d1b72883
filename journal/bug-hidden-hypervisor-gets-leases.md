# A virtual machine that hid its hypervisor got read leases

**State** Fixed.

**Found by** The developers listed it as a limit. An independent reviewer (a model) judged that it has a fix.

**Breaks** B12, B14, S7. After a pause that its clocks did not show, such a mount [followed old names](bug-reads-paused-vm-mount.md), also to save.

**Cause** The client took the absence of a processor's flag for proof of bare metal.

**Fix** The detection is deleted. Only `--read-leases` gives leases.

**Test** `TestReadLeasesAreTakenOnlyAtTheOperatorsWord` in `client`. The test that it replaces demanded leases for a processor without the flag.

**Cost** On bare metal, unpinned reads take a round trip until the operator adds the option. By the last release's figures, a warm task goes from 445 to 1,280 ms, and the main job's p99 from 44 to 91 ms.

**What is left** An operator can give the option to a machine whose clocks do stop. The shards do not yet check the names on which a change relied, which would keep its saves right.
