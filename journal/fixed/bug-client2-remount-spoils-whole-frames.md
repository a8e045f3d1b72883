# After a remount, whole frames are refused for good

**State** Fixed.

**Found by** an independent tester of the clients (a model), at ebf2288e.

**Seen** With a `realmfs remount` in between, a file that was written once through two descriptors was "written again". A retry's whole overwrite stayed unfinished, and so did a frame whose hung first task was killed late.

**Cause** The hand-over left out whether a file had been closed since its last change, which bytes a handle had yet to replace, and how often the file had been emptied.

**Fix** It [carries those too](bug-client2-remount-finishes-a-dead-writers-frame.md), and the user whom a handle's stamps name.

**Cost** No more than that of the same fix.

**Test** The remounts in `TestAWritersStateOutlastsWhatDoesNotConcernIt`, which fail without the fix.
