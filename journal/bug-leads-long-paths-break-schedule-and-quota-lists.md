# One user's long paths make `schedule list`, `schedule remove` and `quota list` fail for everybody

**State** Open.

**Kind** Security (denial of service), and a broken promise.

**Promise** docs/supervisors.md: "`schedule list .` shows it, and `schedule remove . auto` ends it". docs/semantics.md allows 2,048 levels with names of 255 bytes.

**Needs** Intent, and half a minute. A user moves 20 directories that have schedules or quotas under 2,000 levels of long names. Adding the schedules takes a supervisor's mount or no TLS; moving them takes only write access.

**Seen** Real processes, every time. All three commands give root "input/output error", also for an unrelated shot. So no schedule can be ended, not even those that cause it.

**Cause** As in snap-list-all-fails-on-long-paths, replies carry whole paths of up to 512 KiB and pass the limit of 8 MiB. Schedules (internal/timeline/keeping.go:144) have no pages, and quotas (internal/shard/quotas.go:45) have pages of 64 by count. Removing a schedule lists them all first. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. End both pages by bytes, and remove a schedule by its name without listing. Not tried.
The trap: the quotas *above* a file have no pages at all, and can be nested as deep as directories.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-long-paths-break-schedule-and-quota-lists/run`. It is expected to fail.

**Known issue** Schedules or quotas with paths of hundreds of KiB make their lists, and `schedule remove`, fail. Move those directories up.
