# A time of day that was about to come meant yesterday's

**State** Fixed.

**Found by** An independent tester (a model).

**Seen** At 12:10, `--since 12:15` approved the old take without a word. So did `00:03` at 23:58, and a time read off a clock further east.

**Cause** A time of day stood for its latest occurrence, however near the next was.

**Fix** One that comes again within 8 hours is refused, with both dates to choose from. The commands print the moment that they have taken. We first chose 12 hours, which refused `18:00` at the morning's dailies.
A time with a zone could also be taken for a day too early, when that zone had tomorrow's date.

**Test** `TestATimeOfDayThatIsAboutToComeIsRefused` in internal/cli.
