# All writes stop while the metas cannot call the stores, though clients can

**State** Fixed.

**Kind** Hangs and crashes.

**Breaks** B12.

**Seen** In the simulation, every time, with the metas' calls to two of three stores dropped, as a firewall on their machines would. It came with [the check that a store can be called](bug-store-unreachable-stores-are-given-the-data.md).

**Cause** Each store that the metas could not call fell silent and counted as dead, whether or not any was left to take its place.

**Fix** A store falls silent only once the metas have called two other members of one group, which is what a write needs. While it is silent, or waits to join again, it asks the timeline for the map in each round.
If no such group is left, it takes part until there is one again. A store that has never joined, or that has a new address, still waits until it can be called.

**Test** `TestWritesGoOnWhileTheMetasCanCallTooFewStores` and `TestASilentStoreSpeaksAgainOnceItIsNeeded` in `internal/lab/sim`. Each was seen to fail without its part of the fix.

**Cost** Where two stores of a group are left that the metas can call, they get all writes. When one of them dies, writes wait until the silent store has noticed and joined again.
A silent store asks for the timeline's status every few seconds. A store that nobody at all can call also joins while it is needed, to no use.

**Attack** A second reader found that a store which had fallen silent stayed so when one of the two others then died. Being taken for down had ended its incarnation, and it had no map by which to tell that it was needed.
That is fixed. A third reader found that this let [a copy of a store oust the original](bug-store-copy-ousts-the-original.md), which is fixed too.
In twelve throwaway runs the metas' calls to random stores were dropped and let through again while others died, half of them with two stores in one failure domain. No write took over 8 s, and all were read back.
A store that is full still counts as one with which writes go on, so a silent store does not speak for lack of room. With four stores, one silent and one full, a write gets ENOSPC, as it would if the silent one were dead.
That is meant: nothing is lost or waits, `status` names both faults, and opening the port cures it (`TestASilentStoreDoesNotSpeakForLackOfRoom`). Counting only groups with room was tried, and that write then succeeded.
But with three full stores and six that nobody could call, those six spoke and were given the groups, and 15 of 48 files could no longer be read, where all could before.

**Later** That ENOSPC [was fixed](bug-no-space-with-room-free.md), and its test replaced.
