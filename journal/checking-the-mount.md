# Checking the mount as real programs use it

**The problem.** At d6cd3c2 the fault load had passed thousands of faults, and the mount still broke P1, P2, P4 and P5.
The load was one process that ran as root and made plain system calls. It mapped no file, ran no child, and never went on
writing a file that somebody else had taken over. Its judge looked at `open` and at a few listings, and allowed every
lag that the documents allowed. The bugs lay in just what it left out.

## What we added

| Workload | Model | Files in `internal/lab/history` |
|---|---|---|
| Ordinary users, io_uring, children, large writes | They are writers in the shared tree, so all the old rules apply. A child is a call that changes nothing. | `load/ways.go`, `load/ring.go`, `load/late_writers.go`, `load/large_writes.go` |
| Writers that wake after a fence | A frame has two halves. After a fault that must have ended the session, the second half may neither succeed nor appear. | `judge_late_writers.go` |
| Shared mappings | Each thread owns some bytes on every page, and sets them to the number of its pass. A reading must have the last confirmed pass. | `judge_mappings.go` |
| Readings by path | One publisher takes a small tree through one line of states. A reading must fit the states that existed during the call. | `library.go`, `judge_library.go` |

**Mappings have a model of their own.** A store has no place in P2's order until the kernel passes it on, so it does not fit a
writer's single line of calls.

**The model of paths follows directories, not names.** The kernel looks up one name at a time. A slow walk may enter `out`, which
is then renamed and written, and so find a file that never had the path which was asked for. Comparing whole states would call that a
violation. The judge therefore walks each name at any moment of the call, no earlier than the name before it.

**Mappings and children have processes of their own**, one for each mount. A child closes every descriptor of its parent's process,
which would confirm other writers' data behind the record's back. And a goroutine that waits in a page fault keeps Go's collector
from stopping the world, so one paused mount would stall the load on all of them. The processes append to the same record.

**A writer has to notice a fence without hearing of its loss.** It makes a `chmod` of a directory of its own several times a second.
If that fails or takes a second, its mount was silent. Being told by the rig would have been exact, but the load also runs without the rig.

**The `wake` round** has an operator fence a mount that is paused or cut off. That gives a fence every 11 s, where a real silence
gives one a minute. The `clients` round still checks the real one.

**io_uring** takes about a hundred lines for six operations, one at a time, so we took no library for it.

## What it finds in d6cd3c2

We built the product code of d6cd3c2 with the new load and judge. Two runs were enough, on a busy machine:

    realmfs torture --rounds wake    --duration 120s --seed 4
    realmfs torture --rounds clients --duration 120s --seed 3

| Bug | What the judge said | `wake` | `clients` |
|---|---|--:|--:|
| A writer wakes after a fence and spoils a finished frame | P5: its write and close succeeded, and the frame's second half is its own | 2 frames | 1 frame |
| A child's close passes for the report of a loss | P2: snapshots have the parent's next file, and lack its write before that | 7 writers | 1 writer |
| A store is lost after `munmap` and `close` | P1: the next snapshot lacks the store | 12 snapshots | 2 snapshots |
| A `pwrite` beside a mapping is lost | P1: the next snapshot lacks some bytes of the pass | 166 snapshots | 56 snapshots |
| A mount in its own pid namespace commits half a write | P2: a snapshot has the first MiB of one write, and the rest of the write before | 4 snapshots | 11 snapshots |
| Calls by path use old names and attributes | paths: a reading fits no state during the call | 126 readings | 47 readings |

The `wake` run was made before the late writer learnt to wait (see below).
Most wrong readings by path were the lag of `stat`, `chdir` and `O_PATH` that the documents then allowed. Some were worse. In the
`wake` run, an `unlink` through io_uring removed a file from the directory that had had the name before. In an earlier run a file that was
created after `chdir` went into the old directory. The mount in its own pid namespace also gave ESTALE for no reason.

## The first runs after those bugs were fixed

The machine was crowded, with a load of 40 to 100 on 32 cores. None of the bugs above came back.

| Commit | Run | Faults | Result |
|---|---|--:|---|
| 808378d | `--seed 21 --duration 130s` | 60 | No violation |
| 808378d | `--seed 4 --duration 120s --rounds wake` | 41 | No wrong answer. Reading one snapshot took 5.02 s, and the final reading did not end in two minutes. |
| c0404b4 | `--seed 3 --duration 120s --rounds clients` | 21 | No violation |
| c0404b4 | `--seed 31 --duration 150s --harsh --operator --tls --crowds --metas 4` | 116 | Nine mapped files lost stores, while the stores' disks were full |
| f46a5e3 | `--seed 41 --duration 60s --rounds wake,fences` | 34 | No violation |
| f46a5e3 | `--seed 42 --duration 30s --rounds full` | 2 | Two mapped files lost stores |

**On a full cluster, `close` confirmed stores that were lost.** Several descriptors had mapped one file. The mount refused the
kernel's writeback with ENOSPC, and only the first descriptor to be closed heard of that. The descriptor that had made the store was
then closed with success, and no snapshot or reader ever saw the store.

**Reading a snapshot has become slower.** The final reading took 3.1 to 3.7 ms for each name, against 1.4 to 1.9 ms at d6cd3c2
with the same load. Those runs were not side by side, so some of the difference may be the machine's. The new writers also make
the tree larger. We changed no limit.

## Wrong guesses

- We expected the ordinary writers to show half a write in a pid namespace. They did not in two runs, since one save in 25 is large and a
  snapshot has to fall between two pieces. A writer that repeats large writes under a stream of snapshots showed it at once.
- The late writer first went on the moment that its mount woke. After two real silences it got EIO both times, but only because the
  mount still refused all changes for the sake of other writers. It now mostly waits 4 s.
- Having every mount read a path just after it changed seemed the sharpest test. But those readings refreshed the kernels' caches
  before the next change could go astray. After most exchanges of directories, the next change now comes first.

## Left out

No mount is made by an ordinary user. Such a mount serves only its own user, so it would need a load of its own, and `/dev/fuse` was
closed to users on our machine. The 32-bit system calls are left out too.
