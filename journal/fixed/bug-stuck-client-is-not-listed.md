# A hostile machine can keep the stuck mounts of its credential from being listed or reset

**State** Fixed. Where the list cannot be complete, the commands fail and say why.

**Kind** Security.

**Needs** TLS, and a hostile machine that shares the mount's credential, and reports 16,384 ended sessions as stuck every few seconds. An honest farm would need that many stuck mounts.

**Seen** At the timeline's leader alone, with a share of two. The third client's reports got EUSERS, and its reset ESRCH. Such a mount keeps its loss, tells its programs and refuses changes, so nothing is lost in silence.

**Cause** Nothing bounds the sessions that have ended, so [their reports have a share](bug-security-sessions-fill-every-meta.md), which one machine could fill. A reset is kept in the report.

**Fix** Beyond the share, each address now has 16 places of its own, up to as many again as the share. That leaves a hostile machine which has the mount's address, as behind one NAT, or thousands of addresses.

Two others were built at the leader and run against the marked test. Neither was kept.
Dropping the credential's oldest report when the share is full: the test still fails, since the hostile reports push the honest one out, and its reset with it.
Letting an operator's reset make a place for a session that is not listed: the test passes, but the mount is still missing from the list. The operator would have to find the session in the mount's log,
and the reset would clear losses that the list has never shown. A variant that first lists the named session, and resets it only at a second command, was not built.
And the same machine can take all of the credential's 16,384 sessions, so that a mount which has been reset gets none. Only a credential of its own ends both.

Thought through and not built: each page of the list could listen for one round of heartbeats, and keep the lowest sessions after its start. That is complete in bounded memory.
But the hostile machine then chooses how many pages of four seconds there are, and `clients fence` reads that list too.

Root on the mount's machine can now see its files and reset it without the list.

**Last fix** The leader notes each credential whose report it has had to refuse, for as long as a report would count. `clients list` and `clients reset --all` do what they can, and then fail with that credential's name and serial.
A reset of a session that is not listed as stuck gives the same error, and no longer says that there is none. So the operator knows that mounts are missing, and which credential to revoke.
Root on such a mount's machine can still run `realmfs clients reset MOUNTPOINT`.

A complete list was rejected again: reports of one credential and address look alike, so it would need memory or time without a bound, at the hostile machine's choice.

**Test** `TestAStuckMountIsListedWhateverAnotherMachineReports` and `TestAStuckMountIsListedOrElseTheListSaysThatItIsIncomplete` in `internal/meta/timeline`, and `TestAnIncompleteListOfClientsSaysSoAndStillServes` in `internal/admin`.
`TestATasksLossIsReportedOnlyIfNobodyElseSharesIt` resets a client that reaches no server. `TestACredentialHasAShareOfStuckClients` shows that other credentials are listed.

**Cost** A name in the leader's memory for each such credential.
