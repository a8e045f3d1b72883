# Two layers whose tasks copy the shot to a local disk outdate each other for ever

**State** Open. It is new with the verdict by files. Excusing the case would pass a comp that lacks a layer.

**Known issue** Hang or false error, by plain use: Two layers whose tasks copy the whole shot outdate each other for ever. Give them narrower inputs.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Kind** Other: a good job cannot become safe. New: ebf2288e says safe after the first retake.

**Promise** docs/takes.md: "An input that has the whole shot in it does not count as reading a take." TK6.

**Needs** Plain use. Each layer has `--input SHOT`, and its task stages that with `tar`. It renders from the scene alone. Each new take of one layer outdates the other, so following the advice never ends.

**Seen** 2 of 2 runs, each with six new takes. The control, which copies only the scene, was right.

**Cause** `readsOf` (internal/take/reads.go:85) counts every file that was opened, also in an input around the shot. Nothing breaks a circle between takes, as line 96 does between fixes.

**Fix** Do not count a read whose replacement has itself read the reader's frames, or say in the verdict that the two read each other. If it is meant, the manual's sentence is now false. Not tried.

**Test** `internal/lab/e2e/reproducers/testdata/takes3-layers-that-stage-the-shot-outdate-each-other`, which is expected to fail.
