# A full quota on files refused `O_TMPFILE`

**State** Fixed.

**Found by** An independent tester of the metas (a model), as a lead.

**Seen** With a quota's files used up, `open(O_TMPFILE)` gave EDQUOT, though such a file counts only once it is linked (S57).

**Cause** The leader charged every new inode to the quotas over its directory.

**Fix** It charges nothing for one without a name. The link was judged already. The leader marks a step before it proposes it, so no command's result changes.

**Test** `TestAnUnnamedFileNeedsRoomInAQuotaOnlyForItsLink` in `client`.

**Cost** None.

**Its tester** tried limits on bytes and on files, from two mounts, and found nothing.
