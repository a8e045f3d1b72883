# Pictures and verdicts in the console

A supervisor could not see a frame in the console, nor tell which shots were ready without opening each. A shot that only its show's snapshots held was not there at all.
Pictures and verdicts had been written at 6374c5b and set aside. This is what was kept of that, and what was changed. Nothing here has been timed on a quiet machine.

## Pictures

**oiiotool, in a process of its own.** Go has no EXR reader, and linking OpenImageIO would let a bad frame crash the console. The page asks for a frame by its inode,
and the tool gets a copy called `frame.exr`, since it expands `#` and `%04d` in names. Package `preview` is as it was.

**The cache is behind the check for given-up data.** At 6374c5b a remembered picture would have been served after its frame was given up.

**Eight thumbnails for a sequence,** evenly spaced, and only for those in sight, since each costs a process. Playing two snapshots side by side was left out, to keep the viewer small.

## Verdicts

**A verdict is kept under all that it depends on** (`basis.go`). At 6374c5b that was the newest snapshots and the ranges above, so a shot stayed "Ready" after its data was given up.
A short time limit would mend that only by reading every frame again and again. So the shards' status now has their count of given-up versions, which is part of the basis,
as are the era and the number of snapshots. A check every 15 minutes covers changes that cancel out. The memory of single frames was dropped: it had the same fault,
and a survey now also wants each frame's size and channels. The price is that each new snapshot of a finished shot reads its frames again, while a page is open.

**Undo snapshots are passed over.** We first took the newest snapshot, whatever it was. In the browser test, a rollback of one shot left its undo on the show,
every other shot then opened at that, and the next rollback went to it.

## What is a shot?

| Option | |
|---|---|
| Every directory below a snapshot | The list fills with passes, and each frame is read once for each level above it. |
| The directories that a survey of the show finds frames in | A show is too large to survey, and the rows would be `sh010/render/beauty`. |
| Directories that declare a range | Shows declare ranges too, and shots inherit them. |
| **Go down until there are pictures, or a `render` directory** | Chosen. It is a guess, but it only chooses rows: any directory can be opened and rolled back. A show that keeps its shots under `renders/` gets one row. |

## The token and restarts

A token that is new with each start breaks every open page. But whoever takes the port while the console is down is sent the token by such a page.
Sending only a proof of the token does not help, since they can also serve a script that reads it. So the token is kept only with HTTPS, or if the cluster has no TLS and is open to that user anyway.

## The page

Lists are changed in place (`patch` in `kit.js`), and their rows are plain links. That replaced two special cases, one to put the focus back and one to skip a refresh while a button was pressed.
