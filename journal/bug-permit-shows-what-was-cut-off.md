# A limited client can read what a truncation cut off a file before that was moved in

**State** Open.

**Found by** developers (models), who had recorded it as a limit. It breaks T2, by which the past of what was moved in stays hidden.

**Seen** In the simulation. A file outside the subtree was cut to five bytes and moved in. In the raw protocol, a store gave its former contents.

**Cause** A truncation only lowers the length that counts of the last object. A permit covers the whole version, of up to 1 MiB. Mounts and the library never show those bytes.

**What is left to try** Nothing was built.

- A permit could name the length. But stores, proxies and site caches check, sign and keep whole blocks under the version's name, and a snapshot may show more of the same version. All of them would need a second form of the last block.
- The truncating client could write the last object anew. But shortening must work in a full cluster, and without the object's stores (S25, S42). That could follow in the background, and a move would have to wait for it.

**Test** `TestWhatWasCutOffBeforeAFileWasMovedInCannotBeRead` in `internal/lab/hostile` is expected to fail.
