# A load from a file that is mapped for writing waits for an unreachable writer

**State** Open, and narrowed.

**Known issue** Hang or false error: A prefetch of over a hundred single pages, of a file that is open with `O_RDWR` and that an unreachable mount writes, holds up the cached reads and write-backs of other files.

**Found by** a developer (a model), as the cost of [a fix for lost writes](fixed/bug-promise-short-pause-costs-another-mount-its-write.md).

**Seen** A file has a shared, writable mapping on this mount, and a mount that is paused or cut off has its lease. A load waits until that is back or fenced, for up to 30 s, which breaks Y2.
So do `sendfile` and a `read` of a cached handle. In a container without the host's procfs, an `O_RDWR` descriptor is enough.
By reading, a prefetch of over a hundred single pages takes all of the kernel's background requests meanwhile, and so holds up other files.

**Cause** A load and a store send the same request. Once a writable mapping has the page, a store sends none, and the write-back does not say which bytes it set.
The silent mount may have accepted a write to that page, and keeps it (S20). So if the fill is answered, either a store can fail for another mount's fault, or a merge can drop a store of the value that the page showed. B12 and B14 win over Y2.

**Fix** The wait of the load itself is now [the rule](no-page-without-the-lease.md), and Y2 states it.

**What is left** The prefetch. Its requests look like those of page faults under `MADV_RANDOM`, which must not fail.

**Test** None shows the prefetch. `TestANewReaderOfAMappedFileWaitsForNoUnreachableWriter` and `TestAPrefetchThatWaitsForAnUnreachableWriterHoldsUpNoOtherFile` bound the harm.
