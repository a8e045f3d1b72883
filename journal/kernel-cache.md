# The kernel keeps names, attributes and pages under a lease

## The problem

With leases a warm task asks hardly any server, but the kernel makes 15,200 requests of the mount: two for each step of each path, and one for each read.
[We found no way below that](one-round-trip.md) which survives a pause, since a timeout begins only when the caller wakes. Hence an option, `--kernel-cache`.
Its rules are at the top of `internal/mount/kernelcache/cache.go`.

## Choices

Only the chosen side of each was built here. An earlier toy had tried the first two alternatives.

| Chosen | Instead of | Why |
|---|---|---|
| A recall waits until a directory's name has run out. | Taking the name back, and holding callers until that is done. | That needs the directory's lock, can hit the name's next owner, and drops the binds of `realmfs pin`. Names are kept only under place leases, which saves do not recall. |
| A name that outlasts its loan is checked at every request below it, and refused for good if false. | Having the kernel erase late timeouts by an AIO timer. | That does not cover a paused caller. |
| | Sending each caller back once. | A call has one retry, `fchmod` has none, and `cd out && rm *` would act in the old directory. |
| The wait counts from when the receiver is known to have run: its next request, or its state in procfs. | A fixed margin of 0.2 s. | A shard bans a holder that often takes over 0.1 s. For the same reason a name lasts only 50 ms. Without procfs, a call that ends at a lookup would look like a pause. |
| The wait holds the client's lock. | Delaying only the acknowledgement. | Polls would spin on the unacknowledged recall. A surrender, a new leader, an eviction and a lost session would each need a rule. The price is that the whole mount stops for about 80 ms, at most once in 3 s. |
| Cached handles follow [the existing rules](page-cache.md), plus a wait of 0.2 s between dropping padding and raising the size. | A node for each version, which the mount updates by its own writes. | That fails for running programs and read-only mounts, and is a second design beside the first. |
| Without the option, only a file whose first page shows a program gets cached handles. | Every file that has pages. | A paused cached read can give zeros beside an append, and nobody appends to a program. That still weakened a promise, and [has been taken back](bug-check-read-beside-overwrite-gives-zeros.md). |

## Figures

These are from six shared cores of a busy machine, with one meta and three stores. Trust the counts. The systems did not take turns, and no peer was run.

| | Leases | With the option | Local disk |
|---|--:|--:|--:|
| Requests of a warm task (`bench --scenario tasks`) | 15,234; 15,219 | 2,594; 2,598; 2,579; 2,566 | |
| Its time, ms | 1,083; 872 | 169; 158; 130; 135 | |
| Requests of a first task | 15,230 | 3,142; 2,904 | |
| 64 MiB again in 8 KiB reads, ms, nine runs | 278 to 532 | 21 to 38 | 11 to 18 |
| One byte of each of its pages, mapped again | 53 to 89 | 19 to 27 | 0.3 to 0.6 |
| The same file cold, in 1 MiB reads | 96; 116; 105 | 93; 100; 104 | |

So small reads take about 1.6 times as long as on the disk, by medians, and mappings miss 1.5 by far. We guess that the disk's file has huge folios and ours has single pages, but have not profiled it.
The gains of names, attributes and pages were not measured apart. Directories' attributes alone [had given 8,960 requests](one-round-trip.md).

Six readers of one file, through cached handles, for 6 s in each row:

| Beside | Changes | Reads | With zeros, or an error |
|---|--:|--:|--:|
| Another mount's appends | 352 | 51,592 | 0 |
| Another mount's rewrites | 352 | 45,577 | 0 |
| This mount's appends | 27 | 57,825 | 0 |
| This mount's rewrites | 33 | 65,495 | 0 |

No read missed an append that had been closed. The last two rows show the price of the 0.2 s.

## Wrong guesses

