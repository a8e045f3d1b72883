# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong
guesses. Figures are as they were measured then; [docs/](../docs/) has the present ones.

| | |
|---|---|
| The idea | [why a commit](why-a-commit.md), [who decides a clone](who-decides-a-clone.md), [how a shard keeps the past](key-layout.md), [trimming in any order](trimming-in-any-order.md), [who counts copies](who-counts-copies.md), [open files](open-files.md) |
| Metadata | [recovery](raft-recovery.md), [eras, after a forced recovery](eras.md), [a Raft commit](raft-commit-path.md), [what a call costs](metadata-speed.md), [the servers' CPU](server-cpu.md), [the timeline's trade-offs](timeline-trade-offs.md), [growing](growing-the-metadata.md) |
| Stores | [the disk engine](store-engine.md), [repair](store-repair.md), [repair that always finishes](repair-that-finishes.md), [placing by bytes](placing-by-bytes.md), [lost versions](lost-versions.md), [moving data, and restarts](moving-data.md), [what a write costs](store-costs.md), [hot data](hot-data.md), [forwarding](forwarding.md) |
| Clients | [the log](client-log.md), [its own package](write-log.md), [the backlog](client-backlog.md), [after a fence](after-a-fence.md), [what a save waits for](save-path.md), [small files and the tail](small-files-and-the-tail.md), [the slowest saves](slowest-saves.md), [what a mount costs](mount-costs.md), [the write path's trade-offs](write-trade-offs.md), [the kernel's caches](kernel-caches.md), [the transport](transport.md), [mappings and whole writes](mappings.md), [no names in the kernel](no-names-in-the-kernel.md), [read leases](read-leases.md), [checking them](checking-read-leases.md), [a save beside a stream](beside-a-stream.md), [a cache on disk](disk-cache.md), [answering from the cache](cached-requests.md) |
| Security | [TLS and credentials](tls.md), [hostile clients](authorisation.md), [bounding one command](bounded-commands.md), [budgets for clients](budgets.md) |
| Supervisors | [rollback, clones and diffs](rollback.md), [a rollback and its writers](rollback-and-writers.md), [unfinished frames](unfinished-frames.md), [schedules and space](schedules-and-space.md), [the console](console.md), [quotas](quotas.md), [safe to review](safe-to-review.md) |
| Operations | [installing and watching](installing-and-watching.md) |
| Proof | [every bug found](bugs.md), [changes to the fault tests](test-changes.md), [the history checker](history-checker.md), [its campaigns](campaigns.md), [checking holds, schedules, frames and links](checking-supervisors-tools.md), [checking what an operator relies on](checking-an-operator.md), [checking the mount](checking-the-mount.md), [the simulation](simulation.md), [health and fsck](health-and-fsck.md), [the benchmark](benchmark.md), [the whole farm](the-whole-farm.md), [a job launch](job-launch.md), [what grew in the soak](what-grew.md), [noise, and background work](background-work.md), [how it gives way](giving-way.md), [the time that tests take](test-time.md) |
