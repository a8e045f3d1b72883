# A mount on a paused virtual machine lost confirmed saves, and overwrote the wrong file

**State** Fixed.

**Seen** After a pause that its clocks did not show, a mount read a replaced file, saved into one, and saved into a directory that had been moved.

**Cause** A read lease ends by the holder's clocks, and the leader goes ahead after 0.5 s of its own.

**Fix** No clock in a guest is sure to show a pause. So a client takes leases, and the timeline's promises for `.snap/NAME`, only if it finds that it is on
no hypervisor, or on the operator's word: `--read-leases` (of `mount`, `up` and fstab), or `REALMFS_READ_LEASES=1`. If it cannot tell, as on ARM, it takes none.
An operator who is wrong, or a hypervisor that hides its flag, still gets the bug. Renewing before each change was not built: it would put a round
trip on every save, and leave the reads wrong. The second for which an open descriptor may lag was still counted on the machine's own clocks, which was [another bug](bug-paused-vm-reads-old-bytes.md).

**Test** `TestReadLeasesAreTakenOnlyWhereClocksRunThroughAPause` in `client/clocks_test.go` tests the new choice, so it cannot be run without the fix.
`TestPromisesHoldWithoutReadLeases` is a fault run of the new default. The reproducer, on a virtual machine, says "right".

**Cost** Large, on a virtual machine without the option. `realmfs bench --scenario launch`, four tasks over loopback on a busy machine, medians of two runs:

| | First task | Second task | Calls, first and second |
|---|---|---|---|
| Before | 0.86 to 0.93 s | 0.53 to 0.62 s | 332, 18 |
| With leases, and the barrier | 0.75 to 0.88 s | 0.50 to 0.63 s | 332, 18 |
| Without leases | 6.8 to 7.3 s | 5.6 to 6.7 s | 10,400, 10,100 |

In the first run the metas spent 25 s of CPU on the four first tasks without leases, and 0.6 s with them.

**Attack** A second reader read each use of a term's clock. Without leases no term begins, and no promise for `.snap/NAME` is used. `TestPromisesHoldWithoutReadLeases` was run once,
and passed with 26 faults and 229 snapshots checked.
