# After a restart of the mirror, the copy of a complete shot was "written again"

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** The mirror got SIGTERM while it copied frames. The next run's copy was refused for good.

**Cause** A half file was closed and then removed, so its name had lost finished contents. And a history was exact only if the changes were known, not when the trees were compared whole.

**Fix** A half file is abandoned before it is closed. The history is exact whenever a snapshot is sent.

**Cost** None.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if a file was half copied" and "if the trees are compared whole".
