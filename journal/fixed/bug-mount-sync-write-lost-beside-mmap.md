# Writes under O_DSYNC were undone by a mapping of other bytes

**State** Fixed.

**Seen** 8% to 20% of the confirmed writes were gone.

**Cause** The kernel copies such a write into its page before it sends it. An `mmap` dropped the page in between, a fault read the old bytes, and a write-back saved them.

**Fix** Write-backs leave those bytes out, as they do a direct write's. The pages are dropped at the fsync with which the kernel ends the write, since it keeps one locked until then.
These handles must stay cached: only that fsync shows where a long write ends.

Before Linux 6.6 a plain `O_RDWR` write is cached too, and no fsync follows it. With two mounts that stored, wrote and appended to one file, 2 or 3 words were lost in each run of 12 s
(cached handles forced on 7.3). So a page that has been read lately is dropped during the write. That waits for at most 250 ms, since the mount cannot know whether the write has the page locked. Six runs then lost nothing.

**Test** `TestRacesWithTheKernelsCache` ("writes under O_DSYNC stay beside new mappings") in `internal/lab/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".
"two mounts share pages", beside it, is that mixed load.

**Cost** A cached write to a file that is open for reading and writing drops the pages that have been read lately. Before Linux 6.6 it waits 250 ms if the kernel had dropped its last page unasked.

**Attack** A second reader read the fix and reran the reproducer, which says "right". On Linux 6.1, under emulation, all of `TestPageCache` passes, its cached writes beside stores included.
