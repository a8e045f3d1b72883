# Announcements kept a write lease that had been recalled or voided

**State** Fixed.

**Kind** Lost data.

**Seen** By reading [the fix for holes](bug-quota-overshot-through-holes.md), before any release had it, and then every time in two tests. Four threads of the library that wrote far beyond the end of one file got their client fenced.
A handle that was opened after a rollback, by a link outside it, wrote under the void lease, and its close gave ESTALE.

**Cause** A lease is not given up while an announcement is under way, and other changes to the file went on meanwhile. Announcements that overlapped could keep it for ever.

**Fix** While an announcement keeps a lease that is due to go, other changes to that file wait for it.

**Test** `TestAnnouncementsThatOverlapKeepNoLeaseThatIsRecalled` and `TestNoWriteEntersUnderAVoidLeaseThatAnAnnouncementKeeps` in `client`. Both fail without the fix.

**Cost** Such a change waits for one command and one question, which takes 1 s if a shard is down.

**Attack** By its author: an announcement waits for nothing in the log, so no cycle of waits is possible, and the last one to end always gets its answer judged.
A second reader read it, and found no fault. Whoever waits is woken when an announcement ends, and when the session does. No release can begin during an announcement, so the count cannot be reset under it.
A write or a truncation that fails after the last announcement reviews the lease before it lets go of the mutex, so a waiter finds a void lease already going.
