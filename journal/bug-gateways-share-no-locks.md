# Windows' locks hold only among the users of one gateway

**State** Open.

**Known issue** Wrong answer, by plain use: Windows' share modes and locks hold only among the users of one gateway.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

Two Samba servers that are not clustered do the same on any shared file system.

**Test** None yet.
