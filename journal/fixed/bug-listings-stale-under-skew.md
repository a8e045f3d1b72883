# Two listings seemed stale on machines whose clocks were 30 ms apart

**State** No bug.

**Kind** Wrong answers.

**Seen** In [the refused work](../refused-work.md)'s run on 11 machines, judged with `--skew 10ms`, two listings lacked a name about 12 ms after its creation. The clocks were then found to be 30.6 ms apart.
That record had no violation with `--skew 31ms`, nor with the estimated drift taken out and `--skew 2ms` (`git show 6374c5b:journal/campaigns.md`). We no longer have it.

**Cause** The judge has only each machine's own times to order calls by, and was given too low a bound on their difference. A listing that began before the create had returned then seems to follow it.

We reproduced that with a record of `realmfs torture --duration 45s` from one machine, which has no violation even with `--skew 0`. With 30.6 ms added to the times of its listings, and no answer changed,
the judge found a stale listing with `--skew 10ms`, and none with `--skew 31ms`.

Read leases do not depend on clocks agreeing. `LeaseClaim` and `Leases` carry counters and no time. A client counts its term from its own sending of a request (`client/internal/metacache/terms.go`), and
the leader counts a longer one on its own clock, from a later moment (`internal/meta/shard/readlease/table.go`). So only the clocks' rates matter, and [their stopping](bug-reads-paused-vm-mount.md).

**Fix** None in the system or the judge. docs/reliability.md now says to measure the skew.

**Test** `TestSkewBlursOnlyWhatIsClose` already shows both verdicts. No run with real clocks set apart was made again.

**Cost** None.

**Attack** A second reader agrees. The 12 ms lie well within the measured skew, and the record was clean once the drift was taken out. Without that record this is an explanation that fits, and no proof.
