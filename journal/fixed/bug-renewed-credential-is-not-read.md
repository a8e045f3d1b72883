# A cluster stopped when its credentials expired, though their files had been renewed

**State** Fixed.

**Kind** Hang.

**Seen** A mount with `--valid 10s` failed every save after those 10 s, with a new credential in its file. Servers share one credential, so they would all stop at once. Nothing warned beforehand.

**Cause** The file was read once, at the start.

**Options** Reading the file again is not enough. A session's pass and every cached permit are MACs over the credential's serial, so a mount under a new serial would lose its session, and with it its renders.

| | Why not |
|---|---|
| A `renew` command that keeps the serial | Seamless, but a credential from plain `issue` would still stop the mount, and revoking the old would revoke the new |
| Keep the old identity, and let the new credential only extend its time | Revoking the old one, which is natural after a rotation, would shut the mount out for good |
| Bind warrants to the limits, not the serial | A stolen pass would work under any credential with those limits |
| **Show the new credential, and prove the first** | Chosen |

**Fix** A network reads its file every 3 s (`transport/renewal.go`). It then shows three certificates (`credential/renewal.go`), and servers bind warrants to the first serial. Rights, expiry, revocation and budgets go by the new one.
Both must have equal limits, so an old permit opens nothing that the new credential could not have asked for. The timeline's leader notes the credentials of heartbeats and reports that expire within 14 days, for `status`, a metric and an alert.

**Test** `TestRunningNodesTakeUpRenewedCredentials` keeps a frame open for writing and an asset for reading through the renewal of the mount's and the servers' credentials. `internal/credential/renewal_test.go` has the refusals.

**A wrong first version** chose the certificate before the handshake. A connection that was being made during the renewal then kept the old one, and the servers' old credential could not be revoked.
The test above met that under load, since one meta's renewal makes the others dial just as they renew. `TestARenewalDuringAHandshakeIsShown` forces the order.

**Cost** One small file read and one signature check every 3 s. A renewed node's handshake has two more signatures to check. The largest credentials, with over 20 KiB of paths, cannot be renewed while running, since the handshake's limit was kept.
