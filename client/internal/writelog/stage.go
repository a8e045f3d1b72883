package writelog

import (
	"math"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/realm"
)

// headerGrace is how long a file's first object waits for a write back into its header.
const headerGrace = 5 * time.Millisecond

// Job stages a patch as it was at one moment. The patch keeps its bytes until it is
// committed, in case the job has to be done again. The exported fields never change, so
// the host may read them without its lock.
type Job struct {
	// Distance is the round trip of a long link, which the host may set. No smaller window would save that time.
	Distance time.Duration

	Inode Inode
	// Write lacks the base, the context and the earlier version, which the host fills in.
	Write stores.Write
	// Earlier is a job of the same patch. It is set if this one sends only what came since.
	Earlier *Job

	change *Change
	// floor is at most the number of any version that the job makes or builds on.
	floor   uint64
	bytes   int64 // Its share of backlog.unstaged.
	started time.Time
	cancel  func()
	dropped bool // No commit will name its version.

	footprint int64 // Its share of backlog.arriving.

	staged *stores.Staged // Set before done is closed, if it succeeded.
	done   chan struct{}
}

// Done is closed when the job has ended.
func (j *Job) Done() <-chan struct{} { return j.done }

// Result returns the version of a job that is done, or nil if it failed. It needs no lock.
func (j *Job) Result() *stores.Staged { return j.staged }

// floor returns a number that is at most that of any version which the change needs.
func (ch *Change) floor() uint64 {
	floor := uint64(math.MaxUint64)
	for _, j := range ch.jobs {
		floor = min(floor, j.floor)
	}
	return floor
}

// stageEarly stages an object that has just been filled. The first of a file waits
// for a moment, or until the stream has filled another: a write back into its
// header is likely, and patching a version still on its way takes a second sync.
func (l *Log) stageEarly(ch *Change, index uint64) {
	header := func() {
		if patch := ch.Patches[0]; patch != nil && patch.Ripe() && !ch.sealed && !l.ended {
			l.startJob(ch, 0)
		}
	}
	if index > 0 {
		header()
		l.startJob(ch, index)
	} else if !ch.headerWaits {
		ch.headerWaits = true
		l.host.After(headerGrace, func() {
			ch.headerWaits = false
			header()
		})
	}
}

// stageAhead uses the time in which a cut waits for the end of a run. It stages what the cut would,
// for the files that are not being written or are being closed, so that their saves take no longer.
func (l *Log) stageAhead() {
	if _, isRun := l.open.obstacle.call.(Run); !isRun {
		return
	}
	mayWriteOn := func(author Handle) bool {
		w := l.splitWrites[author]
		return w != nil && (w.busy || w.expectsMore || !w.wanted)
	}
	for _, ch := range l.open.changes {
		if slices.ContainsFunc(ch.Authors, mayWriteOn) {
			continue
		}
		for index, patch := range ch.Patches {
			if !patch.Sent && !ch.NeedsBase(index) {
				l.startJob(ch, index)
			}
		}
	}
}

// stageRest stages what is left of a sealed change. A patch that builds on an
// object which an earlier change alters takes that one's bytes along, or else waits
// until it is committed. So a base is always in the shard's map, whatever is staged
// again or moved.
func (l *Log) stageRest(ch *Change) {
	var earlier []*oplog.Delta
	for _, e := range ch.earlier() {
		earlier = append(earlier, e.Delta)
	}
	cost := ch.Cost
	ch.deferred = false
	for index, patch := range ch.Patches {
		touches := func(d *oplog.Delta) bool { return d.Touches(index) }
		switch {
		case patch.Sent && len(patch.Since) == 0:
		case ch.NeedsBase(index) && slices.ContainsFunc(earlier, touches) && !ch.Underlay(index, earlier):
			ch.deferred = true
		default:
			l.startJob(ch, index)
		}
	}
	l.backlog.dirty += ch.Cost - cost
}

func (l *Log) startJob(ch *Change, index uint64) {
	patch := ch.Patches[index]
	j := &Job{
		Inode: ch.Inode, Write: stores.Write{Shard: ch.span.Shard, Index: index, Extents: slices.Clone(patch.All)},
		change: ch, floor: l.host.LastVersion() + 1, bytes: int64(patch.All.Bytes()), started: time.Now(), done: make(chan struct{}),
	}
	j.Write.Awaited = len(ch.Patches) == 1 && (ch.sealed || l.open.cutWanted)
	if ch.NeedsBase(index) {
		j.Write.Keep = ch.KeptOf(index)
	}
	earlier, since := ch.jobs[index], int64(patch.Since.Bytes())
	if earlier != nil && since < j.bytes/2 {
		j.Earlier, j.floor, j.Write.Since, j.bytes = earlier, earlier.floor, patch.Since, since
	} else {
		l.dropJob(ch, index)
	}
	patch.Sent, patch.Since = true, nil
	ch.jobs[index] = j
	ch.running++
	l.backlog.unstaged += j.bytes
	j.footprint = ch.footprint(index)
	l.backlog.arriving += j.footprint
	j.cancel = l.host.Stage(j)
}

// Staged takes the end of a job. The version may be nil only if the job was cancelled.
// After any other failure, the host must end the log first.
func (l *Log) Staged(j *Job, staged *stores.Staged) {
	j.staged = staged
	close(j.done)
	l.backlog.window.distance = j.Distance
	l.backlog.window.staged(j.bytes, l.backlog.unstaged, time.Since(j.started))
	l.backlog.unstaged -= j.bytes
	l.arrived(j)
	l.host.Progressed()
	if staged == nil || staged.Abandoned || j.dropped || j.Earlier != nil {
		l.noteAbandoned(j.Write.Shard)
	}
	j.change.running--
	if j.change.running == 0 && j.change.sealed {
		l.Dispatch()
	}
}

// dropJob abandons whatever has been staged for a patch.
func (l *Log) dropJob(ch *Change, index uint64) {
	for j := ch.jobs[index]; j != nil; j = j.Earlier {
		j.dropped = true
		j.cancel()
		l.noteAbandoned(ch.span.Shard)
	}
	delete(ch.jobs, index)
}

func (l *Log) noteAbandoned(shard realm.Shard) {
	l.abandoned[shard] = l.host.LastVersion()
	l.tendSoon()
}
