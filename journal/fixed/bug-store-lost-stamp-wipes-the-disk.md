# A store whose two stamp files were damaged deleted all its data as it started

**State** Fixed.

**Seen** With `STORE` and `STORE.copy` zeroed on the only disk that was left, the frame's bytes were gone after a start.

**Cause** Data without a stamp may be another cluster's, so it was removed. Any name that began with `STORE` made a directory count as a store's.

**Fix** A third stamp lies in `index`, away from the other two, so such a disk starts with its data. If all three are lost, the data is renamed to `*.unstamped-N`,
with an error in the log, and is never adopted. Only a real stamp's name makes a directory with unknown files a store's.
Refusing to start was the other way, but keeps a store down where repair could refill it.

**Test** `TestTheLastCopyIsServedAfterTwoStampsAreLost`, `TestDataWithoutAnyStampIsSetAside` and `TestAFileThatOnlyResemblesAStampMakesNoDirectoryAStores`
in `internal/store`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** Data that was set aside takes its space until an operator deletes it, and no command reads it without a stamp. An older directory gets its third stamp when the store next joins.

**Attack** A second reader reran the reproducer, and read the start for a crash between its steps, for stamps that give errors, and for a rebuild that removes the third stamp.
None of those deletes data or adopts another cluster's.
