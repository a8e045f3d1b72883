# One credential's sessions stop `realmfs clients`, so nobody can be fenced

**State** Fixed.

**Kind** Security.

**Seen** In a survey of [every call](../../docs/resource-limits.md#every-call). A render credential with 64 subtrees opened 10,000 sessions. The list had 8.7 MB and was refused. `clients fence` and `clients reset` list first, so they failed too.

**Cause** The list had no pages. The bound on a client's name was meant to make one credential's sessions fit, but each also carries its credential, and there may be any number of credentials.

**Fix** Pages of 2 MiB, in the order of the ids. Stuck clients no longer share a budget for the names of their files.

**Test** `TestAnOperatorCanListAndFenceHoweverManySessionsThereAre` in `internal/lab/hostile`, which fails without the fix.

**Cost** New fields. An older command reads only the first page. Each page sorts all later sessions.

**Attack** Read: an id is either live or stuck, so no page ends between two lines of one id, and a line is bounded as it is received. Both callers read every page. The test fails if the list is not cut. Nothing was found.
