# A comparison that met rot made several metas give up their data at once

**State** Fixed.

**Seen** With one meta down and a flipped byte in a table of each of the others, a comparison had a member set its data aside without asking its peers.

**Cause** Any read that meets rot condemns the disk, since the reader may hold locks. A comparison makes all replicas read everything at the same moment.

**Fix** Rot that the hashing meets counts as the scrub's does: the member reports it, and makes way once the others can do without it.

| How to spare the hashing | Verdict |
|---|---|
| Scrub first | It only narrows the window, and doubles the reads. |
| Restart, and ask the peers before setting the data aside | A restart while another member is down stops the crew. |
| **Look for `hashSlice` on the stack when Pebble reports rot** | Chosen. Pebble's callback names no reader, but runs on its goroutine. |

**Test** `TestRotThatAComparisonMeetsWaitsUntilTheOthersAreSound` fails without the fix, for a wrong checksum and for a bad block.
A compaction, a command or a state transfer that met rot still condemned the disk at once, until [a later fix](../bug-rot-beside-a-dead-meta-stops-the-crew.md).

So a member that knows of rot now hands its groups to a sound one. Otherwise, when the first of two has made way, the second could be the one to send its state.
`TestTheSoundMemberLeadsBeforeRottenOnesMakeWay` fails without that.
