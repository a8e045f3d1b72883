# Opening a name that always existed gave ESTALE while another mount moved the file

**State** Fixed.

**Seen** About 800 of 12,000 opens, while two names were exchanged again and again.

**Cause** The open of a stand-in is sent back to look the name up again. The kernel does that only once, and the second lookup could give another stand-in.

**Fix** The mount remembers which thread it has sent back, and that thread's lookups give the usual inode. Stand-ins protect only renames and removals, and that thread is opening.
A mount that cannot tell its callers apart does this for all of them, for 10 s.

**Test** `TestRacesWithTheKernelsCache` ("names that are exchanged can be opened") in `internal/lab/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".

**Cost** The first open under a new name of any file that is open here walks its path twice. In those 10 s, a mount in a container is without what stand-ins give:
a rename may report success if another mount makes the very same one meanwhile, and a removal may wait behind a waiting writer.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on mounts in a pid namespace.
