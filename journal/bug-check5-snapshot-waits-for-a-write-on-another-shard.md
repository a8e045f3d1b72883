# A snapshot waits for its mount's write to a shard that holds nothing of it

**State** Open.

**Known issue** Hang or false error: A snapshot waits for a crew that is down and holds nothing of it, if its own mount has an unconfirmed write there. Take it from another mount.

**Found by** An independent tester of the promises (a model). ced2b657 does the same.

**Seen** 2 of 2. A crew was paused, and a program wrote a line to a log on it. A snapshot from that mount of a shot on other crews then waited (Y10). Other mounts could take it.

**Cause** For S4, `admitAfterLog` commits the mount's whole log first.

**Not tried** Skipping that if all that is unconfirmed is on shards that hold nothing under the directory, and moves nothing into it. If a write under the directory follows the stuck one, S4 and P2 leave no choice but to wait.

**Test** The reproducer of this name is marked.
