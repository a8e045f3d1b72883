# Small writes behind a gate

This was built and measured, and is [left out of the product](#decision). [Its code is lost](waiting-designs.md).

**Problem** Renderers write frames in pieces of 4 to 30 KB, and each costs a FUSE request. 400 KB in 4 KiB writes take 98.
Of all that was tried on `burst`, only letting those writes pass through to a memfd halved its p99. But nothing can refuse a write to a memfd, bound it, or tell what it has changed.

## The design

A file that is opened empty, and only for writing, passes through to a **back file**. That lies in a second FUSE connection, which is in no directory and has the kernel's write-back cache.
The back file's mode is the **gate**.

| The gate | The back file | A `write` |
|---|---|---|
| is open | has a plain mode, and valid attributes | goes into the back file's pages, and makes no request |
| is shut | is setuid, and its attributes have expired | asks for them. The answer either opens the gate, or leaves the file setuid. |
| stays shut | is setuid | is **written through**, since the kernel caches no write that must clear that bit. The mount treats it like any other. |

A gate opens only after admission, and the file then keeps its lease. A **round** shuts all gates, and puts all that was behind them into the log as one step. Every other change waits for a round first.

### Why the mode, and not only the attributes

The first design shut the gate by invalidating the attributes. Reading `fs/fuse` showed three faults in that:

- The kernel checks them before it takes the back inode's lock. A writer that is preempted in between can dirty pages at any later time, when the mount believes them clean and may have given up the lease.
  Only the front inode's lock excludes it, and a marker for that takes three requests, in every close.
- A write that asks does not say where or how much. So it cannot be checked against a quota, and must be let in or refused blindly.
- An open cannot leave passthrough. After another client's write, the back file's pages and size are wrong, and whole pages would be written back over that client's bytes.

One `chmod` mends all three. It takes the back inode's lock, so it waits out the write under way. The kernel writes all pages back before it sends it, so its request marks the end of them.
And a writer that has passed the attributes already, a **straggler**, must ask under the lock to have the bit cleared. Writing through is exact, so it can take every case that the cache cannot.

### Other options

| Option | Why not |
|---|---|
| One open gate at a time, which orders the files by itself | Two renderers on a node would wait for each other at every write. |
| A round only when the log is cut | It spares rounds for a program that writes a log line between a frame's rows. But the log would have to wait for the kernel, and it never waits. |
| `fsync` of the back file | It is atomic too, but does not stop a straggler. |
| Later opens share the gated inode | The kernel then maps the back file for them, for as long as any is open, and a mapping outlives its handle. So a reader gets a new node. |

## State

It worked, behind `--gather-writes`, and was not merged. **It takes a quarter off the p99 of `burst`, and it cannot be the default under today's semantics.**

| Where | What |
|---|---|
| `internal/mount/gate` | The second connection, the gates and the rounds. Its comment has the invariants. |
| `internal/mount/gates.go` | Which opens get a gate, later opens, and writing through. The other hooks call `awaitEarlierWrites` or `drain`. |
| `client/internal/save/gate.go` | Admission at the opening, and logging without a wait. `writelog/together.go` keeps a round in one step, ahead of later renames. |
| `internal/lab/e2e/mounts/gates_test.go` | 21 cases on real mounts. `REALMFS_GATHER_WRITES=1` turned the switch on for any other test, and for `scripts/compare`. |

## What it gains by itself

A quiet machine with 32 cores and Linux 6.18, default mounts, `SCALE=0.3 scripts/compare`, three runs each in turn, in ms.

| | fa3d0681 | With the gate (67e8906d) |
|---|--:|--:|
| `burst`, p99 | 71, 95, 54 | 62, 52, 60 |
| `plain-burst`, p99 | 27, 30, 28 | 36, 31, 34 |
| 24 MiB as an EXR | 117, 150, 133 | 89, 89, 87 |
| 16 MiB in 4 KiB writes | 287, 285, 223 | 65, 61, 69 |
| 1 MiB by rename, which has `O_RDWR` and no gate | 18, 19, 14 | 16, 17, 15 |
| WRITE requests for 400 KB in 4 KiB writes | 98 | 1 |

The difference in `burst` is within the noise, and `plain-burst` is worse. The 98 writes themselves take 0.4 ms, near the 0.34 of a memfd.
A gated save has five further requests: a GETXATTR, the question, two SETATTRs in the round, and one that empties the back file. Large writes also pay a further copy.

Those runs lacked two things that the memfd had. Gated saves did not take turns yet, and `O_RDWR` had no gate. The build 08187734 had the turns, and a switch that gated `O_RDWR` unsafely.
On another such machine, with `SCALE=0.2`, three rounds in turn:

| p99 of `burst` | | Median over MooseFS's |
|---|--:|--:|
| MooseFS | 33, 24, 30 | |
| b948df68 | 48, 42, 41 | 1.4 |
| 08187734, with the switch off | 51, 45, 49 | 1.6 |
| On | 34, 36, 35 | 1.2 |
| On, and for `O_RDWR` too | 29, 29, 31 | 1.0 |

So the gate does reach the memfd's figure. Requests for small writes are two fifths of this tail.

## Decision

**It stays out.** These sentences of `docs/semantics.md` fail by the design, and not for want of work. The mount sees a gated write only when it is over.

| Sentence | Why no gate can keep it |
|---|---|
| A write "holds up no other file", and P2 | A write that overwrites earlier ones, and then stalls, has destroyed bytes that only the kernel had. A later change must follow those. So it waits, or the write is cut. A frame's header is such an overwrite. |
| A file has at most 1 PiB | FUSE gives every connection the largest size that there is. Accepting any offset would mend that, at the price of a format. |
| A quota is overshot by at most 64 MiB | One write can be 2 GiB long, or leave a hole of any size. |

| Way round | Why not |
|---|---|
| A gate for appends only | The kernel cannot be told that. `O_APPEND` on the back file would move an overwrite to the end, and not refuse it. |
| A BPF program that judges each write | It must be able to refuse one, which takes a security module that many kernels do not load. The mount would then rest on the kernel's internals. |
| A preloaded library that gathers writes | It is no default, and it cannot order its buffer with another process's changes (P2). |
| A switch that is off | It is about 1,700 lines, with a second connection to guard and to hand over, and eleven differences for a user to learn. Any user could end the mount's session with it. Even so it misses the target of 0.9. |

It would be worth taking up again if the kernel let a passthrough file be limited in size and to appends, or for a farm that trusts its programs and writes large frames 4 KiB at a time.

## Wrong guesses

- **That an answer opens the gate.** The kernel discards attributes that cross a chmod. The write then went through, the next one asked, and its question began a round, whose chmod crossed the answer again.
  Every write took a round: `burst` had a p99 of 125, 97 and 114 against 57, 54 and 72, and 16 MiB took 736 ms. `isStillOpen` ended that.
- **That the FSYNC after `RWF_DSYNC` follows all write-backs.** It follows only that write's range. The random test found it, since a write-back behind a shut gate ends the session and is never silent.
- **That nobody reopens `/proc/self/fd/N` to read.** `realmfs sync` does.
- **That a back file's requests name the writer.** They have its thread, and the mount's user. A write then left a setgid bit, until the mount read the user from procfs.
- **That any process which dies with the descriptor may count as a writer.** A killed child that had written nothing left a frame unfinished. Its count of written bytes now spares it.

## The problems

| Problem | State |
|---|---|
| P2 with several files, shards, direct writes and renames | Kept. Tested. |
| P2 after stores to a mapping | Kept, since no gate opens beside one. Tested. |
| Whole writes | Kept unless the source stalls. Tested. |
| **A write holds up no other file** | **Cannot be kept in full.** A stalled overwrite has destroyed earlier bytes that only the kernel had, and a later change must follow those (P2). So it waits, or cuts the write. A stalled append could be left out, by its offset in procfs. That is not built. |
| A second reader or writer, here or elsewhere; appends | Tested. Two writers on two nodes have two locks, so their long writes can be mixed. An append that procfs does not show can race with another client. |
| EDQUOT | Tested with a quota that comes while the file is open. One long write can pass a quota that the mount has not heard of. |
| ENOSPC | A gate needs 2 GiB free for the session, and otherwise the file is written through. Not tested with a cluster that fills meanwhile. R18's room is likely, not certain. |
| **EFBIG** | **Cannot be kept.** Nothing refuses a write beyond 1 PiB. To keep P2, it ends the session, and any user can do that. Tested. A way out is to accept any offset in the format. |
| A fence, a rollback, a dead writer, a kill | Tested. An open gate counts as a lost write at once. No test forces a fence into those 10 ms, or a straggler. |
| A pause | Tested briefly. A pause past the fence is not, with a gate. |
| Stamps of takes | The takes' tests pass with the switch on, but for a remount. A process outside the task that writes through the same descriptor while the gate is open goes unseen, which could make a wrong verdict. |
| `remount` | It waits for gated files to close. To carry them: shut all gates, hold the second device too, and hand over its descriptor, the top and each back file's descriptor and id. |
| Limits of a step | A round can add 64 files to a step that already has `wire.SureStepFiles`, and any number of objects. Not handled. |
| Other kernels | Only 6.18 has run. It needs a probe at the start, since it rests on the kernel's writing setuid files through. 6.9 to 6.15, and so Rocky 10, need a way to wait for a stalled file's write-backs. |
| `O_RDWR` | Not begun. The kernel maps the back file for such a handle. So `kernelInode` must lead there, and a back file must live until its mappings end. |

In that commit, `docs/gathered-writes.md` lists what a user would see.

## Tests so far

- `TestGathered*` pass in the modes `plain` and `race`. No planted bug has yet shown that each can fail. Begin with `Together`, `Bar` and the wait in `writeBack`.
- With the switch on, most of `e2e/mounts` and `e2e/takes` ran in `no-leases` before the run was stopped: 758 cases passed. These failed, and were left as they are:
  - In `TestMounts`, the three cases with a stalled source.
  - `TestRemount` (tasks, writes and fences), `TestAFailedRemountLeavesTheOldProgramServing` and the takes' `faults`. Each has a gated file open during a remount.
- **Not run:** the fault tests, the simulation, lint, and the real mounts' tests with the switch off. Nobody else has read the code. It has no entry in the changelog.
