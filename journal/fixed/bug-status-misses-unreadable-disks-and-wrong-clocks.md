# `status` said healthy beside a disk that failed all reads, a segment that was cut short, or a wrong clock

**State** Fixed.

**Found by** a reviewer of the known issues (a model), among the costs that earlier fixes had recorded.

**How it showed.** On an idle store the first two went unnoticed until the next scrub, which can be days away. Nothing compared the servers' clocks.

**Cause.** The [probe](bug-leads-idle-store-with-dead-disk-is-healthy.md) only wrote, and a start measures only the newest segments.

**Fix.** Each probe also reads one random page of a segment, past the kernel's cache, so a disk that keeps failing reads counts as dead after 10 s. One bad sector does not do that, since it takes four failures in a row.
It also measures twelve segments, and one that is shorter than the index needs is scrubbed at once. Servers report their clocks, and `status` names any that is over a minute from their median.

**Tests.** `TestAStoreThatCanWriteButNotReadSaysSo`, `TestASegmentThatIsCutShortIsRepairedLongBeforeTheNextScrub`, and the case "one wrong clock" in `internal/admin`.
The scrub's tests count reads of segments, and now leave out the probe's reads of one page.

**Cost.** One read and up to twelve `stat` calls every three seconds. A store of 20 TB takes a day to get round its segments.
