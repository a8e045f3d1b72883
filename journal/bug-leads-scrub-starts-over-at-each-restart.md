# A store that is restarted more often than its scrub takes never checks its last groups

**State** Open.

**Kind** Wrong answer from `status`. Rot lies unseen until it meets another loss.

**Promise** docs/operations.md: `healthy` means that "all that was committed has three copies". internal/store/scrub.go says that a full disk is read "about once a week".

**Needs** Rot, and routine restarts. The scrub reads 4 MiB/s while clients write, and 32 MiB/s otherwise. So a pass over 16 TB takes 6 to 44 days, and a monthly reboot of a busy store is enough.
All stores go through the groups in the same order, so the groups with the highest numbers can be left out on all three of their stores.

**Seen** In the simulation, with slow reads in place of a large disk. A pass took three minutes. After 24 minutes with a restart every two, 3 to 7 of 17 rotten copies were still there, and status said Healthy. Without restarts none was.

**Cause** `scrub` (internal/store/scrub.go:37) always begins at the lowest version, and keeps its place only in memory. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Save the place now and then, and go on from there. Report the age of the last whole pass as a metric, with an alert. Not tried.
Beginning at a random group needs nothing on disk, but gives no bound. The metas' scrub has a like gap: it first runs ten minutes after a start.

**Test** `TestScrubReachesEverythingDespiteRestarts` in `internal/lab/sim/restarted_scrub_test.go`. It is expected to fail.

**Known issue** A store that restarts more often than its scrub takes never checks its last groups. Run `fsck` regularly.
