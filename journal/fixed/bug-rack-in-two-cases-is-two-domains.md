# `rack3` and `Rack3` were two failure domains

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** With one rack spelt in three ways `status` was healthy. Without that rack, 29 of 40 groups lacked two stores or all three.

**Cause** Placement compared the names byte by byte, and `--safe-to-stop` ignored case.

**Fix** The timeline's leader gives a store that joins the spelling that its domain already has, ignoring case and white space. All commands that take a domain compare in that way. `status` names stores that joined otherwise under an earlier release.

**Options** Refusing the store would keep a rack down after an upgrade. Lowering all names would split `RackA` in two for as long as its stores restart one by one.

**Test** `TestSpellingsOfARackAreOneDomain`.
