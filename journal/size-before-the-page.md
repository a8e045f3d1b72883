# The kernel's size must cover a page before that can be written

## The problem

The kernel cuts a write-back at its own size of the file, and from Linux 6.16 on it clears the rest of that page. A fill could give it bytes beyond that size, which
[put zeros over an append](fixed/bug-write-back-zeroes-an-append.md), and [dropped stores](fixed/bug-store-beyond-the-kernels-size-is-cut.md). Both were silent. A cut store never reaches the mount, so nothing after the fill can help.

## The options

| Option | Verdict |
|---|---|
| Give the page, and let no write-back save its bytes beyond the size | Alone it ended the zeros: 0 of 200 runs, against 4. It still drops the store. |
| Wait 2 s for the size, and then do that | Built first, in 1f8c7c05: 0 of 220 runs, against 5. The store was still dropped after 2 s, when a write overtook the fill, and on a mount that cannot measure. |
| EIO at each write-back of such a page | It would fail programs that have lost nothing, and hold up their mount. |
| **Wait for the size, or fail the fill** | Chosen. 0 of 300 runs, with a core for each copy, on a busy machine. |

## How it works

With the lease held, the fill looks at the file's size and measures the kernel's (`pagecache/rise.go`). While it sleeps, drops go around its page, so it looks again after each sleep.
A write that is logged after the last look waits for the page, and drops it before it returns.

The wait has no limit as such, since an outage must not give SIGBUS. Only time in which the rise may be waiting for this very page counts, and 2 s of that fail the fill with EINTR:

- A cut of the size waits for the page.
- A cached append has the inode's lock, and needs the page. To raise the size under it would [show its bytes in place of another mount's](fixed/bug-stalled-append-shows-at-a-former-end.md).
- The mount cannot reach itself. It then knows that a rise has been taken only when its call returns, which waits for the last page.

## Why the next try fails too

The kernel tries a fault two or three times. But the faulting thread is running when it unlocks the page, and locks it again before the waiter has woken. With the order forced
(`TestAFaultSucceedsWhileAnAppendWaitsForItsPage`), the fault failed in 69 of 70 runs, and the other [lost its store](fixed/bug-stalled-append-covers-a-store.md).

Two loads of 25 s, one on the old kernel's paths, had 8 SIGBUS with no fault. Their 29 failed fills were in two cycles:

| Fills | The fill waits for the rise, and that for |
|---|---|
| 22 | The inode's lock, whose holder is an append that waits for the fill's page |
| 7 | The mount's own cut, which waits for that page. Another mount has shortened the file, and then lengthened it. |

A plain write was in none, since the rise passes that after 1 s. Once either cycle has formed, we found no right answer but the error:

| Option | Verdict |
|---|---|
| Raise the size under the append | The fault succeeds, and its store was lost or misplaced in 20 of 20 forced runs. By reading, a cut would clear it likewise. |
| Give the page only as far as the kernel's size, as padding | Not built. A store beyond that size is dropped again, and the mount cannot tell a load's fault from a store's. |
| Each fill sends a marker at once, so that later appends queue behind that | The same loads still had 8 SIGBUS, and did about half of the work. |
| Set `vm.page_lock_unfairness` to 0, so that the kernel hands the page to its waiter | Not tried, since it is a setting of the whole machine. |
| No append goes through the pages | [Built later](appends-past-the-pages.md), with a lease for the cut. |

## Wrong guesses

We expected a write-back to clear a cached append between its copy into the page and its request. On Linux 7.3 the same write-back clears those bytes when no write is under way, and spares them during one.
"a write that has been copied is not cleared" in `TestAWriteBackLosesNothingBeyondTheKernelsSize` pins that. Linux 6.18 [does clear them](fixed/bug-write-back-clears-a-cached-write.md).
