# A mount missed a new quota when the answer to its commit was lost

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation, a client wrote beyond a new quota on a file that it had open, though it had committed since.

**Cause** A commit's answer tells of the quotas of the inodes in it, and [a repeat may lack those](bug-security-sessions-fill-every-meta.md). The client then went by what it knew, until a later commit.

**Fix** The client asks before it lets a file grow that the answer left out, as it does when the answer has no room for the quotas.

**Test** `TestAQuotaReachesAnOpenFileThatARepeatedAnswerLacks` in `client` fails without the fix.

**Cost** One more call for each such file, on shards that know of a quota.

**Attack** By reading, the further question cannot hang a split write or fail a write that the lease allows. An older answer in another lane, or to a lease, could still call the question off if it came later.
That [has been reproduced and fixed](bug-late-answer-calls-off-a-question-about-a-quota.md).
