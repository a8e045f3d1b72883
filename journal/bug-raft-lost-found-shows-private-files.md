# A forced recovery shows the contents of private directories to every user

**State** Open.

**Kind** Security.

**Promise** docs/semantics.md: permissions work as on a local disk. There, `lost+found` is open only to root.

**Needs** Two crews, and a forced recovery that loses a directory's name while something below it survives on the other crew. Any user of a mount can then read it.

**Seen** On real processes. User 2001 made a directory of mode 700, with ordinary files and directories below it. After the recovery, user 2002 read
`/lost+found.21506.a/script`. Before it, that user could read nothing there. A directory of mode 777 would be open to writing in the same way.

**Cause** internal/mend/names.go:159. `addFoundName` links each nameless inode straight into the top directory with its own mode, so the modes of its lost ancestors no
longer guard it. Mounts are served again before any operator has looked. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Put what is found into one new directory of mode 700 that belongs to root, and make that anew for each recovery. The trap: a user can make any fixed name in the
top directory beforehand, and changing the found inodes' own modes would destroy what the operator needs to put them back.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/raft-lost-found-shows-private-files/run`. It is expected to fail.

**Known issue** A forced recovery puts what it finds in the top directory, without its lost parents' protection. Move it away at once.
