# A large `RWF_APPEND` overwrote another mount's bytes, if anybody called `stat` meanwhile

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** Under `O_SYNC`, 9 to 18 MB of 20 MB that another mount had appended were overwritten.

**Cause** Each piece was taken for a possible append only if it lay at the kernel's end. The `stat` moved that end, so the later pieces passed for plain writes at their old offsets.

**Fix** A piece that continues a possible append is one too, until a look at the call shows that it is none (`internal/mount/append.go`). That holds for every kind of handle, and for callers that the mount cannot trace.

**Test** "beside a stat" in `TestAnAppendStaysInOnePiece` fails without it.

**Cost** One more look in procfs, for the first plain write that continues at a former end.
