# Mapped pages are lent under the write lease

## The problem

A write-back carries a whole page, and the kernel says neither when a program wrote to it nor which bytes. If another mount had changed the page meanwhile, the mount saved only the bytes that differed from the page as it was read.
That [dropped confirmed writes](fixed/bug-limit-mapped-write-is-merged-away.md) of values that the page showed already. No comparison can see those, so the page must not be changed elsewhere while it can be written here.

## The options (reasoned, but for the last)

| Option | Verdict |
|---|---|
| EIO whenever both have changed a page | Never wrong. But two renderers whose tiles share a page would fail, with no fault. |
| Drop changed pages on a timer | It narrows the race, and leaves it. |
| A shared lease for mappers, recalled by writers | Two mappers can still both write one page unseen. It also needs a new kind of record. |
| Pages only under the write lease, always | Exact, and no write-back ever waits for another mount. But a load is the same request as a store, so a mere reader would wait 30 s for an unreachable mount (Y2). |
| **Pages under the lease, and EIO where that cannot be had** | Chosen. Without faults it is exact. Safety rests on the write-back's check alone, so every wait for the lease can have a way out. |

## How it works

A fill of a file that is open with `O_RDWR` takes the lease (`client/lent_pages.go`). A lease with lent pages is given up only after a **reclaim**: further fills are held at a gate, and the mount drops all pages, which writes the dirty ones back.
The mount keeps a checksum of each page. A write-back of a page that has been without the lease compares that with the file, and fails if they differ. The copies of pages, up to 256 MiB, are gone.

| Hazard | Answer |
|---|---|
| A fill waits for the lease with its page locked, and the drop waits for that page | The drop goes round such pages. It did so already for fills that wait for a size. |
| The release waits for the end of a `write`, which waits in the kernel for a page at the gate | A fill passes the gate after 100 ms, and the reclaim goes round again. |
| A page is dropped before its thread has used it, for ever | A reclaim begins 10 ms after the first fills have ended. |
| A cached `write` leaves whole pages in the kernel, with no fill | They count as lent if the lease was held throughout, and are dropped otherwise. |
| The write-backs wait for room or for the stores, and the shard fences a holder after 30 s | The lease goes after 10 s of [the time that the shard counts](fixed/bug-ledger-outage-fails-a-mapped-write.md). |
| The holder is unreachable | A fill goes on without the lease once the shard calls the holder silent, after 3 s, unless its program is known to write. When the lease comes, the pages are dropped if the file has changed. |
| A page that was loaded before a lock is written under it, and the unlock then holds up the whole mount | An exclusive lock drops the pages that have no lease, and its holder counts as known to write. |
| A remount has to give up leases, and a busy mapper would never let a reclaim end | A lease with pages that nobody wants [goes along](fixed/bug-admin-remount-lets-go-of-dirty-mapped-pages.md). |
| A `write` keeps one lease while its source waits for another | Clients find [a ring of such writes](fixed/bug-fix-crossed-copies-from-mappings-deadlock.md), and then get each piece's pages without the lease. |
| Mounts that fight over pages leave a remount no still moment | A fill that needs a new lease gives way to the hold, and one in 40 ms goes on, in case the work that the hold waits for needs it. |

Beside six processes on three mounts that wrote to the same pages, on a crowded machine, a remount took 6 to 20 s without that, and 0.1 to 7 s with it. No call waited for over 0.5 s.
Always giving way left drops stuck behind the pages of held fills, and never giving way while a `write` may be unfinished gained nothing.

A first draft dropped all mapped pages after a remount. That would have exposed [reads into a mapping](bug-mount-read-into-mapping-lost.md) to each upgrade.

## What it costs

- Mounts that map one file through `O_RDWR` take turns, even if they only read, and each turn begins with no pages. Before Linux 6.6 any `read` through `O_RDWR` takes a turn.
- Such a reader holds the lease. If it becomes unreachable, writers of the file wait for its fence, and other such readers for 3 s.
- A mapped file keeps its lease until it is recalled or closed for the last time, and not only until the first `msync` or `close`.
- An unlock waits for the reclaim of the files that mounts take turns at.
