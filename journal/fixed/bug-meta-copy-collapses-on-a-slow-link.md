# A meta behind a slow link never catches up, and an heir never gets its seat's data

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In simulation. Behind 51 KiB/s a follower got none of a state of 5 MiB in one and a half times what the link needs. Behind 26 KiB/s an heir's copy of as much was not done after 1,000 s.

**Cause** A chunk of 1 MiB had 2, 4, 8 and 16 s, each try behind the one before, and then the transfer began again. A piece of a seat's file had 10 s.

**Fix** These limits count only silence, [as those of reads do](bug-store-read-collapses-on-a-slow-link.md).

**Test** `TestAStateTransferGoesAtTheSpeedOfASlowLink` and `TestAnHeirCopiesItsSeatOverASlowLink` in `internal/meta/replica/slow_link_test.go`. Neither was tried on a real link.

**Cost** A slow follower keeps the leader's two places for transfers until it is done, where it gave them up by failing.

**Attack** A second reader found no fault by reading: a paused or hung peer is silent, and so meets the old limits. The tests passed 30 times.