- `bench --scenario texture` gained nothing. It opens its file within a second of the save, when there is no lease, so the handle is direct.
- We first answered a cached read's question from attributes up to a second old, as for `fstat`. A descriptor then read old bytes after another mount's close.
- We first left out programs that were being written. A file counts as that for a while after its close, and the test failed 12 times in 12.
- Stopping the mount at random beside 11,068 creates does not show the need for rule 6: `TestKernelCacheSavesThroughNoOldNameAfterPauses` passes without it. The stop must fall within microseconds.
  Another test pins the refusal itself.

## A second reading

- **A thread that waited for a lock counted as not yet having its name.** If that was the lock of the directory being renamed, the recall waited a whole term, and rule 6 then
  refused a rightful working directory, with nothing paused. A node's first name is no longer kept, so the kernel waits for nothing between a later answer and its timeout, and any sleep now shows receipt.
  This was found by reading, and has a unit test.
- A thread whose state could not be read counted as gone. It now must be gone.
- A program's cached handle, on a mount without the option, went by attributes up to a second old. It now asks as a direct one would.
- **Rule 6 is needed, and works.** A scratch build slept for 1.5 s between lending a name and answering, while another mount published by renaming.
  A `mkdir` by that path then landed in the old directory in 3 tries of 3 without the rule, and in the new one in 3 of 3 with it.
- Nine planted bugs take out one rule each, and tests catch all. Two tests had to be sharpened for that. No test fails without the rule on a new mode or owner, `replaceIfRefused`, or the allowance for a suspended machine.

The history checker ran twice, with `--kernel-cache --wide --scenarios --tasks` and a judge that excuses nothing for the option. Neither run had an old answer.

| Seed | Rounds | Faults | Snapshots | Violations |
|---|---|--:|--:|---|
| 2101 | leaders, wake, storm | 36 | 331 | One ESTALE for `../` in a moved directory |
| 2102 | flapping, leaders, wake | 29 | 301 | None |

That mount's own renames across directories overlapped for the whole 3 s of the call, so we take it for [the open bug](fixed/bug-mount-dotdot-acts-in-old-parent.md). Its log shows a failed guide, and not rule 6.

## A task, after that reading

`SYSTEMS="disk new new-vm new-kc" MOUNTS=2 SCALE=0.2 scripts/compare DIR tasks`, in ms, on six reserved cores of a busy machine:

| | Local disk | Leases | A VM's defaults | With the option |
|---|--:|--:|--:|--:|
| First | 14, 11, 13 | 737, 920, 966 | 1,234, 1,330, 1,447 | 306, 294, 399 |
| Third | 12, 11, 11 | 780, 646, 739 | 1,174, 1,446, 1,645 | 146, 171, 184 |
| The third's requests | | 15,219 | 16,351 | 2,602 |
| Its calls to servers | | 13 | 3,852 | 11 |

Cold small files are bound by requests too. With leases, reading 1,500 of them took 22,522 requests and 1,500 reads of stores, but only 11 calls to shards.
At 28 µs for a request, that is a floor of 0.42 ms for a file, where MooseFS took about 0.85 in all. No other design has been tried for them.

On a quiet machine with 32 cores, `SYSTEMS="disk moosefs new new-kc" MOUNTS=2 SCALE=0.2 scripts/compare DIR tasks` at f478fa70, in ms:

| | Local disk | MooseFS | Leases | With the option | Its median over MooseFS |
|---|--:|--:|--:|--:|--:|
| First | 13, 13, 10 | 501, 448, 446 | 635, 507, 543 | 285, 273, 256 | 0.61 |
| Second | 10, 9.5, 11 | 350, 324, 308 | 360, 430, 386 | 120, 132, 99 | 0.37 |
| Third | 9.5, 8.0, 7.1 | 341, 343, 306 | 416, 484, 407 | 121, 151, 109 | 0.35 |

The aim of 0.33 is just missed. At 28 µs each, the 2,600 requests explain 73 ms of the 121. Leases alone take 1.2 times as long as MooseFS, where the aim is 0.6.
Making 200,000 files and listing them did not end in the 83 s that they were given, so `ls -l` of so many [was timed later](roofline-of-reads.md).
