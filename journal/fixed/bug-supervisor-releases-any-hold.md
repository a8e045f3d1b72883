# A supervisor's credential can release anybody's hold in its subtrees, and delete the snapshot

**State** Fixed.

**Found by** A reader of docs/security.md, which admits it (a model).

**Seen** In the simulation, a supervisor of one shot released an administrator's hold and deleted the snapshot.

**Cause** A hold records a user, whom only a mount vouches for, and no credential.

**Fix** From level 3 on, the timeline records the name of the caller's credential in a hold, and only that name or an administrator releases it. A name outlasts renewals and the replacement of a lost key, which a serial would not. One user's holds through two credentials count separately. A hold from before level 3, or from before TLS, has no name, so any supervisor can still release it.

**Test** `TestASupervisorReleasesNoHoldOfAnotherCredential` in `internal/lab/hostile`, which failed without the fix.

**Cost** A directory's owner can no longer release a hold that was set through another credential.
