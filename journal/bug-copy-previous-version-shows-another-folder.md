# A previous version of a folder gives another folder's files

**State** Open.

**Found by** An independent tester of copies and gateways (a model). Line numbers are those of ced2b657.

After a snapshot of `shot`, run `mv render old; mv next render`. Through Samba, `@GMT-…/shot/render` now lists and reads what `next` held, with no error.

**Kind** wrong answer.

**Promise** G1 (docs/workstations.md), and the brief: a snapshot never changes across renames.

**Needs** plain use of the shipped configuration.

**Seen** 2 of 2. Without the renames it is right. Once by hand: after the link `latest` was turned from `v1` to `v2`, the old version of `latest/f` gave `v2/f`.

**Cause** `shadow:snapdirseverywhere` in deploy/samba/smb.conf. Samba walks the live path, and uses the deepest `.snap/_by-time` that has the time. client/by_time.go, `snapshotsIn`, lists an ancestor's snapshot there although the directory had another path in it.

**Proposed fix** (not tried): in `_by-time`, leave out an ancestor's snapshot unless the directory's path from that ancestor is the same in it. Samba then climbs, as it did for a folder that was made anew. Comparing only the last name would pass, and miss renamed parents. Symbolic links need another fix, or a documented limit.

**Test** `TestReproducers/copy-previous-version-shows-another-folder`, which is expected to fail.
