# The manual's line of fstab let workers start first, and two spellings were refused

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** With `nofail`, a unit with `After=remote-fs.target` could start before `/farm` was mounted. The type `fuse.realmfs` gave "unknown command". Commands could not read a continued line of `server.conf`.

**Cause** `nofail` drops the ordering. For that type mount(8) runs the program under its own name. The commands read that file line by line.

**Fix** The lines have `x-systemd.before=remote-fs.target`. A first argument that is an address selects the mount helper. Values go on after a backslash and within quotes.

**Test** `TestTheManualsLinesOfFstabComeBeforeTheWorkers`, `TestFstabMayGiveTheTypeThatTheTableOfMountsShows` and `TestTheMetasAreReadAsSystemdReadsThem`.
