# A hostile machine can keep the stuck mounts of its credential from being listed or reset

**State** Open.

**Kind** Security.

**Needs** TLS, and a hostile machine that shares the mount's credential, and reports 16,384 ended sessions as stuck every few seconds. An honest farm would need that many stuck mounts.

**Seen** At the timeline's leader alone, with a share of two. The third client's reports got EUSERS, and its reset ESRCH. Such a mount keeps its loss, tells its programs and refuses changes, so nothing is lost in silence.

**Cause** Nothing bounds the sessions that have ended, so [their reports have a share](bug-security-sessions-fill-every-meta.md), and a server knows no machine behind a session. A reset is kept in the report.

**Fix** None was built. Dropping the oldest report would drop the honest one as soon, and its reset with it. A reset could be kept apart from the list, but the operator would have to find the session in the mount's log.
And the same machine can take all of the credential's 16,384 sessions, so that a mount which has been reset gets none. Only a credential of its own ends both.

**Test** `TestAStuckClientCanBeResetThoughAFellowHasTakenTheShare` in `internal/timeline/sessions_test.go` is expected to fail.

**Cost** None.

**Known issue** A hostile machine can keep the stuck mounts that share its credential out of `realmfs clients`, so that they cannot be reset. Start such a mount again, and give untrusted machines credentials of their own.

**Attack** There is no fix to attack.
