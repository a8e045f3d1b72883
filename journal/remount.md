# Replacing a mount's program

A render lasts up to a day, and a new release of the mount needed `umount`. So an upgrade waited for a gap on each of 10,000 nodes, or killed renders.
`realmfs remount` has to keep descriptors, working directories, mappings, locks, pinned tasks and the session, and hold no call for a second.

## Which process

| Option | Verdict |
|---|---|
| Pass the device to a new process over a socket | The old one could stay until the new one works. But the process id changes, which ends a container, a foreground mount and a systemd service. Not built. |
| Exec in place | Keeps the id, but a program that does not start takes the mount with it. |
| **Rehearse in a child, then exec, and exec back after an error** | Chosen. |

The rehearsal gets a real state, reads the options and the credential, reaches the cluster, asks whether it may use the session, and builds the whole mount in memory.
The old program serves meanwhile, so the mount stands still twice: once for that sample, and once for the exec. What is left is a program that passes its rehearsal
and is then killed, or crashes. That is the death of a mount, like any other.

## Finding a still moment

A first trial stopped reading the device and waited. That cannot work under load, because requests under way wait for unread ones: for write-backs, for
the mount's own calls on itself, and for the next piece of a `write()`. It also lost accepted bytes, since a commit leaves out a write that may continue.

So the device reads on and **holds** requests, which go to the next program as bytes. Only these pass:

- Write-backs, and the mount's own calls.
- All requests about a file whose `write()` may continue, until a marker has shown its end. The file's next write is then held, so the set of busy files only shrinks.
- After 3 ms, all requests about a node that one of the mount's own calls or notifications is waiting for. The delay keeps a writer from starting a new run just as its marker ends.

A wait for a lock gives up with no effect, and is held like a new request. Any other circle of waits is not looked for. After 0.4 s the mount answers everything, rests and tries again.

A thread that waits in the kernel for the mount's own answer would keep the exec waiting for ever. Each such call therefore shares one lock, which the hand-over only tries for.

## What goes along

| Carried | Given up first | Dropped |
|---|---|---|
| The kernel's inodes and names, the bounds of sizes and pages, the originals of mapped pages, handles, listings, tasks and views | The log | All caches, and with them the use of read leases |
| The session with its counters, open inodes with their marks, locks and pins | Write leases, and reserved room | Statistics |
| Calls that are between two requests, such as a second walk after ESTALE | What the kernel has borrowed under `--kernel-cache` | |

Two things were not obvious. The name of a shard's record of read leases must go along though the leases do not, or reports of open files would not count, and the shard
would have the session fenced 90 s later. And the checksums of originals had a seed that cannot leave its process, so they are now xxhash.

A mount that is stuck, or has a handle open that lost something, refuses. That spares carrying errors, and who has heard of them.

Copying the structs by reflection would have been about 500 lines shorter. It would also have made every private field a part of the format. The state is
therefore written by hand, and reflection is left to two tests. One demands a word for each field of a running mount: carried, idle or fresh. It caught another branch's new field at the first merge.
The other ties the state's fields to its version, since a gob drops unknown ones in silence.

## Who may ask

The mount runs the caller's own program, which it takes from procfs. Checking only for uid 0 would let root in any container that has a bind of the mount run a program on the host.
So the caller must share the mount's user namespace, and have `CAP_SYS_ADMIN` or be the mount's user in its mount namespace.

## Figures

The longest `stat` of another process during a remount, in seconds, on five cores of a busy virtual machine. Each is the range of three to five runs.

| The mount has | The state as one gob | In pieces of 64 records |
|---|---|---|
| Nothing to do | 0.03 to 0.05 | 0.03 to 0.04 |
| Eight writers of 3 MiB at a time | 0.16 to 0.24 | 0.13 to 0.16 |
| Eight writers of 4 KiB at random places | 0.12 to 0.24 | 0.10 to 0.17 |
| 21,000 inodes | 0.29 to 0.35 | 0.21 to 0.24 |
| 56,000 inodes | | 0.61 to 0.79 |
| 96,000 inodes | 1.55 to 1.80 | |
| 88 MiB mapped for writing, and 74,000 inodes | 2.9 (one run) | |
| 44 MiB mapped for writing | | 0.17 to 0.23 |

I had guessed that 100,000 inodes and 96 MiB would take a fraction of a second. Most of the time went into saving, where gob's one buffer grows by a quarter at a time.
An inode still costs 12 µs. So the state is limited to 40 MiB, with 1 KiB for an inode. Beyond that the mount has the kernel forget unused inodes, or refuses.

## What was run

| Check | Result |
|---|---|
| The round `upgrade` under `--light --scenarios --tasks`: with leases, without, and with `--kernel-cache` | No violation. Calls were held for 0.08 to 0.22 s. |
| The rounds `remount` and `remount-faults`, under the usual load and under most others | No violation. 0.06 to 0.78 s, and once 1.5 s beside faults of servers. |
| The usual load with TLS and no leases, or with four more loads, on five cores | Readings of whole trees took over 5 s. Without remounts both runs failed too. |
| The round `remount` with `--site`, 70 ms away | 0.40 to 0.61 s. One removal of a tree took 6.4 s beside two remounts in a row, where others took up to 4 s. The rest between tries was then 0.3 s, and is now 1 s. |
| 95 tests of mappings, appends, locks and moves, while their mounts were remounted 762 times | All passed. One more, which compares counters, failed since those begin again. |
| SIGTERM, SIGKILL and `umount` at random moments of a remount, ten times each | No hang, and no session was left behind. |
| The tests of `remount` on Linux 6.1 | They pass. |
| Four planted omissions: originals, locks, the users of pins, and the wait for a write | Each fails its test. The last at first did not, so its test now stalls a write halfway. |
| The runbook, with two packages and a line in fstab | A pinned task that ran a program from the mount went on, there and back. |

A user's own mount, made by fusermount3, has not been remounted. A SIGTERM in the few milliseconds between the exec and the new program's handler acts as a kill.

## A killed command

The check killed `realmfs mirror` between two messages of a diff (seed 268783543). The mount keeps such a result for a minute, and a remount waited for that, so it gave up after its 20 s.
A command that has been silent for 10 s now holds up no remount. One that was only stopped then fails, as it would have after the minute. The cause was found by reading, and its test uses the desk alone.
