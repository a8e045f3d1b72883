# A sync removed any name that began with `.realmfs-sync-`

**State** Fixed.

**Found by** A review of the journal (a model). It was known, and not listed.

**Seen** A user's `.realmfs-sync-notes` at the destination went, with no `--delete` and no snapshot.

**Cause** The prefix alone told a leftover of a crash.

**Fix** A temporary name ends in a checksum of its random part. Any other name is a user's. The exact form of the old names would not have done, since a person can type that too.

**Cost** None. A name of exactly the earlier form still goes in realmfs, but only behind the snapshot. At first it stayed, and a tester found that a send which the last release had left interrupted could then not end.

**Test** `TestOnlyLeftoversOfACopyAreRemovedUnasked`.
