# The path of an open file with over 17 links in use says "(deleted)"

**State** Open.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** After 20 links were made and its first name was looked up again, `/proc/self/fd` called the open file deleted.

**Cause** A lookup [checks at most 16 other names](bug-mount-running-program-loses-its-path.md), and beyond that gives another node. The kernel then takes the name from the open one.

**What is left to try** Checking all the links of an open file.

**Test** `TestAnOpenFileWithManyLinksKeepsItsPath` is expected to fail.
