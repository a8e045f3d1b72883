# In a pinned task, `sync` refused trees that are apart

**State** Fixed.

**Kind** A false error. It came with the check for nested trees, and was in no release.

**Found by** An independent tester of users' tools (a model).

**Seen** `realmfs pin assets --live shot -- realmfs sync assets shot/assets` said that one is inside the other.

**Cause** The check looks for the inner directory's bind root below the outer. In a task that is a name in a gate, and every directory's gate showed every source.

**Fix** That of [the read-only volume](bug-access-pin-writes-to-a-read-only-volume.md): a gate shows only what lies below its directory.

**Test** `TestMounts/pin-present`, which also demands that nested trees are refused.

**Cost** None.

A mount of ced2b657 keeps its gates, so the changelog asks for a `remount` before the new `sync`.
