# A truncation passed the mapped writes to its file, if its thread had once had ESTALE

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** After a read in a deleted snapshot, a snapshot had a `truncate` without the store before it.

**Cause** The note of any earlier ESTALE passed for this call's second walk.

**Fix** For truncations the mount notes only an ESTALE in a walk whose call is a `truncate`, or is not shown by procfs just then.

**Test** `TestATruncationFollowsMappedWritesToItsOwnFile`, "after an ESTALE".

**Cost** A look in procfs for each such ESTALE.
