# Giving up a lost version

**The problem.** If all three copies of a version were gone, its group could never be whole again. The cluster stayed unhealthy, the dead stores
could not be removed, and fsck gave only the version's number. The way out was to guess the file, and to delete it and all its snapshots.

**The options.**

- Replace the object with a hole. Then the file reads as zeros where it had pixels, which is a wrong answer, and snapshots would change (P3).
- Delete the files. That cannot be done in a snapshot, and throws away the rest of a large file.
- Keep the records, and mark the version. Reads go on failing, and only repair stops waiting. We chose this.

The mark is the top bit of the version's count of names. So it needs no key of its own, costs a commit nothing, and goes with the last name.

**A mistake must be harmless.** An operator may give up while the three stores are only switched off. So a store never drops its copy of
a marked version. If that is sound, it tells the shard, which takes the mark off and has the others fetch it. For the same reason a group
whose stores are all away gets no new members unless an operator drains them, and that drain is refused while any shard still lists a version in it.

At first that held only for a store that was still in the group. One that had been replaced while it was away dropped the last copy on its return,
whether or not it had been given up. Such a store now asks the members, and drops only what two of them have. When members find no source for a
version, the timeline lists every store that still holds some of the group as a former member, and they copy from it.

**Finding the files.** An index from versions to files would cost every commit a write, for something that may never happen. So fsck has the shard
read its object records, in a frozen state, and only if something is lost. The shard gives directories and inodes, for the live tree and
for each snapshot that holds the object, and fsck lists those directories for the names. A file that was renamed between two snapshots
is thus shown under the right name in each.
