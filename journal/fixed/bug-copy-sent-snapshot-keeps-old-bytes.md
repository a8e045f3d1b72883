# `sync` took a snapshot with wrong bytes once the last common one was deleted

**State** Fixed.

**Kind** Wrong answer.

**Found by** An independent tester of copies (a model).

**Seen** `monday` was sent and then deleted at the source, and two frames of one size and time swapped names. Sending `tuesday` copied nothing, and gave the destination a `tuesday` with Monday's bytes.

**Cause** With no common snapshot, a send went by size and time. Only the mirror guarded against that.

**Fix** The rule has moved from the mirror into the send: without a diff, all contents are compared. The one exception is a mirror that resumes its first copy into a tree that began empty.

**Test** `TestSync/size_and_time_prove_nothing_for_a_snapshot`, which failed without the fix.

**Cost** An interrupted first `sync` of a snapshot reads again, on both sides, what it had copied. A copy that an earlier release made in this way stays wrong: `realmfs sync --checksum` of a new snapshot mends the tree.

**Its tester** made 200 random sends, with renames, links, equal sizes and times, and deleted bases. All were equal.
