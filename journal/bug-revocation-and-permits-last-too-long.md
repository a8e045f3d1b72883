# Permits and revoked credentials last longer than they need to

**State** Open.

**Known issue** Way in, by intent: A permit to read a file never expires, a cut-off node serves a revoked credential, and a fenced client may open a new session.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

See [weaknesses](weaknesses-and-promises.md).

**A way to fix it** Let permits expire, and have a node that is cut off for 30 s serve nobody.

**Test** None yet.
