# The path of an open file with over 17 links in use says "(deleted)"

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** After 20 links were made and its first name was looked up again, `/proc/self/fd` called the open file deleted.

**Cause** A lookup [checks at most 16 other names](bug-mount-running-program-loses-its-path.md), and beyond that gives another node. The kernel then takes the name from the open one.

**Fix** Only a rename needs that check, so a call that is seen to be none gets the open node.

**What is left to try** Checking all the links for a rename, and for a caller that cannot be traced. Making n links would then take n²/2 lookups.

**Test** `TestAnOpenFileWithManyLinksKeepsItsPath`. `TestAnOpenFileWithManyLinksKeepsItsPathInAContainer` is expected to fail.
