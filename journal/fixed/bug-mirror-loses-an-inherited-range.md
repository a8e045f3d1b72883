# A copy lost the frame range that its source inherited

**State** Fixed.

**Found by** An independent tester (a model).

**Seen** A snapshot of a shot passed at home, and had no range at its mirror.

**Cause** Only the attributes of the copied directories were sent. The patterns to ignore were lost likewise, and by `sync` too.

**Fix** The top of the copy gets the rules that apply to the source, unless it inherits the same (`send/rules.go`). A `sync` of a live tree leaves a destination alone that inherits a range, since a delivery must not shorten its shot's.

**Test** inherited-rules.sh in internal/lab/e2e/mounts.

**What failed** Looking at the ancestors by path. A strict task is refused those, and then fails. So the copy of a pinned directory gets only that one's own rules, and its range is unknown if it had none.
