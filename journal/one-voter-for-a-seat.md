# One voter for a seat, and who may vouch for a disk

[A start is a recovery](raft-recovery.md). That argument assumed two things that nobody had written down: that a seat's
earlier process is dead when a later one starts, and that whoever answers a poll has its latest disk. Testers broke
[the first](fixed/bug-raft-replaced-meta-returns-and-votes.md) and [the second](fixed/bug-raft-old-disk-vouches-for-an-empty-one.md).
The code is in `internal/meta/replica`: `runs.go`, `outweighsSilence` in `recovery.go`, and `link.go`.

## Terms

A crew has n seats, and a majority has m = (n+1)/2. A **run** is one start of a process in a seat. A **promise** is a vote or an
acknowledgement. A **decision** is an election, a commit or a confirmed read: one run, the counter, has counted promises of m seats.
A run **takes part** once it has had a sufficient poll. It is **proven** once its logs have reached its floors, and it has seen a leader of every group.
A seat is **bad** while its address leads to an empty disk, an old disk, or a run that another has replaced, and until a run there is proven again.

## The rules

1. A poll is sufficient if (a) m proven others have answered, or (b) all others have, and fewer than m disks are known to be empty,
   or (c) nobody who answers is proven, and m+1 disks that are not empty answer, the asker's among them. Case (c) is the start after a power cut.
2. A run has a rank, which its poll tells. It takes part only if every answer of that poll names it as the highest of its seat.
   Otherwise it takes a higher rank and polls again. Whoever answers has first written what it knows of ranks to its disk, and so has the asker before it takes part.
3. Every poll, answer and batch has the highest run that its sender knows of each seat. The receiver merges that before it reads the rest.
   If anything was news, it forgets the promises that it has counted, and those that it has yet to send.
4. It ignores a batch or an answer from any run but the highest. A run that takes part and hears of a higher one of its seat stops, and starts again as a new run.
5. A client adds up the words of members (`Allegiance`) only if they know the same runs.

## The argument

Every sufficient poll has answers from at least m of the n-1 other seats. Call those the run's **witnesses**. Any m-1 other seats include one, since m + (m-1) > n-1.

**Ranks follow time.** Let r take part, and let r' of the same seat begin its poll later. Their witnesses overlap, in at least 2m - (n-1) = 2 seats. One of those that still knows r
shows it to r', which then ranks higher by rule 2. If the two polls overlap in time, a common witness has seen one before the other, and ranks them. Either way exactly one is the higher.

**A replaced run decides nothing new.** Let r' outrank r, and take a decision that counts a promise of r, as a follower or as the counter itself. Its other m-1 seats include a witness w of r'.

- If w promised before it answered r', its answer showed that promise: the term of the vote, or a log with the entry. So r' has that term and that floor, and keeps the promise as if it had made it.
- If w promised afterwards, the batch with the promise names r'. The counter merges that first (rule 3), forgets the promise of r if it had it, and ignores r from then on (rule 4). If the counter is r, it stops. If w is the counter, it did all that as it answered.

So every promise that is ever counted for a seat is kept by that seat's highest run. To Raft the seat is one member, which never forgets. Rule 5 is the same step with the client as the counter.
The higher run needs the same of the lower one only: a lower run is never heard again by anybody who has heard of the higher, and comes back only as a new run.

**Witnesses that forget.** Both steps need a witness that still has what it had. With (a), each of the m witnesses is proven. By induction over the polls it has, or outranks with its log, all that its seat has promised,
and it has merged the ranks that its own witnesses knew. If it answered and then restarted, and its new poll missed the asker's rank, a later answer to the asker names its new run, and rule 4 discards its first answer.
So (a) is safe however many other disks are old or empty. With (b), every seat of the decision is the asker or a witness, so all m would have to be bad. With (c), at least two of the m+1 are seats of the decision, so two would have to be bad, unknown to themselves.

**What it does not cover.**

- A majority of bad seats. Their state equals one in which the decision was never made.
- Two old disks in (c), beside a silent member. Four answers after a power cut [look the same](bug-two-old-disks-beside-a-silent-meta.md) with two old disks as with none. The stores [may notice](limits/bug-raft-old-disks-make-stores-delete.md).
- A virtual machine that is put back with its memory. It is the same run, so its rank is right. If it promised to B while C was cut off, and returns to C while B is cut off, then A and C see exactly what they would had it never promised.
- The polls of a forced recovery and of a restore, which an operator asks for in order to go on without proof.
- Until the cluster is at level 3, ranks are kept only in memory, and a process of the release before has none, and is heard as it was. Its answers count as proven in (a), and do not deny (c).

## Options

| For one voter | Why, or why not |
|---|---|
| A new tenure for the stand-in | Only the timeline gives tenures, and the stand-in is needed when that has no leader. |
| Hear only the run that polled last | The finder's proposal. In a crew of five, one member may have missed a start, and cannot tell the new run from a replaced one. It would have to restart, or make the other do so. A restart also forgets who polled. |
| Poll again after every long silence | It trusts a clock through a pause, and a crew of three would stop when one member is cut off and another then dies. |
| Ranks in memory only | After a restart of both others, the replaced run is taken back, and then its stand-in too. `TestR15WhoHadASeatLastIsRememberedThroughRestarts` shows that. |
| **Ranks that are stored** | Chosen. We had turned numbers down because they need an order. The poll gives one. The clock only saves a second poll. |

| For vouching | Why, or why not |
|---|---|
| Only an empty asker needs proven answers | The finder's proposal. Two old disks still vouch for each other, beside two members that have never stopped. |
| Only (a) and (b) | Built first. Five metas then stay down after a power cut if one fails to boot, which `TestR15FourOfFiveRecoverFromAPowerCut` forbids. |
| (c), with "proven" meaning only "caught up" | The member with the longest logs is caught up at once, and so denies (c) to the rest. Hence the leaders. |
| **(a), (b) and (c)** | Chosen. |

## Cost

- Each start writes the identity file of every member of its crew once more. A member whose disk hangs answers no poll, so a restart beside it waits as beside a dead one.
- A batch is about 25 bytes longer for each seat.
- With one meta of five dead, two more that restart at the same moment now wait for it, or for an empty one at its address. One at a time they do not.

## Can the tests fail?

| Without | Fails |
|---|---|
| Ranks | `TestR15AMemberThatWasOnlyCutOffCatchesUpAfterAStandIn`, all four cases, and `TestStandIns` in the simulation |
| Storing them | `TestR15WhoHadASeatLastIsRememberedThroughRestarts` |
| Proven answers | `TestR15AnUnprovenDiskVouchesForNobody`, all three cases |

## Its second reader

An independent tester (a model) checked the argument against the code, and found that it holds. It read replays and transfers only as diffs, and saw no promise counted from them.
Stand-ins held in crews of three and five, and so did the runbook for backups with two crews, a drain and ordinary mistakes. It found [one way to lose a better disk](fixed/bug-fix-idle-spare-makes-the-better-disk-drop-its-data.md), of which the argument says nothing.
