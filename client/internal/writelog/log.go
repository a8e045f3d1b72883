// Package writelog is one session's log of changes, in the order of issue. It decides when
// bytes are staged at the stores and what each commit holds, so that whatever is committed
// is a prefix of what was issued (R12, P2).
//
// A write passes through the log like this:
//
//  1. It joins its file's Change in the open stretch, where writes coalesce. Each object
//     that is full is staged at once, by a Job.
//  2. A cut seals the open stretch, stages what is left of it, and moves it to the queue as
//     entries. Every operation and barrier causes a cut, and follows it in the queue.
//  3. An Entry whose jobs have all ended goes to its shard in a Commit, once oplog.Pick allows it.
//  4. The shard's answer takes the entry out of the queue.
//
// The log does no I/O, never waits and has no lock. Its Host does the I/O, and serialises
// all calls with a lock of its own. Nothing in the log survives a crash.
package writelog

import (
	"iter"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// A stretch that nobody waits for is cut at commitAfter, once writing has
	// paused for a tendEvery. A frame that is still being streamed gets until
	// commitLatest, since a cut costs a commit and splits an object.
	commitAfter  = time.Second
	commitLatest = 3 * time.Second
	tendEvery    = 250 * time.Millisecond

	// maxStretchCost keeps a step within wire.MaxCommitBytes.
	maxStretchCost = 16 << 20
	// maxStepFiles keeps it from being refused. maxStepInodes is a weight, and only keeps it brief.
	maxStepFiles  = wire.SureStepFiles
	maxStepInodes = 4 << 20
	// recordBytes bounds the encoding of a file or an object in a step.
	recordBytes = 192
)

// Host is what a log needs of its client. The log calls it with the host's lock held,
// so none of its methods may wait.
type Host interface {
	// Stage starts a job. The host calls Log.Staged when the job ends, even after cancel.
	Stage(job *Job) (cancel func())
	// Send starts a commit. The host repeats it unchanged until the shard gives a final
	// answer, and then calls Log.Answered.
	Send(commit *Commit)
	// LastVersion returns the highest version number that any job has been given so far.
	LastVersion() uint64
	// After calls do after a delay, with the host's lock held.
	After(delay time.Duration, do func()) *time.Timer
	// Memory returns an empty slice with room for so many bytes of a large file, or nil if it has none ready.
	Memory(size int) []byte
	// Progressed says that a write which found no room may find some now.
	Progressed()
	// SplitWriteEnded says that the file's lease may be released again. It may call the log.
	SplitWriteEnded(inode Inode)
}

// Log is the log of one session.
type Log struct {
	host Host
	// ended is set for good. The log is then empty, and starts no job and no commit.
	ended bool

	// open is the end of the log. Everything in it was issued after everything in queue.
	open stretch
	// queue is the rest of the log, oldest first. An entry stays in it while its commit is in flight.
	queue []*Entry
	// splitWrites has the write() calls that may continue. Their pieces are all in the open stretch.
	splitWrites map[Handle]*splitWrite
	// cutCalls has those that go on, though some of their pieces are not held back (cut_call.go).
	cutCalls map[Inode]*cutCall
	// turn is nil unless a file has it (turn.go).
	turn *turn
	line []Inode // The files that wait for it, in order. Each has a caller.
	// wroteBack is when the latest write-back of a mapping was logged.
	wroteBack time.Time

	// commits is the number of the latest commit.
	commits uint64
	// commitTime is about how long the latest have taken.
	commitTime time.Duration
	// abandoned gives, by shard, a bound on the numbers of versions that were staged and will
	// never be committed. A shard keeps its key until it has been told of a floor above the bound.
	abandoned map[realm.Shard]uint64
	backlog   backlog
	// tender is set while a call of tend is due. One is due whenever the open stretch has
	// changes, or abandoned has keys.
	tender *time.Timer
}

// New returns an empty log that takes about maxDirty bytes of uncommitted writes.
func New(host Host, maxDirty int64) *Log {
	return &Log{
		host: host, splitWrites: map[Handle]*splitWrite{}, cutCalls: map[Inode]*cutCall{}, abandoned: map[realm.Shard]uint64{},
		backlog: backlog{maxDirty: maxDirty, window: window{bytes: initialWindow}},
	}
}

// stretch is the part of the log since the last cut.
type stretch struct {
	// changes has one for each file, in the order of their first writes. None is sealed.
	changes []*Change
	// releases has the files whose write leases are given up after these changes.
	releases []Inode
	// followers enter the queue behind the changes and releases.
	followers []*Entry
	// cutWanted says that a split write has put off a cut. The other two lists are empty without it, but for followers during a turn.
	cutWanted bool
	obstacle  *splitWrite // One that has, and whose timer tries again.

	writes        uint64    // How many it has taken, which numbers them.
	cost          int64     // Its share of backlog.dirty.
	weight        int       // Of the inodes of its changes.
	began, latest time.Time // Of its first write and its last.
}

// long reports whether the stretch has all that should go into one step.
func (s *stretch) long() bool {
	return s.cost >= maxStretchCost || len(s.changes) >= maxStepFiles || s.weight >= maxStepInodes
}

// Append puts operations or barriers at the end of the log, and cuts it.
func (l *Log) Append(entries ...*Entry) {
	l.open.followers = append(l.open.followers, entries...)
	l.backlog.noteWaiter()
	if l.turnPutsOffCut() {
		return
	}
	if l.Cut(); l.open.obstacle != nil {
		l.stageAhead()
	}
}

