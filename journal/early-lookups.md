# Lookups beside the renewal

## The problem

A directory that many mounts render into has no lease. After a walk's renewal, a create there waited for one lookup and a rename for two, so a save by rename took ten round trips where a quiet
directory takes seven. The kernel holds the directory's lock during those lookups, so the mount's other saves there waited too.

## Options

| Option | Verdict |
|---|---|
| Keep the listing, and send the changed names with each renewal | Each saver would hear of every other's frames, and hold the whole listing. |
| Answer "absent" unasked for a name that will be made | The mount cannot know that a step is the last, and [no commit need follow](one-walk-for-a-call.md#why-not-four-round-trips-for-a-save). |
| Put the names into the renewal's request | It spares the calls too. But that handler runs on the connection's goroutine and may wait for no disk, and the protocol would change. Not tried. |
| **Send ordinary lookups beside the renewal** | Chosen. Only the client changes, and the metas get the same calls as before. |

The names come from the caller's memory, since the kernel tells them only after the first answer. That memory can hold anything, so it only chooses what is asked early. The kernel's own
lookups choose what is used. Nobody waits for that memory, which may be a page of a file system that hangs.

## When an early answer is as good as a later one

| Condition | Without it |
|---|---|
| A majority has confirmed that leader since the call began | The leader does not ask its followers, and may have been deposed. |
| The walk has used no record that is newer than the request | It could find a published directory, and miss a file that was put there before. |
| A second answer is in the same directory, and at no earlier revision of it | A rename's target could be older than its source. |
| This client has not changed that name since | The kernel would be told a name that its own rename has just taken away. |
| It is an absence or a file | A directory's old name could make the kernel drop what is mounted on the new one. |

Otherwise the walk asks again, as before.

At first any change of this client's in the directory spoilt the answer. That hit just the calls that had waited in line for the directory's lock, so it now goes by the name.
A target that exists was not taken early either, which cost every second render of a frame a round trip.

## What it gains

A save by rename beside another mount's falls from ten round trips to seven, with the same calls. These times are of `burst` on a quiet machine with 32 cores, in three runs.
Both columns still had [the jumps that proved wrong](one-walk-for-a-call.md#the-wrong-guess), and so one renewal less in each rename.

| ms | Without | With |
|---|---|---|
| The median save | 14.2, 14.1, 14.9 | 13.5, 13.3, 13.5 |
| p99 | 64, 50, 63 | 47, 57, 54 |

The ranges of the p99 overlap. `tar`, `rsync` and a lone save work in leased directories, and did not change beyond the noise.

Since those runs the memory is read on a thread of `device.Apart`, as a second reader (a model) asked. That hand-off was not timed. While such a read hangs, a remount must wait.

## What a burst still asked

We printed each round trip of 1,500 creates, renames and removals in `burst`, at 50 saves a second on four crowded cores, one run before and one after.

| Round trips beyond a call's first | Before | After | The change |
|---|--:|--:|---|
| A shard on the way that the walk had not guessed | 175 | 68 | The told path has its shards renewed at once. |
| A name that was in the cache, until the renewal brought its recall | 107 | 44 | It is asked for too, unless the client has changed that directory in the last 0.1 s. That costs a lone save one more call. |
| An early answer that was too old for the walk | 37 | 114 | None. These are mostly removals, which the row above had counted. |
| A renewal after another thread's commit had edited the cache | 11 | 10 | None |

In a third run, 584 of about 680 creates and 183 of 196 renames took one read. Most of the others had met a publish.

We had expected the last row to be large, and meant to let a commit's answer carry the recalls. It would spare under one call in a hundred. Nor can that answer serve the next system call, which begins after it.
