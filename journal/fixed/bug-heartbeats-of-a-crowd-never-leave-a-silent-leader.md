# Among 10,000 sessions, a silent leader got every idle client fenced

**State** Fixed.

**Kind** Broken promise: one meta's pause or broken link ends sessions.

**Seen** By reading, in search of why [a launch of 20,000 sessions](../the-crowd.md) had lost three. Then in the simulation, with a client that is told of 20,000 sessions.

**Cause** In a crowd a router gives a silent leader more time before it asks around: 2 s from 10,000 sessions on. A client gave up each heartbeat after 2 s, and the next one began the count anew.
So a client with no other call to the timeline never looked for the next leader, or for a way round a broken link. Only a failed connection or the old leader's own word moved it.
A long link adds four round trips to the router's time, so distant clients were affected in smaller farms.

**Fix** A heartbeat's limit, and that for opening a session, include the router's `SuspicionDelay`.

**Test** `TestAnIdleClientOfALargeFarmOutlastsASilentLeader` pauses the timeline's leader, isolates it, or hides it from the clients alone, each also after it has been [taken for busy](../bug-probes-drown-busy-metas.md).

**Whether it lost those three is not known.** Their logs were not kept. That run injected no fault, though leaders do change under such a load.
The same commit (`dea99428`) was run again for 235 s on a slower host, where the launch did not end. Leaders changed about a hundred times, and nobody was fenced.
Nor was anybody in two runs of later code, one before this fix and one after.
`scripts/crowd` now keeps the nodes' logs, and the benchmark's sessions print why they were lost.
