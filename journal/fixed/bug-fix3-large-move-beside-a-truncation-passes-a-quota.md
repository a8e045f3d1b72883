# A large rename and another mount's truncation both get a quota's last room

**State** Fixed.

**Found by** An independent tester of [the claims for large moves](bug-mounts-move-large-files-past-a-quota.md) (a model). ced2b657 has it too.

**Seen** In 13 of 14 tries, a quota of 1 GiB held 2 GiB, and neither call got EDQUOT (S43).

**Cause** A move heeded only other moves' claims, and a file's growth only other announcements.

**Fix** Each now looks for the other kind after it has made itself known, so at least one sees the other. A move that finds an announcement in its way withdraws and tries again.
Growth waits for the claim to end. Counting a rival at once would refuse calls that fit, since a move that has just ended is both claimed and used. After a second, each takes the other's room for used.

**Test** `TestALargeMoveAndATruncationShareAQuotasRoomExactly` in `client` fails without the fix, in either order. It also demands that nothing is refused if both fit. The reproducer of this name now says "right".

**Cost** It needs level 3. Under a quota on bytes, each announcement takes one more round trip to every shard. Beside a rival that stalls for over a second, a call can get EDQUOT for room that the rival never takes.

**Its tester** (a model) ran 401 races with no overshoot and no false EDQUOT.
