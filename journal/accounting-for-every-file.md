# Accounting for every file

Testers got "safe to review" to pass an unfinished shot in ten ways, after an earlier round had mended others. All had one shape: something that the check did not understand counted as fine.
A word made a pass a still, a cache had no checker, a link's text looked harmless, a rollback's name excused a loss.

| Option | Fate |
|---|---|
| Mend each of the ten | Rejected. The earlier round did that, and each new case was a new hole. |
| Demand a list of the passes | Rejected. It is exact, but no existing shot has one. |
| Call every file that is no frame unchecked | Rejected. No real shot would pass, with its logs and its thumbnail. |
| Let names choose only how a shot is unsafe | Used. |

**The rule.** Each name is a frame of a sequence, or is listed as left out, or is unchecked. Names still suggest sequences, since a report must say what is missing and `--when-complete` must know what to wait for.
But what they leave over goes through `findDoubts`, which tries every number in each path and knows no words. A caller settles a doubt with `--ignore`, and a format with `--trust`. The two differ because a trusted cache must still have all its frames.

**What is still taken from a name,** and listed in the report each time:

- An extension such as `.log` or `.mov` says that a file is no frame.
- A number after `v`, after `sh`, or in `1920x1080` is no frame's in a lone picture. Nor is a short one that is part of a word, or one that also begins the names of a sequence, as a shot's does. Otherwise no shot that starts at frame 1 could have a thumbnail.
- A pass may give way to a later version, and exported scenes may go. An empty `tmp` is no lost pass unless a snapshot had one there.

**The past is read by the same code as the present.** It used to have shortcuts of its own: by path, by today's range, by one inode, by the last complete take.
Now each earlier snapshot is sorted into the same sequences, those are followed by inode, and only evidence excuses a loss. A snapshot that the caller may not read makes the shot unchecked.

**The test is a property.** It makes a finished shot from 17 layouts and 18 words, adds clutter, snapshots and unrelated rollbacks, spoils it in one way, and checks from every directory above the pass.
A second one demands that harmless changes leave it safe. `go test ./internal/snapshot/frames -shots 1000` runs more than the 20 shots of each kind that CI does.
The first passed at once. The second caught two mistakes of ours: the `010` of a shot's directory passed for a frame number when all its passes had a directory for each frame, and the emptied parent of a renamed pass was missed.

**What it costs.** UDIM tiles, numbered reference pictures and frames in hidden directories must be ignored. Caches other than OpenVDB need `--trust`, which the console lacks. A safe verdict reads the whole shot.

**Its tester** had twelve finds, in the journal's files `bug-fix-*`. Four were made by this work: three by the marking of killed writers or the counting of removals, and one by the copying of counts.
It also tried about 17 kinds of killed writer, 7 deaths beside paused servers, emptied passes through rollbacks, mixed takes through `touch`, renumbering, a clone, `sync` and a rollback, and about 20 finished histories. Those held.
It found the changed tests as strict as before.
