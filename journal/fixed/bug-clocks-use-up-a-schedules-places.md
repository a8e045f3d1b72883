# Leaders whose clocks disagreed used up a schedule's hourly and daily places

**State** Fixed.

**Found by** An independent tester of supervisors' work (a model), by reading.

**Seen** Only in a test: four hourly places all went to two hours, and the older hours' snapshots expired.

**Cause** A snapshot opened an hour if the one before it had another hour.

**Fix** It must be the first with its hour, or day.

**Test** `TestClocksThatDisagreeUseUpNoPlaces`, which failed before.

**Cost** None.
