# A credential with over 20 KiB of paths is not renewed while its mounts run

**State** Fixed, by a clear error.

**Found by** Developers and their second readers (models).

**Seen** In a test on real sockets, the node keeps its old credential, and logs why (T15).

**Cause** [A renewed node](bug-renewed-credential-is-not-read.md) shows both credentials, and a handshake may have 48 KiB.

**Tried** A bound of 80 KiB. The node then took up the largest credential, and could no longer connect, which is worse. The likely cause is that a TLS ticket, which holds the chain, ends at 64 KiB. Each stranger could also hold two thirds more memory, which another test forbids. The first credential needs a short form that the authority has signed.

**Fix** `credential issue` refuses over 20 KiB of paths. Larger credentials of earlier releases still connect, and their mounts must be restarted once to take a new one.

**Test** `TestTheLargestCredentialIsRenewedWhileItsNodeRuns` in `internal/wire/transport`.
