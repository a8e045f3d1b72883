# With read leases and stopped clocks, `rm -r` and others still change things through an old name

**State** Fixed.

**Breaks** B12, B14, S7.

**Found by** An independent tester of the fixes (a model). The last release has it too.

**Seen** A mount with `--read-leases` was paused with its clocks, while another ran `mv out approved; mkdir out`. Commands that then named `out` changed `approved`, in every run:
`rm -rf`, `find -delete`, `tar x -C`, `utimes`, a 32-bit program's save, and `realmfs snapshot create`, `delete` and `rollback`.

**Cause** [The fix for stopped clocks](../limits/bug-hidden-hypervisor-gets-leases.md) lists the calls that may lead to a change (`MayLeadToChange`), and takes all others for reads.
It lacks a read-only open, from which later changes can start, the 32-bit numbers and `utimes`. By reading, it also lacks `utime`, `futimesat`, `setxattrat` and `removexattrat`. `FS.Resolve` goes by the term too.

**Fix** The list is turned round. A path goes by a term only in a call that is known to change nothing and to keep nothing: `stat`, `access`, `statfs`, `execve` and reads of extended attributes (`OnlyLooks`).
So every open is a walk, and so is every call of a thread whose stack and code lie below 4 GiB. Reads and writes of an open file still go by the term. In the library, `Resolve`, `Open` and `RemoveAll` walk.

`readlink` was on that list at first. An independent tester of the fix (a model) then had `snapshot purge` delete a link's former target, as any user of `realpath` could. So it walks too.

**Not chosen** Noting which descriptors came by a term, or having the shard check the names at the commit. A descriptor for reading leads to changes by `fchdir`, `fchmod`, `flock`, `linkat` and procfs, and FUSE names no descriptor in most of those.
Nor can a later check of the names tell an old name from a rename after the open, which must not fail the change.

**Test** `TestAClientWhoseClocksHaveStoppedChangesNothingThatItFoundByAnOldName`, which has lost its mark, `TestOnlyAReadGoesByAReadLease` and `TestNoCallOfA32BitProgramIsTakenForALook`. The tester's script is right in all its nine cases.

**Cost** With leases, an open takes the round trips that it takes without: 2.3 ms in place of 0.8 with its close, through three directories on a busy machine.
Unpinned tasks with leases have not been timed again.
