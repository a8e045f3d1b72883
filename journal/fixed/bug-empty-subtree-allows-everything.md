# `credential issue --subtree ""` gave access to the whole file system

**State** Fixed.

**Found by** An independent tester with restricted credentials (a model).

**Seen** With an empty path, as from a script's unset variable, the subtree was `/`.

**Cause** The path was joined to `/` before any check.

**Fix** It is refused.

**Test** A case of `TestACredentialWorksUntilItIsRevokedAndNeverAfter`.

**Cost** None.