// Release gives up a file's write lease after all that is in the log, and cuts it.
func (l *Log) Release(inode Inode) {
	l.open.releases = append(l.open.releases, inode)
	l.Cut()
	l.EndTurn(inode)
}

// QueueBarrier returns a barrier for the writes that have been cut off already. It leaves the
// open stretch as it is, so a caller who is inside a split write may wait for it.
func (l *Log) QueueBarrier() *Entry {
	barrier := NewBarrier()
	l.queue = append(l.queue, barrier)
	l.passBarriers()
	return barrier
}

// CutIfLong must follow each write and truncation. It keeps steps within their limits, and
// ensures that a full backlog has something on its way out.
func (l *Log) CutIfLong() {
	if l.isCutDue() {
		l.Cut()
	}
}

func (l *Log) isCutDue() bool { return l.open.long() || l.open.cost >= l.backlog.maxDirty/2 }

// Cut moves the open stretch to the queue, as soon as that would divide no split write.
func (l *Log) Cut() {
	l.open.cutWanted = true
	if l.ended {
		return
	}
	ended, obstacle := l.settleSplitWrites()
	if l.open.obstacle = obstacle; obstacle == nil {
		l.cut()
	} else {
		for _, w := range l.splitWrites {
			w.hurry()
		}
	}
	for _, inode := range ended {
		l.host.SplitWriteEnded(inode)
	}
}

func (l *Log) cut() {
	open := l.open
	l.open = stretch{}
	for handle, w := range l.splitWrites {
		l.carry(w, handle, &open)
	}
	spans := make([]oplog.Span, len(open.changes))
	for i, ch := range open.changes {
		ch.sealed, spans[i] = true, ch.span
		l.stageRest(ch)
	}
	first := len(l.queue)
	for _, count := range oplog.Split(spans) {
		l.queue, open.changes = append(l.queue, newChangesEntry(open.changes[:count])), open.changes[count:]
	}
	for _, inode := range open.releases {
		l.addRelease(first, inode)
	}
	l.queue = append(l.queue, open.followers...)
	l.passBarriers()
	l.Dispatch()
	l.host.Progressed()
}

// addRelease puts a release in the last step, from an index on, that involves its
// shard anyway. That step cannot come before the file's own change. If it is full, the
// release gets a step of its own.
func (l *Log) addRelease(first int, inode Inode) {
	shard, weight := inode.Ino().Shard(), wire.InodeWeight(inode.Record())
	for _, e := range slices.Backward(l.queue[first:]) {
		if e.shard == shard || slices.ContainsFunc(e.Changes, func(ch *Change) bool { return ch.span.Shard == shard }) {
			if len(e.Changes)+len(e.Releases) >= maxStepFiles || e.releasesWeight >= maxStepInodes {
				break
			}
			e.Releases, e.releasesWeight = append(e.Releases, inode), e.releasesWeight+weight
			return
		}
	}
	l.queue = append(l.queue, &Entry{shard: shard, Releases: []Inode{inode}, releasesWeight: weight, bytes: recordBytes})
}

// passBarriers completes the barriers that have nothing ahead of them to wait for.
func (l *Log) passBarriers() {
	blocked := false
	l.queue = slices.DeleteFunc(l.queue, func(e *Entry) bool {
		blocked = blocked || e.ordered()
		if blocked || !e.isBarrier() {
			return false
		}
		e.complete(nil)
		return true
	})
}

// Changes yields all uncommitted changes, oldest first.
func (l *Log) Changes() iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		for _, e := range l.queue {
			for _, ch := range e.Changes {
				if !yield(ch) {
					return
				}
			}
		}
		slices.Values(l.open.changes)(yield)
	}
}

// End drops all that is in the log (R14). Entries whose commit is in flight may take effect
// or not, and complete with the error unknown. The others complete with the error unsent.
// The host must cancel the jobs and commits that are running.
func (l *Log) End(unknown, unsent error) {
	l.ended = true
	l.forgetTurn()
	if l.tender != nil {
		l.tender.Stop()
	}
	clear(l.cutCalls)
	l.EndSplitWrites()
	for ch := range l.Changes() {
		*ch.Inode.Uncommitted() = nil
	}
	for _, e := range append(l.queue, l.open.followers...) {
		if e.offered {
			e.complete(unknown)
		} else {
			e.complete(unsent)
		}
	}
	l.queue, l.open, l.backlog.dirty = nil, stretch{}, 0
}

// tendSoon sees to it that tend runs.
func (l *Log) tendSoon() {
	if l.tender == nil && !l.ended {
		l.tender = l.host.After(tendEvery, l.tend)
	}
}

// tend commits what nobody waits for: aging writes, and word of abandoned versions.
func (l *Log) tend() {
	l.tender = nil
	if l.ended {
		return
	}
	age, paused := time.Since(l.open.began), time.Since(l.open.latest) >= tendEvery
	if len(l.open.changes) > 0 && (age >= commitLatest || age >= commitAfter && paused) {
		l.Cut()
	}
	// A busy log tells the shards in passing.
	if len(l.abandoned) > 0 && !slices.ContainsFunc(l.queue, func(e *Entry) bool { return e.settles }) {
		floor := l.floor(nil)
		for shard, bound := range l.abandoned {
			if bound < floor {
				l.queue = append(l.queue, &Entry{shard: shard, settles: true, bytes: recordBytes})
			}
		}
		l.Dispatch()
	}
	if len(l.open.changes)+len(l.abandoned) > 0 {
		l.tendSoon()
	}
}
