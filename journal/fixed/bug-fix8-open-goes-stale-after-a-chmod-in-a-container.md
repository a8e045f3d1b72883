# On a container's mount, an open for writing can give ESTALE after a `chmod`

**State** Fixed.

**Found by** An independent tester of [another fix](bug-desk-read-waits-for-a-paused-writer-after-a-chmod.md) (a model). It was in no release.

**Cause** While a write waits for a silent mount, a hidden caller gets a stand-in whenever the file's permissions have changed. If that falls between an open's two walks, the kernel has no third try.

**Not tried** Handing the permissions over briefly in a second walk. The older bug made every reader wait, so its fix stays.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. An open's second walk is known by its thread.

**Test** The reproducer of this name, in `testdata/fixed`, now has the caller in a container. `TestMounts/unseen-callers` has the refusal.
