# One user's long paths make `schedule list`, `schedule remove` and `quota list` fail for everybody

**State** Fixed.

**Kind** Security (denial of service), and a broken promise.

**Promise** docs/supervisors.md: "`schedule list .` shows it, and `schedule remove . auto` ends it". docs/semantics.md allows 2,048 levels with names of 255 bytes.

**Needs** Intent, and half a minute. A user moves 20 directories that have schedules or quotas under 2,000 levels of long names. Adding the schedules takes a supervisor's mount or no TLS; moving them takes only write access.

**Seen** Real processes, every time. All three commands give root "input/output error", also for an unrelated shot. So no schedule can be ended, not even those that cause it.

**Cause** As in snap-list-all-fails-on-long-paths, replies carry whole paths of up to 512 KiB and pass the limit of 8 MiB. Schedules (internal/meta/timeline/holds_schedules.go:144) have no pages, and quotas (internal/meta/shard/quotas.go:45) have pages of 64 by count. Removing a schedule lists them all first. (Line numbers are those of 34e1abb.)

**Fix** Schedules come in pages, and pages of schedules and of quotas end once their paths have 1 MiB. That includes the quotas above a directory.
A client that only asks for its room gets no paths. A mount asks for one page for each answer to a command, where it used to fetch the whole list each time.

**Test** `TestListsAreWholeHoweverLongTheirPathsAre` in `client/long_paths_test.go`, which fails without the fix. The original reproducer says "right".

**Cost** New fields in protocol 5. `quota get` gives ESTALE if its list has several pages, and the quota at the end of one is removed just then.

**Attack** A second reader found the pages sound. But the quotas in the answer to a commit could pass the limit too, and [cost a mount its writes](bug-nested-quotas-lose-writes.md). That is fixed.
