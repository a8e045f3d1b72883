# Revoking a renewed credential does not fence its sessions

**State** Fixed.

**Seen** A mount had taken up a renewal, which was then revoked. Its locks held others up for 31 s, and `clients list` still named its first credential.

**Found by** Two independent testers, of the core and of the operator's tools (models).

**Cause** A session knew only the credential that had opened it.

**Fix** The first heartbeat after a renewal commits the present credential in the session. Revoking either fences it, and the list has the present one. A note in the leader's memory would have been lost with that leader, and a revoked client sends no further heartbeat.

**Cost** A new field at level 5, and one command for each session and renewal. At level 4, or if the revocation comes before that heartbeat, the session still ends by its silence.

**Test** `TestRevokingARenewalFencesItsSession` in `internal/lab/hostile`.

An independent tester of the operator's tools (a model) found it too, as ops2-revoking-a-renewed-credential-fences-nobody.
