# How a shard keeps the past

## The problem

Snapshots must cost writers nothing, at 2,000 on one directory; deleting one must cost what it frees;
and the layout must allow rollback and writable clones later, since it cannot be changed afterwards.
CephFS users report unlinks falling from 400 to 25 a second under one snapshot, which is what keeping
old entries among the live ones does to a directory.

## Choices (reasoned, not raced against each other)

**Old versions have keys of their own.** The usual layout, `key + timestamp`, makes a live listing step
over every old version, so `rm -rf` under a snapshot would slow down as it went. Here a live record has
no timestamp in its key, and a live read is one point lookup whatever the history. A snapshot read
tries the live record first, which is right for everything that has not changed since.

**Membership is worked out, not stored.** A record carries the span of positions in which it was
current. The newest snapshot that holds it comes from walking up the tree *as it was during that span*,
with one binary search for each ancestor. So making a realm or moving a directory writes a handful of
records, and a test checks that the number is the same for 1 file and for 200. The tree's own history is
an ordinary record kind, so it is filed and trimmed by the same code and cannot leak.

**An object borrows its inode's answer.** An object can outlive many renames of its file, so its holder
seems to need the file's whole history. But the inode is always rewritten first, and remembers the newest
snapshot that ever held it. If that is older than the object, nobody holds the object; if it is newer and
still live, it is the holder. Only when it has been deleted are old inodes searched.

**One record for each object, not for each run.** Runs would save keys for huge files, but overwriting
the middle of a run under a snapshot splits it in three, each with its own history. The studio's mean
file is 1.5 MB, so there are about as many 1 MiB objects as inodes, and runs would save little.

**Rollback will restore records, not branch.** A branch that reads through to a snapshot is instant,
but every later read pays for the chain, and trimming must understand it. Restoring costs what changed,
and what changed is what is filed under the snapshot and its successors. It means that several records
can name one version, so the shard counts names for each version. Truncation needed that count anyway:
it shortens an object's record without asking the stores, and the old record names the same version.
The counts are also the index from which stores learn what they must hold. ([rollback.md](rollback.md)
tells what came of this.)

## A thing that was nearly wrong

Whether a directory exists was first checked, when preparing a rename into it, by looking for its inode.
But a removed directory's inode stays for a while as an orphan, for those who have it open. The check
must ask for a link count. `TestPitfallRmdirDoesNotLockEmptiness` covers it.
