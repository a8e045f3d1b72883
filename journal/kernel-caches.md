# Letting the kernel cache names, and still opening the right file

This design proved unsound, and [has been replaced](no-names-in-the-kernel.md). Its last commit is d6cd3c2.

## The problem

Render tools stat the same paths thousands of times, and that should not reach a server. Yet the moment
that another client's rename has returned, even of a directory far up the path, the next open must be
right. FUSE makes these pull against each other: the kernel walks a path through its cached names in
silence and sends only the last step, and a lookup does not say whether it is for a stat or an open.

## Options

| | stat | open, read 64 KiB, close | save 64 KiB by rename |
|---|---|---|---|
| Cache no names (now `--strict-paths`) | 5.2 to 5.4 ms | 6.0 to 6.5 ms | 23 to 24 ms |
| Cache for 1 s, and check the path when it matters | 2 to 3 µs | 0.80 to 0.85 ms | 6.9 to 8.9 ms |

Medians of three alternating runs, five names deep, on 32 cores at a load of about 60: trust the ratios.

Two more were only reasoned about. If shards told clients to drop names, a rename would wait for every
client, paused ones too. If a rename waited out the kernel's timeout, publishing would crawl.

## Choice

The mount remembers which names the kernel may have followed without asking. A request carries them to the
shard, which checks them in the round trip that it needed anyway. If one is stale, we answer ESTALE, and the
kernel walks the path again, asking for each name. It does that once, so the whole difficulty is to make the
second try succeed. `internal/mount/check.go` has the rules. Every lookup goes to a shard, except those
of [an expired path](the-whole-farm.md#the-second-round), whose second runs from the asking: two cannot add up.

We took each rule out in turn and ran the tests in `internal/lab/e2e/mounts`:

| Without | What happens |
|---|---|
| the check | 37 of 38 first calls after a directory is swapped use the old one. |
| not caching during a retry, nor names that have just changed | ESTALE reaches a reader after 19 opens of a file that is being replaced. |
| knowing when the kernel swallows ESTALE | When it checks a name that it holds, an error only makes it ask again. We took that for the retry, and opened the old file. |
| looking at the caller's system call | mkdir, link and symlink don't retry after their last lookup: 9 of 38 calls gave ESTALE. |
| never caching symbolic links | `latest/asset` gave v1 after `latest` had become v2. The walk leaves no trace. |
| turning back an open that finds a new size | sendfile copied 10 bytes of 5,000. It uses the kernel's size even after an invalidation. |

Reading `/proc/PID/syscall` and `/proc/PID/stack` is ugly. It happens only once a path has proved stale, and it chooses between
ways of causing a retry. A mount that is not allowed to read them caches no directories instead.

## Who is excused

A retry must not be turned back, so it is excused from the check. Most of the mount's bugs were in knowing for how long.

| The excuse lasts | Result |
|---|---|
| For the thread, until the stale name is evicted and for good after that | Five stale opens in 50 minutes of faults. |
| For the thread, for a second; or until its next open | ESTALE reached programs. |
| **For that system call** (`retry.go`) | No wrong answer in 1,500 random sequences. In a minute of racing calls with 3,000 turned back, no retry was turned back. |

A `stat` ends without a request, so the mount keeps the thread's line from `/proc/PID/syscall` and compares it.
This made evictions needless, and three sets of deadlines. The price: a thread whose working directory has just been
moved by another client walks twice in each call, for two or three seconds.

Two other designs were thought through, and not built. With no file names in the kernel and a cache in the mount, every
open shows by which name it came. But a lookup for `O_EXCL` looks just like one for `stat`, so lock files would get a
cached EEXIST. With one kernel inode for each name, hard links would not share their pages or mappings.

We had tested the cases that we had thought of. A comparison of random calls with a local disk
(`internal/lab/e2e/mounts/random_test.go`) found in three minutes a wrong `link` that four campaigns of faults had not.
It should have come first.

## From guessing to looking

We had listed some wrong errors as possible but never seen: they needed a path that begins at a descriptor inside a moved
directory. Once the random comparison drew such paths, and the same names at each level, 9 of 800 sequences failed.

The mount had been guessing, from the names in the call's paths and from its mirror of the kernel's dentries, whether a
lookup was for a step on the way, for the last name under the directory's lock, or to recheck a dentry. The kernel treats
ESTALE differently in each, and no names can settle `link("f", "shot/f")` from inside the old `shot`.

| Change | Failed sequences |
|---|---|
| The caller's kernel stack says whether it is still walking; a call that walks only one of its two paths again first waits until the stale names have expired; a call is known by its paths and where they begin, not by their addresses | 22 of 2,000 |
| The stack also says whether it rechecks a dentry; a retry of both paths is excused from every name cached before it | 0 of 1,500 |

The guesses went, and their code with them. The price: only root may read stacks, so an ordinary user's mount now never caches
directories, where before that depended on Yama. And we rely on seven names of the kernel's functions; the tests would show a change.
`FUSE_NOTIFY_INC_EPOCH` would replace the wait, but needs Linux 6.16, and drops every name of the mount.

## Wrong guesses

- We gave each directory one kernel inode. The kernel then fails lookups by itself; see "ESTALE after a
  directory changed parents" in [bugs.md](bugs.md).
- We thought that FOPEN_KEEP_CACHE was the way to drop old pages. The kernel acts on it after the answer, so a
  second open could read them in between. The mount purges first, and always says "keep".
- We expected a GETATTR of the directory and a GETXATTR for each write. A save by rename is LOOKUP, CREATE, the
  WRITEs, FLUSH, LOOKUP and RENAME, with RELEASE in the background. Only a truncating open adds one GETXATTR.

## What is left

`chdir` and `O_PATH` send no request at all, so nothing can be checked; docs/semantics.md lists such cases.
The kernel looks a name up before it creates it or renames onto it, which costs a save two reads at the shard.
A thread that the kernel itself does not run for two seconds, in the middle of a walk, escapes the check.
