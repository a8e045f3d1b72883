# Pictures and marks in the console

## Pictures

**oiiotool, in a process of its own.** Go has no EXR reader, and linking OpenImageIO would let a bad frame crash the console. One run
makes both sizes, because starting the tool takes 0.3 s of the 0.5 to 0.9 s that a frame takes.

**No name reaches the tool.** It expands `#`, `@`, `%04d` and `{}`, and takes a dash for an option. Escaping those would have to keep up with its
versions. The page asks for a frame by its inode, and the tool gets a copy called `frame.exr`. Its first bytes choose the reader, and the others are
turned off, since some formats can name other files. The cache goes by inode and generation, so snapshots share the pictures of the frames that they share.

**Twelve thumbnails at a time.** A hundred frames in one row would be 9 pixels each, and every one costs a run of the tool. So a bar shows the
whole range, and only the rows in sight fetch the stretch that is chosen. With nothing cached, two such rows appeared 2.9 s after the page was opened.
Once its pictures were made, playback of two snapshots side by side showed 96 frames in 4 s.

## Marks

**A mark is kept under all that it depends on**, and has no time limit. Our first thought was that a snapshot's verdict never changes. But the range may be inherited
from a live directory above it. So each request reads the newest snapshots and the ranges above every shot, and a mark that was made from others is not sent.
That is one call for each distinct ancestor. The page takes its marks down when it has had no answer for ten seconds.

A screenshot showed a case that we had missed. A sequence was "Ready" by its own snapshot of the evening, just above one of its shots whose newer
snapshot had a gap. Such a mark now says "Outdated".

**One worker makes them, slowly, and only while a page is open.** Checking when a snapshot is taken would load the cluster all night for nobody.
The worker lists every shot before it reads any frame, and pauses 4 ms before each listing or frame. It remembers the frames that it has checked, so the next snapshot
of a shot costs only its new frames. The console takes no read leases, so no save waits for a recall from it.

On real processes with 200 shots, 1,970 snapshots and 19,000 frames, all 41 unfinished shots were marked within 8 s, and the rest after 78 s.
`realmfs top` showed the console making 500 calls a second while it listed, 30 while it read, and 5 afterwards. Those shots were clones, so their
bytes came from the console's cache. Distinct frames would each cost two or three reads of 64 KiB. We have not timed saves beside it.
