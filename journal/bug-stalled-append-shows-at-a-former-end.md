# A mapping can show an append that has stalled in place of another mount's bytes, for an instant

**State** Open.

**Found by** a developer (a model), as what is left of [a wider bug](bug-append-shows-at-a-former-end.md).

**Needs** An append through the kernel's pages, as under `O_SYNC`, stalls for over 1 s before it has copied all of its bytes. Meanwhile this mount learns of another mount's append, and a mapping, a `sendfile` or a cached read takes those bytes just as the copy goes on.

**Cause** The kernel copies first, and tells the mount afterwards. The pages are dropped as soon as the request comes.

**What is left to try** Waiting for the inode's lock without a limit. Then every `stat` of a shared log would wait for a silent mount. Direct handles for such appends would let a snapshot cut one every 508 KiB.

**Test** `TestAMappingShowsNoStalledAppendAtAFormerEnd` is expected to fail.
