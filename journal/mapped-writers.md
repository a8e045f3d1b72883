# A mapper is a writer that its shard knows of

Since this was written, mapped pages have come [under the write lease](mapped-pages-under-the-lease.md) after all. The mark remains for those that are without it.

## The problem

A program can write to a mapped page without any request reaching the mount. Until the kernel wrote the page back, the shard did not know that the file had a writer.
So [a flush and a rollback missed those writes](fixed/bug-flush-skips-mapped-writes.md), and a write-back could find [no lease to spare](fixed/bug-exit-waits-for-its-own-leases.md).

## How the shard learns (reasoned, not raced)

| Option | Verdict |
|---|---|
| Tell it at each open with `O_RDWR` | An error could come from `open`. But every such open would cost a commit, and many never write. |
| Take the write lease before the first page | Mappers on two mounts would pass it back and forth, and a read would wait for a paused writer. |
| List mapped files in the poll | It needs no commit. But a new leader would not know of a paused mount's mappings, and that is the mount whose writes come late. |
| A new kind of record | It would repeat what marks do: counting, voiding, and ending with the file or the session. |
| **A mark before the first page** | Chosen. A request for a lease has one more field, and then sets only a mark. |

The mark takes its number from the client's commits, so that word of an earlier close cannot take it away. A rollback now replaces every file that has a mark. Only voiding its handles is not enough:
the kernel writes a page back through any handle, also one that was opened after the rollback.

A flush runs the write-backs beside the poll. Inside it, two mounts whose write-backs need each other's leases would hear no recall.

## How the mount gets the pages

It opens the file through [its private copy](private-copy.md), and calls `sync_file_range`. If it cannot, it drops the pages, which writes them back first. That replaced a search of `/proc/PID/map_files`,
and three time limits after which a change went on without the mapped writes. Dropping is only the fallback, since the pages must be read again, and [a read into one can be lost](bug-mount-read-into-mapping-lost.md).

`FUSE_NOTIFY_RETRIEVE` could read pages even during their file's truncation. It was not built. As we remember the kernel's source, older ones also hand over a page that has yet to be filled, whose bytes would then pass for mapped writes.
A retrieved page could also overtake an older write-back of it.

## What it costs

- The first page that is read of a file that is open with `O_RDWR` takes one commit, unless the mount has written the file already. It waits while a rollback of that tree runs.
  From Linux 6.6 on, only mappings, `sendfile` and `O_SYNC` read pages. Before that every read of such a file does, and the mount cannot tell it from a mapping.
- Such a file counts as being written, even if nothing is written. If its mount dies, it stays unfinished until it is written again, since nobody knows what was lost.
- A flush also asks the mounts that have synced a file and keep it open. If one is paused, the flush takes all its time.
- Root's mount makes two more lookups of its own for each mapped file at each change, as other mounts did already.
