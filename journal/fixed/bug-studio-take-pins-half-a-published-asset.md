# A take pins an asset that is still being copied, and is safe

**State** Fixed.

**Seen** A job was submitted during a copy over a texture. All its tasks read the cut file.

**Found by** An independent tester of a studio's work (a model).

**Cause** The pin knew that the file was being written, and nobody asked.

**Fix** A strict task fails if it opens such a file, unless that is an accepted frame. But the word of a close travels after `close` has returned, so a pin can have a whole file as open. So the mount first looks at the live file, for up to 3 s: if it has the same contents and has been closed, it was whole. For `take begin` to look at every file of a library would take too long, and would refuse for files that no task reads.

**Cost** Such a take needs a fix that names its inputs. A strict task cannot read a pinned log that is still growing, nor a file whose writer has died. A file that was pinned within moments of its close on another machine, and has been changed since, fails it too.

**Test** `TestCases/half-published`, in `internal/lab/e2e/takes`.
