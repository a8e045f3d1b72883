# A client that claims a slow link keeps a file from its next writer for 30 minutes

**State** Open. No fix is possible.

**Known issue** Hang or false error: A client on a slow link, or one that claims to be, can keep a file from its next writer for 30 minutes. If it is still getting writes in then, that writer gets ETIMEDOUT, and `status` names the holder.

**Kind** Security.

**Seen** In the simulation. A render node takes a file's lease, sends nothing, and says in each poll that it is sending. The next writer is still waiting after a minute, where S13 promises about 30 s.

**Cause** [The fix for a mount on a slow link](fixed/bug-recall-fences-a-mount-on-a-slow-link.md) takes the holder's word. That fix is kept, since the old bug lost accepted writes, and the brief's promise that a fault costs only time wins over S13.

**Fix** None is possible that keeps S13 against a hostile holder and loses no honest write.
A hostile holder need not lie. It can run the real client, slow its own link, and write ballast into its subtree. Every server then sees the very calls, at the very times, that it sees from an honest mount on such a link, so no rule and no witness can treat the two differently.
After 30 s the shard has three choices, for both alike. It can fence the holder, which loses the honest one's accepted writes. It can pass the lease on without a fence, which loses those to this file, since they may not overtake the log (B3). Or it can wait, which breaks S13.
B12 and B14 are the brief's, and win, so it waits.
Having the stores vouch was looked at, and not built. By whole writes, which is all that a store's handlers see, it would fence honest mounts: in the simulation, while one saved 8 MiB, no store got a whole write for 72 s at 128 KiB/s with 12 stores, and for 76 s at 40 KiB/s with 3.
By bytes on the sockets, it would catch only a holder that sends nothing, and one byte a second would defeat it. A least rate would again fence the honest links below it, and cost an attacker no more than that rate.

**Test** `TestAHolderThatOnlyClaimsToBeSendingLosesItsLease` and `TestAHolderThatSlowsItsOwnLinkLosesItsLease` in `internal/lab/hostile/recalls_test.go` are expected to fail. The second has the real client, and keeps the next writer for 87 s.
It does what `TestAClientThatIsSendingOverASlowLinkIsNotFencedByARecall` in `client` does, which demands that the holder loses nothing.

**What is left** [The stores now say](recalls-and-progress.md) what a holder gets in. One that only claims to be sending is fenced within 30 minutes. One that does get writes in is never fenced, and from then on the others' calls fail. `realmfs clients fence` ends the wait.

**Attack** A second reader agrees, from the code (`shard/open_files.go`, `shard/leases.go`, `client/poll.go`). A link can slow down after the writes were accepted, so no bound on the log helps, and P5 allows a fence only for a client that cannot be reached.
Only those who need the file's lease wait. A snapshot asks no client, `--flush` waits only for as long as its caller says, and a reader sees what is committed.
A holder that sends nothing cannot be caught to any purpose: the shard sees no commit from an honest one either, and a liar would only have to trickle. It may overwrite the file in any case.
docs/semantics.md still promised 30 s, and now says which promise won.
