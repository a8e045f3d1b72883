# Half a second take is safe if it overwrites frames in place

**State** Partly fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot of the first take, `rsync --inplace` of two of four frames left a safe shot.

**Cause** Only a truncation to nothing, a rename or a removal counted as a rewrite.

**Fix** From level 3 the client flags the change with which a handle has replaced over half of what another had closed, or over 64 KiB. The shard cannot tell, since it sees whole objects and no handles.
Less than that is a patch. Patches that come after the last frame was written mix a sequence, until every frame has been amended.
Two cases are left. Patches are not counted, since a task that patches its frame once more must stay safe, and it makes the calls of a take that changes a few bytes. And in a file that has had gaps, a write may only fill one, so there a handle must replace every byte.
At first any replaced byte counted, which [refused first takes](bug-fix-patched-first-take-is-mixed.md).

**Test** frame-history.sh in internal/lab/e2e/mounts. For the rest, internal/lab/e2e/reproducers/testdata/user-frames-overwritten-in-place-mix-nothing/run, which is marked.

**Cost** By reading, a whole take is mixed if it rewrites some frames and only patches others. Those are the calls of [half a take and a stamp](bug-fix-stamped-headers-hide-half-a-take.md).
