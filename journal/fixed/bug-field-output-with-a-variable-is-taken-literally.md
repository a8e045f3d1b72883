# An output with `$HIP` or backslashes was declared as it stood

**State** Fixed.

**Found by** An independent tester with real renderers (a model).

**Seen** `take begin --output '$HIP/render/beauty.$F4.exr'` made a directory named `$HIP`, and no task could deliver a frame.

**Cause** Only `%04d` and `$F4` were translated, and all else was taken for a name.

**Fix** White space and a byte order mark at the ends are dropped, and `%d`, `$F` and `${F4}` are understood. A variable, a view, a token, a home, a backslash, brackets round the number and Nuke's trailing range are refused by name.
We do not expand them, since the values are the renderer's. The check is made only of what is typed, so stored takes open as before.

**Cost** A directory inside a shot that is really named like one of those can no longer hold a new take's output.

**Test** `TestOrdinarySpellingsOfAnOutput` and `TestWhatIsLeftUnexpandedInAnOutputIsNamed`.
