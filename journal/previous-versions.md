# Snapshots as Previous Versions

## The problem

Windows names a previous version by its time. Samba's module `shadow_copy2` reads those times from the names in a directory. It could
parse the names of a schedule's snapshots, but a snapshot called `approved` did not show.

## Options

| Option | Result |
|---|---|
| `vfs_ceph_snapshots`, with the time in an extended attribute | A prototype listed all snapshots. Debian 12's Samba could open none, on real CephFS either. |
| A Samba module of our own | Not tried. It would have to be built for each version of Samba. |
| Names made of times in `.snap` itself | Not tried. Every snapshot would be listed twice, and a user could take a snapshot with such a name. |
| A hidden directory, `.snap/_by-time` | Chosen. Samba needs two lines of configuration, and the servers know nothing of it. |

## Several snapshots in one second

That is the usual case, since the schedules of a show and of its shots fire together. Each snapshot takes the first second that is free.
Samba looks for a time in the deepest directory of a path first. So a shot's own snapshot must not take the second under which the user
has just opened the show's, and the snapshots of higher directories choose first.

The price is that a time which had to move is not stable: it moves back when the snapshot in its way is deleted. A stable time would have to be
given out by the timeline, and be unique among all snapshots that can ever hold one directory. With renames that is all of them, and the farm takes
more than one a second.

## What we got wrong

We expected the files of a deleted folder to open, since the folder is listed. Samba 4.17's log shows that it opens a path's
folders without the time, in the live tree, and fails before it looks for a snapshot. Only `.snap/NAME` reaches those files.

## Where the names are made

The first version (6374c5b) made them in the mount, with a node that had the id of the `.snap`. Now `Node.ByTime` tells the two apart in the client,
so the directory has its own inode number, and the mount's checks of names and guards need no second path. Each lookup by time still lists the directory's snapshots.
Only Previous Versions goes there.

## A fence

A mount refuses all changes until each lost write has been reported and each lost lock given up. smbd keeps files open for idle users, who would never do either.
So the configuration has `sync always` and `posix locking = no`. The price is a commit for each SMB write, and that the farm does not see a workstation's locks.
Running smbd under `realmfs pin` would confine a loss to it, but would fail all its users until it was restarted.
