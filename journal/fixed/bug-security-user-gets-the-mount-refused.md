# One user's writes to her own files end the session of the whole mount

**State** Fixed.

**Kind** Security; loss of every other user's unconfirmed writes and locks on that machine.

**Promise** docs/security.md: "Our client ends a step at 256 files, and at about half that weight". docs/semantics.md: accepted writes are lost only by a fence or a crash.

**Needs** An ordinary user of a mount, and no fault. She gives 256 files a hard link at the bottom of each of four chains of 1,500 directories, and writes a byte to each. It will not happen by accident.

**Seen** In every run the mount logged "lost the session: a step may change at most 2048 files". Another user's open frame gave EIO, and stayed half written. Without the links both save. By the rules for a loss, the mount then refuses all changes for as long as she keeps a descriptor open and unused.

**Cause** The client weighs a step without the files' ancestors, and allows for one chain of them (client/internal/writelog/log.go:39, change.go:120). The shard counts the ancestors of every link (internal/meta/shard/weight.go:71), and refuses the step for good (line 165). Links and attributes that another client adds meanwhile count too, since they need no lease. (Line numbers are those of 34e1abb.)

**Fix** A shard refuses no step of up to 256 files (`wire.SureStepFiles`) for what those files weigh, and the client never makes a larger one. Only the counts of files and objects remain, which the client chooses.
To keep such a step short, files with several links share one climb of the tree for each command (`records.Writer.chainOf`). So the search visits each directory once, as it does for one file. A search of the tree's past is still spread over several commands.

**Test** `TestAClientsStepIsTakenHoweverDeepItsFilesLinksAre`. The original reproducer passes unchanged.

**Cost** The heaviest step is heavier: 256 inodes with 32,000 links each weigh about 300 MiB, where 64 MiB was the limit. That takes 8 million links to set up, and was not measured. The checks of subtrees and quotas still climb once for each file.
Accepted writes go before that bound. The count of work for files with several links has changed, and it decides where a very heavy command ends, so all metas of a crew must run the same release.

**Attack** A second reader compared the shared search with a file's own on 3,000 random trees, with moves, new and deleted snapshots and new links between the searches (`TestTheSharedSearchFindsWhatAFilesOwnSearchDoes`).
They always agreed. The original reproducer passes. The same links under a quota or a limited credential were not tried.
