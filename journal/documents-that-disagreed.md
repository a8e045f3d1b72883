# Where the documents of ced2b657 disagreed

An independent reader (a model) listed 24 places where the documents disagreed with each other or with the brief. In each, the stronger promise stays in `docs/promises.md`.
Where the system still falls short of it, that is an open bug or a proved limit, and counts against the promise in `docs/reliability.md`.

| Promise | The disagreement | How it was settled |
|---|---|---|
| B12 B14 | No fix was planned for limits that lose data or answer wrongly. | All that have a fix left to try are open bugs in the README, or fixed. |
| B6 | A snapshot waited for an unreachable mount. | That is [an open bug](fixed/bug-change-waits-for-a-mapped-files-writer.md) of a mount with a stalled mapped write. |
| B4 S31 | A recovery deleted held snapshots, and a supervisor could. | [A recovery keeps them](fixed/bug-recovery-deletes-what-is-left-of-snapshots.md). Only the credential that holds one, or an administrator, can release it. |
| B3 | Some mapped writes were exempt, and some writes were cut. | Most is fixed. The rest is in the README, or among the limits where the kernel keeps no order. |
| B5 B12 | One dead and one restarted meta stop a crew of three. | [New crews have five seats](limits/bug-raft-one-dead-one-restarted-waits.md). |
| S13 | 30 s or 30 minutes for the next writer. | The 30 minutes are [a bug](bug-claimed-slow-link-keeps-a-lease.md). |
| S5 | Four exceptions to whole writes, or five. | `docs/semantics.md` names the fifth. |
| S25 | Deleting still works on a full cluster, or can wait. | The wait is [a bug](fixed/bug-upgrade-full-domains-hang-writes-and-deletes.md), except where another program has filled the disks. |
| S46 | Users' and containers' mounts give the same answers, or lose mapped bytes. | Each difference is a bug in the README, or a limit of the kernel. |
| S7 S10 B12 | False zeros only with `--kernel-cache`, or from `sendfile` too. | The option is gone. Those of `sendfile` are a limit, and the judge excuses none. |
| A13 A15 | No name gets a second meaning, but a lost working directory could. | Fixed for old disks. It is still [open](fixed/bug-raft-old-disks-write-lands-in-other-file.md) for machines that are put back with their memory. |
| T6 | A read-only credential changes nothing, but takes locks and pins. | Readers need both. The help and `docs/credentials.md` say so. |
| T13 | A revocation could go back in a forced recovery. | The stores keep revocations. |
| O36 | A paused meta delays saves for under 1 s, or 4.2 s. | The 4.2 s was one run on many slow machines, and cannot be repeated on one. The README lists it with the unexplained stalls. |
| O14 | One store of a group in each domain, or two after a repair. | A third copy in a used domain is better than none. Such a group is not called healthy, and the glossary says so. |
| O25 E3 | Unsealed pieces are dropped, or stay in the trash. | They go to the trash. |
| E1 | Coding needs six domains, or five. | Six to enable it. Coded data can shrink to five. |
| O19 | Old mounts work for good, but cannot read coded data. | Every mount that can connect reads coded data. The help spoke of releases without a level. |
| M3 | A change at the destination stops the mirror, or is overwritten. | The destination is reserved during a transfer. |
| I2 I5 | `sync` leaves extra names, but sends removals. | It removes only what an earlier snapshot had sent. The help says so. |
| V1 | Every frame must be whole, but a cut cache passed. | What no check vouches for is not safe. The help names OpenVDB. |
| V9 | A mixed sequence is never safe, but some cannot be known. | Each kind is fixed, or an open bug. |
| T10 | Lists show nothing that modes hide, but `du` and lists of snapshots do. | No entry shows. Those names and sums are promised by S27, D1 and D2, though a sum [does tell how much a closed directory holds](weaknesses-and-promises.md#they-break-none). |
| S20 A17 | No healthy mount was fenced, or three of 20,000. | Those were different runs. `docs/scale.md` gives both, and the README has the bug. |
