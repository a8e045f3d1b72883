# A `mkdir` or `rename` that meets a fence gives EIO, and takes effect

**State** Open.

**Known issue** Wrong answer, by one fault: A `mkdir` or `rename` that meets a fence can give EIO, and still happen.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** wrong answer. A script that is told that its `mkdir` failed leaves a lock directory behind. One whose `rename` failed has published all the same.
- **Promise:** B12 (a fault never costs a right answer), and B7 (a fenced client's writes are rejected). The documents allow such doubt only if the mount dies or the caller is killed (a known limit). Here both live on.
- **Needs:** one ordinary fault: `realmfs clients fence` while a change is under way. By reading, so does a link that fails between a commit and its answer, for 30 s.
- **Showed:** in 3 of 3 runs at ebf2288e, within seven fences, and in 0 of 1 with `CONTROL=1`, which fences between calls. The load `order` of `breadth` met it once, with a directory's rename.

**Cause.** As the session ends, `abandonLocked` (`client/internal/save/session.go:201`) fails the steps that have been sent, by `Log.End` (`client/internal/writelog/log.go:257`). It does not ask whether they were committed before the fence.

**Proposed fix.** Keep a fenced session's last outcomes for a while, and let its mount ask for them before it answers, as it does for a rollback.

**Test** `internal/lab/e2e/reproducers/testdata/check-change-fails-in-a-fence-and-takes-effect`, which is expected to fail.
