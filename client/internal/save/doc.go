// Package save is a client's write path. It takes every change, to bytes, names, attributes or locks, from the call
// that makes it to the commit that confirms it. It owns the session with its log, the open handles, their write leases
// and advisory locks, and the record of what has been lost. Nothing here survives a crash: a change is safe once a
// Sync, a Flush, a Close or an operation has confirmed it. docs/architecture.md follows one save through the files.
//
// # Parts and their interfaces
//
// Each part talks only to its neighbours in this list. The first and the last three are in other packages.
//
//	Mount      calls client.Client and client.File, which check their arguments and call
//	           Committer (open.go, operations.go, tickets.go), File (file.go, write.go, punch.go, locks.go) and PendingWrite.
//	           Who is calling comes as a Caller. A context only says when to give up.
//	Admission  (admit.go) holds a change back until it has a session, the write lease (lease.go), quota (quota.go) and room
//	           at the stores (space.go), all at one moment. A new reason to wait or to refuse is a new condition there.
//	Log        (package writelog) orders what was admitted, and decides what is staged and committed, and when.
//	           It does no I/O, and asks for that through writelog.Host (log.go).
//	Staging    (stage.go) gives each writelog.Job to stores.Pool.Stage, and the result to Log.Staged.
//	           commit.go likewise sends each writelog.Commit, and gives the answer to Log.Answered.
//	Transport  (packages conn, stores and wire) repeats a call until it has a final answer. It may repeat any call.
//	Store      gets wire.Write and wire.Reserve, and answers once a version or a reservation is on its disk.
//	Shard      gets wire.Acquire, wire.Commit and wire.Finished, and questions about quotas. Its recalls, contexts
//	           and requests to flush come back as answers to wire.Attend (poll.go).
//	Raft       lies behind the shard, which answers a commit only once that has been applied. A client sees nothing else of it.
//
// Beside those, session.go and heartbeat.go keep the session, and fenced.go, stuck.go and tasks.go deal with its loss.
// unfinished.go tells the shards which files are still open, editing.go and stamps.go what a change means and who made it.
// mapped.go, lent_pages.go and crossed_writes.go are for mappings, and handover.go is for a remount.
//
// # Words
//
//	handle     a File: one open of a regular file
//	operation  a change to names, attributes or locks, whose caller waits for the outcome
//	stretch    the writes since the last cut. A cut seals them, so that they can be committed.
//	barrier    an entry of the log that only waits for all before it
//	piece      one request of the kernel's. A long write() has several.
//	run        a writelog.Run: one thread's write() calls in a row, among which the mount has not yet found where one ends
//	mark       a shard's note that a file is still open for writing, though its lease has been released
//	fill       a read into pages that a program could write through a mapping. To reclaim them is to have them written back and dropped.
//	stuck      refusing all changes, because no program has been told of a loss yet
//
// # Invariants
//
//  1. There is one log, in the order of issue. Only prefixes of it are committed, each exactly once (R12, P2).
//  2. A change to a file's bytes enters the log only when nothing can refuse it any more, since nothing may overtake it there.
//     So every wait and every refusal comes first, and the lock is not given up between the last check and the log.
//  3. A file has uncommitted changes only while this session has its write lease, and the release follows them in the log (R13).
//  4. While it has any, its record stays at the generation on which the first of them builds. Both move on in one step.
//  5. A commit names only versions that two stores have on disk (R10).
//  6. No commit divides a write() that is known to continue (writelog/split.go has the limits), and no truncation does (between_writes.go).
//  7. If an accepted write is lost, so is all that follows it. The session ends, its writers fail for good,
//     and no change is admitted until a program has been told (R14).
//  8. A Session that has ended stays so. Whoever has given up the lock must check that its session has not ended meanwhile.
//
// # Locks
//
// The order is: the mount's locks that it holds during a request, then Committer.mu, and then the leaves. Those are the locks of
// stores.Pool, the router, conn, the reader, each CopyVersion and each writelog.Run. Whoever holds a leaf never takes Committer.mu.
//
// Committer.mu guards the Committer, every Session with its log, every Inode and every File. It is never held during a wait for the
// network, a timer or a channel. The client borrows it for the tree, since a lock of the tree's own could not keep invariant 4, nor
// open a file that was found under a read lease before a recall of that lease is acknowledged.
//
// A method whose name ends in Locked expects the lock. So do those of Inode, admission and logHost, and the unexported helpers that
// never wait. The others take it themselves. A method that expects the lock and has a context may wait, and gives
// the lock up meanwhile. So its caller must look again at all that it knew before.
//
// # Calls out of the package
//
// The package imports neither the client nor the mount. It calls only these functions of theirs.
//
// Without the lock: those of OnReclaim and OnFlush, which make the kernel write its pages back when a shard asks for them;
// Config.OnSession; and the arguments of WithTicket and DisownWriteBacks.
//
// With the lock, so that they must neither wait nor call the client: the tests of a name that KnowFrames and Abandon take; the
// function of OnRolledBack; that of Make; and the methods of a writelog.Call, by which the log learns whether a write() has ended.
// A mount may read procfs in those, for at most 20 ms, if a commit waits beside an overwrite (journal/save-package.md has the reason).
// The tree calls its tree.Host with the lock too, and that gives the lock up while it waits.
package save
