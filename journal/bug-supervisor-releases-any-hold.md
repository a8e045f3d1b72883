# A supervisor's credential can release anybody's hold in its subtrees, and delete the snapshot

**State** Open.

**Found by** A reader of docs/security.md, which admits it (a model).

**Seen** In the simulation, a supervisor of one shot released an administrator's hold and deleted the snapshot.

**Cause** A hold records a user, whom only a mount vouches for, and no credential.

**Fix** None yet. A hold could record its credential, so that only that or an administrator releases it. That was not tried.

**Test** `TestASupervisorCannotDeleteWhatAnAdministratorHolds` in internal/lab/hostile, which is marked.
