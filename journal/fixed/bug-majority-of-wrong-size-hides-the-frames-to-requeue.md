# If most frames have the wrong size, `take status` names the right ones

**State** Fixed.

**Seen** Requeuing the frames that it named did not make the take safe.

**Found by** A reader of the code (a model).

**Cause** The commonest size was taken for the right one.

**Fix** If sizes differ, all the frames are named, in two groups.

**Cost** A script that requeues all that is named renders the whole sequence for one odd frame. The problems in `--json` tell the groups apart.

**Test** `TestCases/files`, in `internal/lab/e2e/takes`.
