# A large rename and another mount's truncation both get a quota's last room

**State** Open.

**Found by** An independent tester of [the claims for large moves](bug-mounts-move-large-files-past-a-quota.md) (a model). ced2b657 has it too.

**Seen** In 13 of 14 tries, a quota of 1 GiB held 2 GiB, and neither call got EDQUOT (S43).

**Cause** By reading, only moves ask for claims. A file's growth is judged by the usage alone, which lacks a rename that is under way.

**Fix** None has been tried. An announcement of growth could first ask for the claims in its quotas.

**Test** The reproducer of this name in `internal/lab/e2e/reproducers`.
