# The path of an open file with over 17 links in use says "(deleted)"

**State** Fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** After 20 links were made and its first name was looked up again, `/proc/self/fd` called the open file deleted.

**Cause** A lookup [checks at most 16 other names](bug-mount-running-program-loses-its-path.md), and beyond that gives another node. The kernel then takes the name from the open one.

**Fix** Only a rename needs that check, so a call that is seen to be none gets the open node.

**What was left to try** Checking all the links for a rename, and for a caller that cannot be traced. Making n links would then take n²/2 lookups.

## How it ended

The check protects only a rename whose source and target give one node. The kernel looks the source up just before the target, and [every caller now has a thread id](../one-way-to-see-callers.md).
So a lookup can be that target only if its thread's previous one found the same file, and among many names only that one needs the check (`lastLookups`). If the mount has lost the thread's history, it checks all names.

Checking all links in every rename was written first, and dropped: with 32,000 names in use, one rename would hold its directory for as many round trips.

**Cost** A node keeps all its names that are in use, where it used to be replaced after 17.

**Test** `TestAnOpenFileWithManyLinksKeepsItsPath` and `TestAnUntracedOpenFileWithManyLinksKeepsItsPath` fail without it. `TestOnlyOneMountWinsTheRenameOfAFileWithManyLinks` has the rename's side.
