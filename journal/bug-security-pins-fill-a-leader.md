# A read-only client fills a shard leader's memory with pins

**State** Open.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md: a client cannot "take the memory that servers need for other credentials"; one credential gets 512 MiB at most.

**Needs** A read-only credential for a subtree with many files, and the raw protocol.

**Seen** In every run 1,400 sessions, each of which reported 15,360 open files once, held about 790 MiB of live heap at the leader (1.5 GiB resident) within half a minute. It grows with sessions x files. 16,384 sessions are allowed, and one report may name a million files. It is slower while others save there, but has no limit.

**Cause** internal/shard/guests.go:134 adds pins without any bound, and no budget counts them once the call is over. An empty Attend every 30 s keeps them all. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Count pins for each credential, and refuse the open that goes beyond a limit (ENFILE). The trap is to drop pins in silence: an honest client would lose a removed file that it has open. A limit for each session is not enough either, because of the 16,384 sessions. A holder's unacknowledged recalls in internal/shard/readlease are not counted in `maxHeld`, and need the same care.

**Test** `TestPinsHoldNoMoreThanABudget` in `internal/lab/hostile/attacks/pins_test.go`. It is expected to fail.

**Known issue** A hostile reader can fill a meta's memory with open files. Revoke its credential.
