# `fsck` fails, and nothing can be given up, if a lost file has many long paths

**State** Fixed.

**Kind** Security.

**Seen** In the simulation, every time: a lost file below 600 long names, in 60 snapshots. `fsck` gave "a *pb.LocateReply of 9371600 bytes is over the limit". Very many snapshots or links would do it with short paths.

**Cause** A page of `Locate` could end only between two objects, and one object shows under each of its links in each snapshot.

**Fix** A page may end within an object, whose uses now have an order. Paths are made only for the uses that are sent.

**Test** `TestFsckNamesALostFileHoweverLongItsPathsAre` in `client`, which was seen to fail without the fix.

**Cost** None.

**Attack** A second reader only read it, for pages that end at an object's last use and for keys of different lengths, and found nothing.
