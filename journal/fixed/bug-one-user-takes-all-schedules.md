# One user of a mount takes all the schedules

**State** Fixed.

**Kind** Security.

**Seen** By [reading](../control-commands.md). Any user who may write to a directory could take all 256 schedules of the cluster, or all 128 of a credential that is limited to subtrees.

**Cause** The timeline shared out the places by credential only.

**Fix** No user but root has more schedules than she leaves for her credential to add. The timeline decides that from the schedules' own records, so it holds across mounts and for requests that race.
The user's number is the mount's word, so this binds the users of an honest mount, and not a hostile client. Credentials without subtrees count as one.

**Test** `TestAUserLeavesSchedulesForTheOthersOnHerMount` in `internal/meta/timeline`.

**Cost** One user can have 128 schedules, or 64 under a limited credential, and then gets ENOSPC. Existing schedules stay. Nine users together can still take all, and root can remove theirs.
The rule changes the outcome of a replicated command, which is part of wire 6 and meta disk 8. No record has changed.

**Attack** A second reader found nothing, by reading. The mount sets the user's number itself, the rule reads only replicated state, and a user's first schedule is refused only if her credential's would be.
An ordinary user added one on a real mount. The test failed with the fix taken out.
