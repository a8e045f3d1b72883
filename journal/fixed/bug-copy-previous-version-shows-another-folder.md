# A previous version of a folder gave another folder's files

**State** Fixed.

**Found by** An independent tester of copies and gateways (a model). Line numbers are those of ced2b657.

After a snapshot of `shot`, run `mv render old; mv next render`. Through Samba, `@GMT-…/shot/render` now lists and reads what `next` held, with no error.

**Kind** wrong answer.

**Promise** G1 (docs/workstations.md), and the brief: a snapshot never changes across renames.

**Needs** plain use of the shipped configuration.

**Seen** 2 of 2. Without the renames it is right. Once by hand: after the link `latest` was turned from `v1` to `v2`, the old version of `latest/f` gave `v2/f`.

**Cause** `shadow:snapdirseverywhere` in deploy/samba/smb.conf. Samba walks the live path, and uses the deepest `.snap/_by-time` that has the time. client/by_time.go, `snapshotsIn`, lists an ancestor's snapshot there although the directory had another path in it.

**Fix** A lookup in `_by-time` is refused if a name on the directory's path led to something else in that snapshot. Samba then climbs, and finds the path as it was. A folder whose present name was free then keeps its own versions.
Also, a directory that was made or moved in later could have another snapshot under its ancestor's second. Times are now given out from the top of the path down.

**Not ours** Samba 4.17 follows a symbolic link in the live tree before it looks for the version. With the shipped configuration on ext4, and a copy of the tree in `.snap/_by-time`, the old `latest/f` gave `v2/f` too, and a link to a file gave NT_STATUS_NO_MEMORY too. docs/workstations.md says so.

**Test** `samba.bash`.

**Cost** Each lookup by time lists the snapshots of every ancestor.
