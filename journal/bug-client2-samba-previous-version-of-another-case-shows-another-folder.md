# A Previous Version gives another folder's file, if that took the name in another case

**State** Open.

**Known issue** Wrong answer, by plain use: A Previous Version can give another folder's file, if that took the name in another case.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Wrong answer: `@GMT-.../shot/render/frame.exr` gives the draft from `next`, and not the approved frame. Restoring it copies the wrong bytes.

**Promise** G1, and docs/workstations.md: "A previous version of a path has what that path led to then." It is what is left of `copy-previous-version-shows-another-folder`.

**Needs** Plain use, but rare: `mv render old; mv next Render`. For Windows that is the same path.

**Seen** 3 of 3 runs. The control keeps the case (1 of 1 right).

**Cause** Samba resolves `render` to the live `Render`. client/by_time.go:91 (`ledElsewhere`) looks for exactly `Render` in the snapshot, finds the name free, and so serves that folder's own past.

**Fix** If the exact name is missing, compare without case against the snapshot's listing. `_by-time` serves only Samba.

**Test** `internal/lab/e2e/reproducers/testdata/client2-samba-previous-version-of-another-case-shows-another-folder`, which is expected to fail.
