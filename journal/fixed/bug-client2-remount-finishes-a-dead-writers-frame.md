# After a remount, a file whose writer is killed, or was refused a write, is called complete

**State** Fixed.

**Found by** an independent tester of the clients (a model), at ebf2288e.

**Seen** A cache was open across a `realmfs remount`. Its opener or a mapper was then killed, or a quota had refused its body, or it was overwritten in place. Each time the shot was complete.

**Cause** The hand-over left out who belongs to a handle, and what that has done to its file. Those fields were listed as ones that the next program may begin without.

**Fix** It carries a handle's crew, its mappers and whether one has died, and all of its editing. A task also keeps the sizes at which it has left its files.

**Cost** New fields in version 4 of the hand-over. They do not keep a mount from going back a release, which then forgets them as it always has. A remount from that release has none to carry.

**Test** The remounts in `TestAWritersStateOutlastsWhatDoesNotConcernIt`, which fail without the fix. The refused write was checked only by the tester's script.
