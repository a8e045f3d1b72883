# A mirror overwrote a hard link outside its destination if the source had one outside too

**State** Fixed.

**Found by** An independent tester of the clients (a model).

**Seen** A frame had a link outside the source, and its copy one in a delivery. A save in place then changed the delivery.

**Cause** [The earlier fix](bug-library-mirror-overwrites-a-link-outside.md) compared the two files' numbers of links, and the source's includes those outside it.

**Fix** A file with several links is changed in place only if all of them are among the paths that the diff names. Otherwise it is replaced.

**Rejected** Replacing every file with several links, which would send data for a `chmod` (M4).

**Test** `TestOthersAtADestination`, "keep them if the source has links outside too".

**Cost** One more lookup of each changed path, in a transfer that changes such a file. Where the trees are compared whole, a file with several links is copied again for new attributes.

**Its tester** (a model) found that a user then copied a colleague's linked files anew at every run, since their owner never matched. Attributes that the user cannot keep no longer count (`TestSync`, "a user copies another's linked file only once").
A second tester found that this took only root for able to `chown`. It now goes by the capability ("an account that may chown changes no link outside").
