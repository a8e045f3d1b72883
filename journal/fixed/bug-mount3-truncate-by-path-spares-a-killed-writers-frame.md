# A writer that has emptied its file by path, and is then killed, leaves half a frame that is called complete

**State** Fixed.

**Found by** an independent tester of the mount (a model). ebf2288e has it too.

**Seen** A writer kept its new cache open, called `truncate(path, 0)`, wrote a header through a second descriptor, and was killed. The shot was complete. An open with `O_TRUNC` did the same.

**Cause** A death spares a frame that another task has begun anew. The client took every emptying through another handle for that.

**Fix** An emptying counts as their own for the handles whose latest writer is the same process (`noteEmptied`). A first try went by the opener that the client knows, but it knows that only of handles that can be mapped.

**Cost** An emptying looks through the file's handles, with a `tgkill` for each that writes. One by a child, such as the `truncate` command, still counts as another task's.

**Test** "Its own emptying", by path and by an open, in `TestAWritersStateOutlastsWhatDoesNotConcernIt`. Both fail without the fix.
