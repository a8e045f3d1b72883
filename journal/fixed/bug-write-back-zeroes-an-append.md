# A mapping's write-back put zeros over another mount's append

**State** Fixed.

**Seen** "two mounts share pages" in `TestRacesWithTheKernelsCache` failed in 5 of 220 runs, with a core for each copy. Each time 8 or 16 appended bytes were zeros, and no call had failed.
It needs speed: ten copies on four cores failed in none of 120 runs.

**Cause** The mount learnt of the append, dropped its pages, and had yet to raise the kernel's size. A page fault brought the last page back, with the append beyond that size.
From Linux 6.16 on, each write-back clears the rest of the last page. The size then rose, and the next write-back saved the zeros.

**Fix** A page that can be written is filled [only once the kernel's size covers its bytes](../size-before-the-page.md).

**Cost** One measurement of the size for a fill that reaches beyond what the mount knows of it. Beside a stalled `O_SYNC` write, that fault waits for 1 s.

**Test** "that append gets no zeros" in `TestAWriteBackLosesNothingBeyondTheKernelsSize` forces those steps, and fails without the fix.
