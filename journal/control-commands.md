# What a user can do with a mount's control commands

Every operation of `internal/control` was read for what an ordinary user of a shared mount can learn, change or use up. Nothing was run.

**Change.** No way was found to change anything without the right. Each change needs the proof of a writable mount, for that very directory, and checks the directory's latest mode or owner.
A user owns the made-up file of such a proof, but it has the node of a `.snap` or of a snapshot, so `chmod`, `truncate` and `link` refuse it. Proofs and the desk's folders are kept by user.

**Learn.** These small things are not checked, and were left:

- `exclusive` takes any sequences, so a user learns how many bytes each snapshot in the credential's subtrees alone holds, though not whose it is.
- A diff's progress counts the changed names in directories that the user may not list.
- Listing a directory's snapshots takes the right to read it, where `.snap` also takes the right to search it.
- Quotas and frame ranges are inherited, so they show through a bind mount of a directory below.

**Use up.** A message has 16,000 bytes, and a user has 64 proofs and 64 folders. But a folder holds a whole diff, which no byte limit bounds, and one that has expired is dropped only at the next diff, rollback or clone.
That memory is the mount's, so the limits of the user's own job don't reach it. The cluster knows only the mount's credential, so one user can take all of its schedules, running rollbacks and long reads.
No limit for each user was built.
