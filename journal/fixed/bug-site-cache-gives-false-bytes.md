# Whoever takes over a site cache can give its mounts false bytes

**State** Fixed, from level 3.

**Found by** the author of the site cache (a model), who listed it as a limit. A reviewer judged that it breaks P3.

**Seen** In the simulation. A cache changed a byte, or sent another version, with checksums that fitted. The mount gave that to its reader.

**Cause** A mount checked only the checksums that the cache itself had computed.

**Fix** A store attests to a version: it signs the name, the length and a SHA-256 of each block (`wire/warrant/attest.go`). A cache fetches that beside the bytes, keeps it, and sends it with each answer.
The mount has the public key from its heartbeat, reads whole blocks, and treats a cache whose answer does not match as one that has failed. Without TLS nothing is checked, since anybody can then pass for a store.

| Way | Why, or why not |
|---|---|
| A hash in each object record | The writer of a patch does not have the other bytes, and old records would have none. |
| The mount asks a store for the hash | A round trip on the long link for each read, which is what a cache is there to save. |
| **A store signs, and the cache passes it on** | Chosen. No stored format changes, and what caches hold already stays good. |

**Test** `TestAMountTakesNoFalseBytesFromACache` in `client/sitecache`, which fails without the check, and `TestAnAttestationCoversEachRangeOfOneVersion`.

**Cost** A mount hashes all that it gets from a cache, and checks a signature for each read. A store reads a version twice for a cache, and hashes it. A cache keeps one more small file for each version.
Mounts go past a cache of an earlier release. A cache that has been taken over can still read what is asked of it, and keep a read waiting by saying that it is pending.
