# Checking holds, schedules, frames and links under faults

The history checker knew nothing of these. They now have a directory of their own, the reel, with its own rules.

**Beside the load, not in it.** The new jobs draw their random numbers after the old ones, so a seed still means the
same faults and the same old load. The refusals that they provoke do not lengthen the time for which a fenced mount
may give EIO.

**The renderer waits for no other mount.** A mount that has lost a write refuses changes until that descriptor has
heard. A renderer that asked a paused mount for a snapshot would keep its own stuck, and the judge would blame the
file system. So snapshots are taken by others, at random, and the judge works out which frames they had to catch.

**Schedules are judged by listings alone,** without the servers' clocks: a new name has to turn up in time.

**What it showed.** Before open files were marked in the commit that ends their lease, a run of 25 s found six frames
that passed as finished after an `fsync`. Before `link` was fixed, 26 of about 3,000 links gave ENOENT for a source
that had been replaced before the call; afterwards none of 1,640. The old load had seen that twice in all campaigns.
It takes a cached name for a file that the kernel knows to have lost its last link.

**Wrong guesses.** We first demanded that a frame count as closed the moment `close` returned. That failed three
times in a minute, and is not promised: word of a close is allowed a moment, so it gets the time of any other call. A
failed rename first excused ENOENT for 36 s, which covered nine links in ten; now it does for 5 s. And a planted bug
in which a meta did not load its schedules went unnoticed. We suppose that so young a meta replays them from its log.
The plant now has a new leader ignore them, and is caught.
