# Closing many files at once stops the shard for 10 to 15 s, and a snapshot of any other directory takes 14 s

**State** Open.

**Kind** Hang, security (denial of service), and a broken promise.

**Promise** security.md names three commands that have no bound, and this is a fourth. "A command weighs 8 MiB", and snapshots are instant. Unlike the start of a rollback, it takes no supervisor.

**Needs** No fault. Writers have 24,000 files open whose leases have gone and whose marks stay, as after the close of a duplicate, and then they exit. The reproducer puts the files 2,000 levels down to make each cost 0.5 ms.
Ordinary files cost far less, so this takes intent. Each session may have 65,536, with 128 KiB of extended attributes each.

**Seen** On a real cluster, every time. Another mount's small save takes 10 to 15 s, against 0.02 s before. With a timer in Apply, one command of 6,000 marks took 5 s, and one snapshot's command with 23,362 marks took 9 s.

**Cause** There are two places that put all pending marks into one command, which nothing weighs. Each mark rewrites an inode (internal/shard/machine.go:173-175).
internal/shard/marks.go:163 does so for a session that has closed its last file on the shard. internal/shard/leader.go:144-146 does so for every session's marks, with any snapshot of any directory.
Above about 300,000 marks that command would pass MaxCommand, and the shard would apply no event until the list has drained. That was not run. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. In checkMarks, send marksPerCommand at a time. For a snapshot, take only the marks of files that it holds, up to a command's weight.
The rest then show as "still being written", which supervisors.md allows: "the error can only go the other way".
The trap: draining all marks in paced commands before the snapshot was tried, with the first change. The reproducer then passed, but the unrelated snapshot still waited for 19 s.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/snap-stall-closing-many-files/run`. It is expected to fail.

**Known issue** Closing thousands of very deep files at once stops their shard for many seconds. Keep trees shallow.
