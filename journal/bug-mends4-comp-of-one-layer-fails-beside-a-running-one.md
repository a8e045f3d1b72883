# A comp of one finished layer fails while another layer renders into the same directory

**State** Open. It is new with the verdict by files. Excusing the case would pass a comp that lacks a layer.

**Known issue** Hang or false error, by plain use: A comp that lists the directory of a finished layer fails while another layer renders into it.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** other. Each task of an ordinary comp fails, and goes on failing after the other layer has ended.
- **Promise:** docs/takes.md, "Composite a take": `--input SHOT/render@t2`, and "A layer that it never opened outdates nothing". The manual now also says that a task fails if it "lists its directory", so this is **a documented cost** of that mend, to be weighed.
- **Needs:** plain use. Two layers share `render`. The comp names the finished one's snapshot, and runs `oiiotool render/fg.#.exr`, which lists the directory to find that layer's range.
- **Showed:** 4 of 4 runs at 730ce292, 0 of 2 controls. **ebf2288e lets it succeed.**

**Cause.** `awaitedFrom` in `internal/take/sources.go` fails each listing of a directory in which any take lacks a frame.

**Proposed fix.** If the input is a take's snapshot, the user has said which layer she wants: let a listing fail only if the task has also opened a frame of the awaited take. That lets a wildcard over all layers miss one that has no frame yet.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-comp-of-one-layer-fails-beside-a-running-one`, which is expected to fail.
