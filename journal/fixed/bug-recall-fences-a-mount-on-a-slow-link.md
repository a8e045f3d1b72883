# A healthy mount on a slow link is fenced, and loses its accepted writes, when another wants one of its files

**State** Fixed.

**Kind** Lost data.

**Seen** In simulation, with no fault. A client behind 1 MiB/s had a small file open for writing, and was saving 60 MiB. Another wrote to the small file. After 31 s the first was fenced, and its save gave EIO.

**Cause** A lease goes back only after all that is in the log, which may be 64 MiB. The shard took that wait for ignoring its recall (R14).

**Fix** A poll says whether the client is giving a lease back behind writes that are moving [in line](../../docs/architecture.md#slow-links). The shard does not count such time, for up to 30 minutes.
The release cannot overtake the log, since the file's own changes may be anywhere in it. A smaller log would not help a link that slows down once the writes are accepted.

**Test** `TestAClientThatIsSendingOverASlowLinkIsNotFencedByARecall` in `client/slow_link_test.go`, and `TestASlowLinkSparesOnlyAHolderThatAttendsAndNotForEver` in `internal/meta/shard/guests_test.go`. It was not tried on a real link.

**Cost** `AttendRequest` has a new field, `sending`. The other writer waits for as long as the link needs. A hostile client can keep a lease for 30 minutes after a recall, where it could for 30 s at a time, until `realmfs clients fence`.
Below about 40 KiB/s, a full log still takes too long. [That breaks S13](../bug-claimed-slow-link-keeps-a-lease.md), over which B12 wins.

**Attack** In simulation, a second reader paused and cut off a holder that was sending. The other writer went on 32 s later. With stores that took writes and answered none, it went on after 31 s, at 1 and 100 MiB/s and with no limit.
But repeats count as sending: when the answers stopped in mid-transfer at 128 KiB/s, it took 132 s. A holder that was then cut from the stores alone was still spared after five minutes,
probably since the simulated link carries bytes before it meets the cut. Over TCP, bytes that nobody acknowledges do not count. No real link was tried.
