# A check of the last fixes

A tester (a model) who had not written them tried the changes since 8092d99e as a user would. The machine had Linux 6.18, and the runs had four cores, with a load average of 30 to 100.

## Found

| What | State |
|---|---|
| A pause of 12 s lost mapped writes | [Fixed](fixed/bug-short-pause-loses-mapped-writes.md) |
| A mount that truncated a file which it also mapped stood still for 10 s beside another's appends, and `msync` could then give EIO. That was 9 times in about 85 rounds. | Fixed in 59a17e1b |
| A cancelled take hid half a pass | [Fixed](fixed/bug-cancelled-take-hides-other-frames.md) |
| A strict task passed though it was refused a program | [Fixed](fixed/bug-take-is-safe-without-a-refused-program.md) |
| A task passed off an old frame by way of a scratch directory | [Fixed](fixed/bug-task-passes-off-an-older-takes-frame.md) |
| An untraced `RWF_APPEND` lay over three appends of another mount, once | [Fixed later](fixed/bug-untraced-append-overwrote-appends.md) |
| The programs of an untraced mount stood still for 60 s, once | [Open](bug-stalled-append-holds-up-other-files.md) |

## What was run

| Area | Runs | Result, apart from the above |
|---|---|---|
| Verdicts | 30 shots with undeclared, emptied and cut passes, inner shots, cancelled takes and a directory for each frame | Right |
| Renderers | Blender in six formats, as root and as a user, over an older take, skipping what exists, and without its texture. oiiotool, rsync, `install` and Python as writers. | Right |
| Users | 13 ways to be refused an input, and 11 good jobs with groups, ACLs and odd modes, started by the user and by root | Right, or see the leads |
| Managers | `take begin --job` repeated and changed, and both wrappers with negative and padded frames | Right |
| Appends and mappings | Three mounts. Two to four writers with `O_APPEND`, `O_SYNC` and `RWF_APPEND`, up to 3 MiB each, beside mappers that store into the newest record, truncations and snapshots. Every byte of each file and snapshot was checked. Traced and untraced, on both kernel paths: about 400 rounds of 1.5 s. | No loss on a traced mount. SIGBUS came only where a mount also appended, by `RWF_APPEND` or after another's truncation, as listed. |
| The same with pauses of 12 s | Of a mapper's mount, an appender's, and all stores | Right, after the fix |
| Freshness | 22,000 random changes, each followed by one of 13 calls on another mount, as root or a user, and compared with ext4. In 1,900 the answer had changed. Counted, uncounted and untraced. | No old answer |
| `remount` | From bd3f0ca6 twice, and from this release five times, with up to three in a row. Open, mapped, locked and removed files, clones, working directories, and tasks of root and a user. Then 30 checks after another mount's changes. | Right |
| Earlier reproducers | 17, on aadf9b09 | Right |
| pjdfstest, fsx, fsstress | On aadf9b09: 8,798 tests, 186,000 operations beside 1,097 snapshots and 18 kills, and 12,800 | Right, and `fsck` was clean |

## Two rounds that are not explained

Both were on 28c88683, with `REALMFS_TEST_UNTRACED` and `REALMFS_TEST_OLD_KERNEL`.

**A loss.** One mount appended by `O_APPEND`. Another made its first `RWF_APPEND`, of 7,474 bytes, through a descriptor with `O_SYNC`, beside a program that mapped the file and stored into it.
That record lay whole at the file's first end, and the other mount's first three were gone. No call had failed.

At that commit the second switch also turned off the defence against cleared writes, which Linux 6.18 needs whatever the mount plays. That put zeros into one record in 57 further rounds, and c2d3d7b1 has ended it.
It may be the cause here too, but this record had no zeros. These tries did not repeat it:

| Guess | Try |
|---|---|
| An answer raises the mount's idea of the size, and the kernel ignores it | 1,228 first appends beside stats, and 697 with a delay put before each answer |
| The lease goes between two pieces | 24 appends whose source stalled for up to 4 s |
| A piece is judged to be a plain write | A log line for that, in those 57 rounds, never came |
| The same load on e06e30bf | 155 rounds lost nothing. 45 had the listed SIGBUS. |

**A hang.** Three of four writers with `O_APPEND`, a mapper and a `mkdir` in `.snap`, all on one mount, were killed after 60 s. The mount worked afterwards. 93 further rounds, and 75 on a traced mount, did not repeat it.

## Leads

- On that kernel path, an `RWF_APPEND` that [waits for a fault](limits/bug-fault-fails-beside-a-cached-append.md) also holds up the mount's writes to other files, which wait for its mapped writes. Three such files stalled each other for 11 to 17 s, and five for over 40 s.
- An untraced `RWF_APPEND` beside a mount that appends without a pause can get EINTR for 20 s on end.
- A strict task of a user fails if it creates a file with `O_RDWR` and the mode 0.
- If four `take begin` with one `--job` run at the same moment, three fail. A repeat with other inputs or `--fixes` says "Began", and keeps the first.
- A cancelled take that has removed a whole undeclared pass leaves the shot safe, since it has given that pass up.
- A task that leaves an emptied directory beside its frames, such as `tiles`, makes the shot unsafe until that is ignored.

## Void runs

- Six verdicts on steps looked at the wrong directory, by a mistake in the script. They were right when repeated.
- The first three remounts also demanded a new `getcwd` after another mount's rename, which is not promised.
- One search for the hang missed it, since its watch never fired, and the first load for the loss starved its own appender.

Not tried: a real old kernel, Flamenco, TLS, read leases, and a remount at level 4 from bd3f0ca6.
