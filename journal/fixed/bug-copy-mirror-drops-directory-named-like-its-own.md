# A mirror's copy lacked an empty directory called `.realmfs-sync-renames`

**State** Fixed.

**Kind** Wrong answer.

**Found by** An independent tester of copies (a model).

**Seen** The source had such a directory at its top, and two files swapped names. The copy was taken without it.

**Cause** Renames were staged under that fixed name. The copier took the existing directory for its own, and removed it afterwards.

**Fix** The staging directory has a random name, as temporary files have.

**Test** `TestSync/odd_names_and_deep_links_are_copied`, which failed without the fix.

**Cost** None.
