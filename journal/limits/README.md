# Bugs that are limits

<!-- go run ./tools/buglists writes this list. -->
- [A directory's lock is lost when another mount renames the directory](bug-fix-remote-rename-drops-directory-lock.md)
- [RWF_APPEND overwrote another mount's bytes, RWF_NOAPPEND appended, and O_APPEND gives a false offset](bug-mount-append-goes-to-wrong-place.md)
- [For ten seconds after an ACL is removed, a caller that the mount cannot trace reads a made-up one](bug-removed-acl-shows-in-a-container.md)
- [A read beside a truncation on the same mount gave zeros](bug-check-read-beside-truncate-gives-zeros.md)
- [A file that was closed just before an unmount stays "still being written"](bug-mount-unmount-leaves-closed-file-unfinished.md)
- [A killed viewer leaves a frame unfinished that another program had rewritten through a mapping](bug-fix-killed-viewer-spoils-a-neighbours-frame.md)
- [A virtual machine that hid its hypervisor got read leases](bug-hidden-hypervisor-gets-leases.md)
- [An asynchronous read at a file's old end finds nothing, though another mount has lengthened it](bug-mount-asynchronous-read-ends-early.md)
- [A call that fails as its mount dies may still take effect](bug-mount-death-leaves-a-call-in-doubt.md)
- [A rollback or a clone that reported EIO, or was interrupted, might have happened](bug-rollback-with-an-unknown-outcome.md)
- [An append and a copy of a shortened file wait for each other](bug-append-and-copy-wait-for-each-other.md)
- [A removed closed directory with subdirectories leaves the shots below its successor unchecked](bug-closed-forerunner-with-subdirectories-refuses-shots.md)
- [A mount whose accepted writes have lost their room cannot delete](bug-deleting-waits-behind-writes-without-room.md)
- [A mapping gets SIGBUS beside a cached write that may be an append](bug-fault-fails-beside-a-cached-append.md)
- [A shot that is moved out of a remade directory is unchecked for all who cannot see that one](bug-fix6-published-shot-is-unchecked-for-others.md)
- [After a `chown` on one mount, another let the former owner change the mode, and refused the new one](bug-former-owner-can-chmod.md)
- [Callers can hang if a mount and its guard are killed together](bug-mount-callers-hang-without-the-guard.md)
- [`link` said that its source was missing, when that had only been replaced](bug-mount-link-misses-a-replaced-source.md)
- [With one meta gone, a mere restart of another stops the cluster until an operator forces it](bug-raft-one-dead-one-restarted-waits.md)
- [Adding stores that only the servers can call makes old files unreadable](bug-store-that-clients-cannot-call-gets-data.md)
- [Without TLS, a new mount could join another cluster that had taken a meta's address](bug-new-mount-joins-another-cluster.md)
- [Metas that started on old disks made the stores delete confirmed data within seconds](bug-raft-old-disks-make-stores-delete.md)
<!-- End of the list. -->
