# A cheaper apply

**The problem.** A busy meta made 2,700 creates for each second of processor time, counting all three replicas. The target is 4,000, so 1.48 times as many.
Batching has already taken the thread switches out of that case. A profile of 256 clients that make empty files showed where the rest goes:

| Of the metas' time (the rows overlap) | |
|---|--:|
| Applying, on three replicas | 49% |
| Allocating, and collecting | 17% and 9% |
| Decoding, of which inodes | 11%, 8% |
| Encoding and sizing | 12% |
| The tree of held-back changes | 6% |
| Asking Pebble for a name that is absent | 6% |
| System calls | 9% |

A create decoded its directory six times: to plan, for the tag, twice to check, to edit, and for the sums. That was 28% of all bytes allocated.

**The floor.** A create stores nine values on each replica, looks for one absent name, and hashes its command twice. At about 0.5 µs for a value and 3 µs for the search,
that is some 30 µs for three replicas, and the client's two system calls add 20. That is an estimate. We are still six times above it, and what is left is flat.

## The result

On a quiet machine with 32 cores, in three alternating runs of 2.5 s, with 256 clients and 4 shards:

| | Metas' CPU for a create, µs | Creates for each second of it | Creates a second |
|---|--:|--:|--:|
| Before | 408, 411, 412 | 2,430 | 33,400, 32,200, 33,600 |
| After | 318, 333, 330 | 3,030 | 42,400, 35,900, 39,500 |

That is 1.25 times as many, so **the target is missed** by a quarter. A lone commit spends its time on threads and the disk, and gains less than its runs differ:
1,351, 1,564 and 1,521 µs before, and 1,338, 1,537 and 1,413 after.

## What each change gains

Four clusters on the same four cores of a very busy machine took turns of 250 ms, six seconds each. Each row adds to those above it. This is one run.

| | Metas' CPU for a create, µs | By itself | Allocations of one apply | Bytes |
|---|--:|--:|--:|--:|
| Before | 320 | | 108 | 10,800 |
| Generated codecs for six records | 294 | 8% | 108 | 10,800 |
| `Peek`, and keys on the stack | 262 | 11% | 73 | 7,750 |
| 96 MiB of garbage, in place of 24 | 243 | 7% | | |

`go test ./internal/meta/shard -run - -bench Apply` gives the last two columns. A whole save by rename went from 394 allocations to 278.

- **Generated codecs** (vtprotobuf). For all messages they come to 115,000 lines, and 17 s of compiling. buf's filter of types keeps them to 7,400.
  They give the library's bytes, so no level is needed. They do not check strings for UTF-8 and cannot drop unknown fields, so requests and commands stay with the library.
  The filter has a trap, which the test of all fields caught: a message that only encloses a chosen one gets a codec *without fields*. `Seed.Mark` therefore became `SeedMark`.
- **`Peek`** shares a decoded inode within one command. It goes by the address of the stored bytes, so nothing has to be invalidated. A cache that outlasts
  the command would save one more decode of the two that are left, but readers share the records, and some change what they get.
- **Garbage.** This costs up to 72 MiB in a meta whose live heap is between 4 and 96 MiB. Its cache is at least 192 MiB.

## Wrong guesses, and what is left

- We expected the codecs to gain most. Decoding is mostly the allocation of an inode's struct, of over 600 bytes, which they do not change.
- A hash table in front of the held-back tree would make six of the nine stores cheap. But listings in snapshots freeze the state, which would then have to copy it. Not tried.
- The totals could be stored once for a batch of commands. That needs a further method of `replica.Machine`, for about 1%. Not tried.
- The leader could put several sessions' commits into one entry. That would share the digest, the totals and Raft's own work, about a tenth by the profile, and needs a new command. Not tried.

## No search for an absent name

That search was 9% of the metas' time. It is mostly in Pebble's memtables, which have no filter, and smaller ones would mean more compactions.
But a replica that has seen a directory made knows every name that it has ever had. It keeps their hashes, for up to 130,000 names in the directories that lately got some (`records/young.go`).
An older directory, one with over 32,000 names, and any after a restart, are searched as before. Scanning such a directory to learn its names would hold up commits, and was not built.

On four cores of a busy machine, in three alternating runs of 4 s with 256 clients: 229, 223 and 226 µs before, and 213, 195 and 218 after. That is **8%** by itself.

On a quiet machine with 32 cores, with the other changes since: 350, 344 and 346 µs before, and 315, 326 and 309 after. That is 3,170 creates for each second, against 2,890 in the same session. **The target is still missed,** by a fifth.
What is left is flat: applying 37%, serving calls 22%, system calls 15% and allocating 14%, which overlap.
