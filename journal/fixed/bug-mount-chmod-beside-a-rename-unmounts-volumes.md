# A `chmod -R` on one machine unmounts volumes on another

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e.

**Seen** Programs renamed their frames while another mount changed the modes of the directories above. A snapshot that was bound over a directory beside them was unmounted in silence.

**Cause** When a rename's [retraced path](../retracing-a-rename.md) proved untrue, the mount answered its next lookup with ESTALE. That lookup revalidated a directory that was still there, and the kernel then detaches all mounts below it.

**Fix** A lookup tells whatever it finds. The ESTALE goes to the check of permissions that precedes every use of that, and no attributes are lent meanwhile, so that the check reaches the mount.
A first form of this gave ESTALE both to the lookup of a missing name and to the next check, which spent the kernel's retry. The test of a link that turns caught that.
Deleting the short cut would have added a round trip to each rename, and to each create of `rsync`.

**Cost** None.

**Test** `TestAChmodBesideARenameUnmountsNothing`, which failed in 7 runs of 7 on ebf2288e, and `TestRandomRacesOfNamesAndWrites`.
