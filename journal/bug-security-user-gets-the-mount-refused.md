# One user's writes to her own files end the session of the whole mount

**State** Open.

**Kind** Security; loss of every other user's unconfirmed writes and locks on that machine.

**Promise** docs/security.md: "Our client ends a step at 256 files, and at about half that weight". docs/semantics.md: accepted writes are lost only by a fence or a crash.

**Needs** An ordinary user of a mount, and no fault. She gives 256 files a hard link at the bottom of each of four chains of 1,500 directories, and writes a byte to each. It will not happen by accident.

**Seen** In every run the mount logged "lost the session: a step may change at most 2048 files". Another user's open frame gave EIO, and stayed half written. Without the links both save. By the rules for a loss, the mount then refuses all changes for as long as she keeps a descriptor open and unused.

**Cause** The client weighs a step without the files' ancestors, and allows for one chain of them (client/internal/writelog/log.go:39, change.go:120). The shard counts the ancestors of every link (internal/shard/weight.go:71), and refuses the step for good (line 165). Links and attributes that another client adds meanwhile count too, since they need no lease. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. A shard must never refuse accepted writes for their weight. Bound the weight of one inode when links, attributes and directories are placed, so that any 256 files fit. Or let the shard apply a heavy step in several commands, unseen until the last.
A better estimate in the client is the trap: others can make the files heavier after the writes were accepted. mount-many-writers-lose-the-session reaches the same refusal in another way.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/security-user-gets-the-mount-refused/run`. It is expected to fail.

**Known issue** A user who writes to hundreds of files with very deep hard links costs the whole mount its unconfirmed writes, with EIO. Don't share a mount with users whom you don't trust.
