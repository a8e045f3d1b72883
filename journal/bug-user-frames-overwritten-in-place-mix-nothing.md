# Half a second take is safe if it overwrites frames in place

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot of the first take, `rsync --inplace` of two of four frames left a safe shot.

**Cause** Only a truncation to nothing, a rename or a removal counted as a rewrite.

**Fix** From level 3 the client flags the first change by which a handle replaces bytes that another had closed. The shard cannot tell, since it sees whole objects and no handles. A writer that patches its own header, and one that appends, count for nothing.

**Test** frame-history.sh in internal/lab/e2e/mounts.

**Cost** A tool that patches only some frames makes the sequence mixed.
