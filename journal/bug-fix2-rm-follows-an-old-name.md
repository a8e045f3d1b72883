# With read leases and stopped clocks, `rm -r` and others still change things through an old name

**State** Open.

**Breaks** B12, B14, S7.

**Found by** An independent tester of the fixes (a model). The last release has it too.

**Seen** A mount with `--read-leases` was paused with its clocks, while another ran `mv out approved; mkdir out`. Commands that then named `out` changed `approved`, in every run:
`rm -rf`, `find -delete`, `tar x -C`, `utimes`, a 32-bit program's save, and `realmfs snapshot create`, `delete` and `rollback`.

**Cause** [The fix for stopped clocks](bug-hidden-hypervisor-gets-leases.md) lists the calls that may lead to a change (`MayLeadToChange`), and takes all others for reads.
It lacks a read-only open, from which later changes can start, the 32-bit numbers and `utimes`. By reading, it also lacks `utime`, `futimesat`, `setxattrat` and `removexattrat`. `FS.Resolve` goes by the term too.

**Proposed fix** Not tried. Go by a term only in calls that are known to read. Note which descriptors came by a term, and at their first change give ESTALE if that term was overrun.

**Test** `TestAClientWhoseClocksHaveStoppedChangesNothingThatItFoundByAnOldName` in `client` is expected to fail. It shows the held directory through the library. No test has the mount's missing calls.
