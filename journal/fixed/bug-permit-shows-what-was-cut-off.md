# A limited client can read what a truncation cut off a file before that was moved in

**State** Fixed, once mounts must be of level 4.

**Found by** developers (models), who had recorded it as a limit. It breaks T2, by which the past of what was moved in stays hidden.

**Seen** In the simulation. A file outside the subtree was cut to five bytes and moved in. In the raw protocol, a store gave its former contents.

**Cause** A truncation only lowers the length that counts of the last object. A permit covers the whole version, of up to 1 MiB. Mounts and the library never show those bytes.

**Fix** For a caller with subtrees, the permit of an object under 1 MiB names its length. The shard does not know whether the version is longer, so it always does that.

- A store ends its answer there, after whatever route has got the bytes. It refuses a write that keeps more of its base.
- A store refuses a site cache, and an attestation, if the version is longer than the permit. A cache that has the version from another reader refuses too. The mount then reads from the stores.
- The client's caches count each permitted length as a version of its own, since a snapshot may show more of the same one.

Earlier mounts would keep the short form under the version's name, and earlier caches do not know the permit. So shards wait for `upgrade finish --mounts`. A permit from before then stays valid.

**Options**

| | Why not |
|---|---|
| Zero the rest | A cache could then not tell the short form from the whole. |
| Give site caches the whole version, and let them cut it | A cache may run on the limited client's own machines. |
| Keep each length apart at site caches too | Limited and other mounts would no longer share any small file there. |
| Mark the object when it is truncated | What was cut before the upgrade has no mark. |
| Write the last object anew | Shortening must work in a full cluster, and without the object's stores (S25, S42). |

**Cost** Four bytes in such a permit. A limited mount reads an object that was really cut from the stores and not from its site's cache, and `cache warm` passed over it, [until that became an error](bug-connector-warm-passes-over-truncated-files.md).
Its `--cache-dir` fetches objects under 1 MiB once more after the upgrade, and so does its memory for those that it has written itself. Nothing was timed.

**Test** The three in `internal/lab/hostile/cut_off_test.go`.
