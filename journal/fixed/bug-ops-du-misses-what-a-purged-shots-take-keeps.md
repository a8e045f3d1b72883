# `du --snapshots` of the root missed the data that a purged shot's take still kept

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** The stores kept 60 MiB after a purge, and `du --snapshots` had 0 B on every line.

**Cause** A pin counted only if its directory was below the path now. A take's pin can outlast its directory by a week.

**Fix** Every pin counts for the root.

**What is left** It counts for no directory between. We tried to count it under its last parent, but the shards drop a removed directory's link unless a snapshot holds that parent.
To keep the link would change the stored format. To release a take's inputs with its shot would break a rollback that brings the shot back.

**Cost** None.

**Test** `TestWhatAPinKeepsOfARemovedDirectoryIsShown`.
