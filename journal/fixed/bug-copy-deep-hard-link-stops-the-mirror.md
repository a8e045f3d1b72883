# One hard link in a deep directory stopped a mirror

**State** Fixed.

**Kind** Hang.

**Found by** An independent tester of copies (a model).

**Seen** A hard link more than 4,096 bytes of path down failed its snapshot each time, with "file name too long". No later one was sent.

**Cause** The copier gave the whole path of the file's first name to one system call. Renames and nearby copies were found in the same way.

**Fix** `node.find`, which they all use, walks a long path in pieces.

**Test** `TestSync/odd_names_and_deep_links_are_copied`, with a path of 10,000 bytes.

**Cost** None.
