# With one meta gone, a mere restart of another stops the cluster until an operator forces it

**State** Open.

**Kind** Hang. Nothing confirmed is lost by the wait itself.

**Promise** P4, and "restarting a node may cost time". docs/operations.md admits it, and advises five metas; three is the default and what its walk-through builds.

**Needs** A crew of three, one dead machine, and a clean restart or a power cut of another before a spare has the seat (five minutes, or never without a spare).

**Seen** In the simulation, every time. With two sound metas and a spare up, nothing is served. `status` advises `force-recovery`, which fences every mount.
If the lost meta comes back on an empty or an old disk, the cluster returns by itself with all that was confirmed (the four controls).

**Cause** internal/replica/recovery.go:231. A restarted member needs both others, since its own disk may be old. No spare can be seated while the timeline is down. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. If the meta dies at the very moment of the restart, nobody can tell this from an old disk beside a paused member, so that case must wait. If it died earlier, it need not.
When a member has been silent for a few seconds, let the other two each store that its acknowledgements count no more, until both have stored the opposite.
All commits are then on both, so two members that both have that note may recover from each other, even if one disk is old.
The trap: trusting a "clean shutdown" mark is unsound, since a backup of a stopped meta has it too. The other member must have been told the mark's random number.

**Test** `TestOneLostMetaAndARestartNeedNoOperator` in `internal/lab/sim/restart_beside_dead_meta_test.go`. It is expected to fail.

**Known issue** With one meta of three dead, restarting another stops the cluster. Replace the dead one first, or run five.
