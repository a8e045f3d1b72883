# A mount loses its writes if they are below about a thousand quotas

**State** Fixed.

**Kind** Lost data.

**Seen** In the simulation, every time: 256 files below 1,200 nested quotas were changed and synced. The mount lost its session, and `fsync` gave EIO. Anybody who may move directories that have quotas can nest them above somebody else's.

**Cause** The answer to a commit listed every quota above every file, and passed the limit of 8 MiB. The client takes that error as final.

**Fix** The list ends after 16,384 quotas. A client asks for those of a file that was left out, before it next changes that file, so the quotas still hold.

**Test** `TestNestedQuotasCostAWriterNothingAndStillHold` in `client`, with the tag `heavy`. It was seen to fail without either half of the fix.

**Cost** For a file that was left out, one wait for the mount's commits and one call.

**Attack** A second reader only read it, for repeated commits, files without a quota and new sessions. A file that was left out took no turn at quotas that it had come under since it was last told. [Announcements](bug-quota-overshot-through-holes.md) have since replaced the turns, and follow the question.
