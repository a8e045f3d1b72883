# A user without any credential kills every meta node and store by opening connections

**State** Fixed.

**Kind** Security.

**Seen** With TLS, and 2,048 descriptors for each server, an ordinary user kept 2,200 silent connections open to each. All three metas and all three stores
exited within a minute, with "too many open files". The data was sound after a restart.

**Cause** A server accepted without any limit, and kept a silent connection for 30 s. Sockets took the descriptors that Pebble needs, and a failed open counts as a failed disk.
The `--http` listeners did the same, and the budget of 131,072 client connections took no notice of the process's limit.

**Fix** Whatever a caller can hold before it has an account is now [bounded](../../docs/resource-limits.md#strangers).
- Its connection is in a lobby (`internal/wire/lobby`). A full lobby closes the oldest connection of the address that has the most. To stop accepting would let a stranger keep everybody out.
- TLS would have buffered 256 KiB of certificates for each. A handshake may now have 48 KiB, which fits the largest credential.
- Handshakes compute on half of the processors, and none has its turn while it waits for its caller. The listener queues behind them before it accepts.
  Otherwise an honest farm that calls all at once would fill the lobby faster than it empties, and no handshake might last long enough to finish.
- Clients' connections get half of the descriptors at most.

A flood of handshakes still competes with other new connections in the kernel's queue. Callers that are connected go on.

**Test** `TestStrangersPushOutOnlyEachOther` and the three after it in `internal/wire/transport`, `TestStrangersCannotTakeANodesDescriptors` in `internal/cli/monitor`,
and `TestTheOldestOfTheLargestPartyGivesWay`. The original reproducer is `internal/lab/e2e/reproducers/testdata/fixed/security-stranger-stops-the-servers/run`.

**Cost** One credential may have a quarter of a server's descriptors, so a farm on one credential needs a limit of four times its connections. The systemd units give 1,048,576.
A burst of handshakes has half of the processors, where it had all.

**Attack** A second reader ran a listener in a process of its own, with two processors. 200 honest callers got in within 1 s beside 1,500 loops of silent connections, of real ClientHellos, or of a credential holder's handshakes, and the server used at most 322 of its 2,048 descriptors.
Beside 1,500 strangers that trickled bytes they took 10 s. An honest burst of 15,000 got into a lobby of 4,096 in 8 s, but [slow callers kept each other out](bug-slow-crowd-never-gets-in.md), which is fixed.
A client beyond its share of the descriptors was turned away without a word. The server now logs a warning, and docs/operations.md gives the limit to plan for. The console has a test, `TestStrangersCannotTakeTheConsolesDescriptors`.
