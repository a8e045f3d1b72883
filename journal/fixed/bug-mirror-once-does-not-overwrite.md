# `mirror --once --overwrite` left the destination's changes

**State** Fixed.

**Found by** An independent tester of copies (a model).

**Seen** With nothing to send, it said "up to date" and replaced nothing.

**Cause** The option waited for the first snapshot to be sent.

**Fix** With `--once`, the newest snapshot is sent again. If the destination has a newer copy than the source, that is refused.

**Test** `TestMirror`, which failed before.

**Cost** Such a run compares the trees if the destination has changed.

**Its tester** found 12 cases and 23 kills right. If somebody has taken a snapshot of the destination's changes, a failover before the next copy still picks that one.
