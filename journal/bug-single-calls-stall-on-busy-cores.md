# Single calls stall on busy cores

**State** Open.

**Known issue** Hang or false error, by one fault: Single calls have stalled for up to 79 s on busy cores, for no known reason.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

See [the campaigns](campaigns.md).

**Test** None yet.
