# A rename that retraces its first path

## The problem

A rename took two renewals, since [its second path may follow a link that is newer than the walk](one-walk-for-a-call.md#the-wrong-guess). Nearly every save renames within one directory.

## Options

| Option | Verdict |
|---|---|
| Go on whenever the second path takes the first one's steps | Wrong. A link may have been turned to a directory that has just replaced the first one's. The frame would stay in the old one. |
| Count the links that a thread follows, by a probe in the kernel's walk | It would serve `..` and links too. It needs a probe on an inner function, and fails wherever a show is reached by a link. Not built. |
| Send the second renewal, and answer the retraced steps meanwhile | It hides the kernel's requests behind the round trip, and spares none. Not built. |
| **Go on if both paths also have the same text up to their last names** | Chosen. The mount [reads that text anyway](early-lookups.md). |

## Why it is right

Two equal texts from one starting point can only lead apart if something changes during the call.

| The second path | What follows |
|---|---|
| takes the same steps, gets the same answers, and comes to the source's name | The call ends as if both paths had been resolved at the first one's time. |
| takes another step, gets another answer, or jumps | A new walk checks the steps that were retraced. If one is no longer true, the kernel gets ESTALE, [at its next check of permissions](fixed/bug-mount-chmod-beside-a-rename-unmounts-volumes.md), and starts again, without this short cut. |
| ends the call with no further request | The first path has passed the same steps, so it takes a link that was turned during the call to another bind of this mount. That gives EXDEV, where a directory that was removed just before would have given ENOENT. |

No answer is older than the call in any of these, which is what the manual promises. That also holds if the caller changes the text while the kernel has it.

We first meant to give ESTALE whenever a path strays. But a link with `..` in its text looks like a second path every time, and would have spent the kernel's one retry in each such rename.

`TestARenameWhoseLinkTurnsBetweenItsPathsLeadsIntoNoReplacedDirectory` fails without the check of the retraced steps.

## A create that begins in its directory

An open with `O_CREAT` checks its directory twice. Where no lookup had found that directory, the second check could be a path's return, and began a new walk under the directory's lock.
That hit each file of `rsync`, which creates by a descriptor, and each save at the top of a container's bind. It is now taken for a second path with no steps, under the same rules.

A text with `..` gets neither short cut. A link on another file system can still hide one that leaves the top and comes back. The next request then strays, unless it is for a step with the very name that the call changes.

## What it gains

One round trip of a rename's three. With early lookups, a save by rename takes six, in a quiet directory and in a busy one, where it took seven and ten.
A first path with a jump in it, as by a link in the mount still takes a second renewal.
