package writelog

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Commit is a batch of entries on its way to one shard. The exported fields do not
// change after Host.Send, which may add to the steps.
type Commit struct {
	Shard  realm.Shard
	Number uint64
	// Local says that the shard must not involve others. If the first step needs them, the
	// shard gives no outcome, and the step is offered again.
	Local   bool
	Lane    uint32     // Is 0 for a local commit. Any other has its lane to itself.
	Entries []*Entry   // In the order of the log. Never empty.
	Steps   []*pb.Step // One for each entry.

	sent   time.Time
	unheld *Entry // The one that the shard refused for want of holders, if any.
}

// Commits returns the number of the latest commit.
func (l *Log) Commits() uint64 { return l.commits }

// OldestWrites returns the shard of the first entry that nothing may overtake, and whether the stores have all of that entry.
func (l *Log) OldestWrites() (_ realm.Shard, isStaged bool) {
	at := slices.IndexFunc(l.queue, (*Entry).ordered)
	if at < 0 {
		return 0, false
	}
	return l.queue[at].shard, l.queue[at].Traits().Ready
}

// TakeNumber returns a number that lies between those of the earlier commits and the later ones.
func (l *Log) TakeNumber() uint64 {
	l.commits++
	return l.commits
}

// Dispatch starts the commits that can start.
func (l *Log) Dispatch() {
	l.joinWrites()
	for !l.ended {
		batch := oplog.Pick(l.queue)
		if len(batch) == 0 {
			return
		}
		first, lane := batch[0], uint32(0)
		if first.crosses {
			lane = l.freeLane()
		}
		for _, e := range batch {
			e.offered, e.lane = true, lane
		}
		l.commits++
		l.host.Send(&Commit{Shard: first.shard, Number: l.commits, Local: !first.crosses, Lane: lane, Entries: batch, Steps: l.encode(batch), sent: time.Now()})
	}
}

// freeLane is for a commit that is not local. It returns the lowest, since
// the servers keep a record for each lane that a session has used.
func (l *Log) freeLane() uint32 {
	lane := uint32(1)
	for slices.ContainsFunc(l.queue, func(e *Entry) bool { return e.offered && e.lane == lane }) {
		lane++
	}
	return lane
}

// encode turns entries into steps. Each step of changes says which version numbers are settled
// once it is applied. A commit may end after any step, so the later steps' versions are not.
func (l *Log) encode(batch []*Entry) []*pb.Step {
	steps := make([]*pb.Step, len(batch))
	settled, now := l.floor(batch), time.Now().UnixNano()
	for i, e := range slices.Backward(batch) {
		if e.Operation != nil {
			steps[i] = e.Operation.Step()
			continue
		}
		changes := &pb.Changes{Settled: settled}
		for _, ch := range e.Changes {
			changes.Files = append(changes.Files, ch.encode())
			settled = min(settled, ch.floor())
		}
		for _, inode := range e.Releases {
			changes.Releases = append(changes.Releases, uint64(inode.Ino()))
		}
		if e.settles {
			changes.SettleOn = []uint32{uint32(e.shard)}
		}
		steps[i] = &pb.Step{Time: now, Op: &pb.Step_Changes{Changes: changes}}
	}
	return steps
}

// floor returns a number below which no version is needed by the log, apart from
// a batch. Commits in flight count, since they may have to be offered again.
func (l *Log) floor(batch []*Entry) uint64 {
	floor := l.host.LastVersion() + 1
	for _, ch := range l.open.changes {
		floor = min(floor, ch.floor())
	}
	for _, e := range l.queue {
		if len(batch) > 0 && e == batch[0] {
			batch = batch[1:]
			continue
		}
		for _, ch := range e.Changes {
			floor = min(floor, ch.floor())
		}
	}
	return floor
}

// Apply brings the host's inodes up to date with the outcome of an operation, or with
// changes that were committed. It may call the log. What it returns is the entry's result.
type Apply func(e *Entry, step *pb.Step, outcome *pb.Outcome) error

// Answered takes a shard's outcomes, which may be for only the first steps of a commit.
// An error means that writes are lost, and the host must end the log. Otherwise the host
// calls Restage if the commit has Refusals, and then Dispatch.
func (l *Log) Answered(commit *Commit, outcomes []*pb.Outcome, apply Apply) (err error) {
	switch count := len(outcomes); {
	case l.ended:
		return nil
	case count == 0 && !commit.Local || count > len(commit.Entries):
		return fmt.Errorf("shard %d gave %d outcomes for %d steps", commit.Shard, count, len(commit.Entries))
	case count == 0:
		commit.Entries[0].crosses = true
	}
	l.noteCommitTime(time.Since(commit.sent))
	for i, outcome := range outcomes {
		switch e, step, errno := commit.Entries[i], commit.Steps[i], syscall.Errno(outcome.Errno); {
		case e.Operation != nil:
			e.complete(apply(e, step, outcome))
		case errno == 0:
			l.committed(e, step.GetChanges())
			e.complete(apply(e, step, outcome))
		case errno == syscall.EAGAIN:
			e.refusals++
			commit.unheld = e
		default:
			err = fmt.Errorf("shard %d refused writes: %w", commit.Shard, errno)
		}
	}
	l.queue = slices.DeleteFunc(l.queue, (*Entry).Over)
	if err == nil {
		l.passBarriers()
		l.host.Progressed()
	}
	// Until Restage the rest stay offered, which keeps them from being sent again.
	if err != nil || commit.unheld == nil {
		commit.withdraw()
	}
	return err
}

func (c *Commit) withdraw() {
	for _, e := range c.Entries {
		e.offered = false
	}
}

// committed takes an entry's changes out of their files.
func (l *Log) committed(e *Entry, step *pb.Changes) {
	told := func(shard realm.Shard) {
		if l.abandoned[shard] < step.Settled {
			delete(l.abandoned, shard)
		}
	}
	for i, ch := range e.Changes {
		changes := ch.Inode.Uncommitted()
		*changes = slices.Delete(*changes, 0, 1)
		l.backlog.dirty -= ch.Cost
		for _, later := range *changes {
			if later.deferred {
				l.stageRest(later)
			}
		}
		for _, staged := range step.Files[i].Objects {
			// Once released, such a version would look as if it could still be committed.
			if staged.Object.Version.Number >= step.Settled {
				l.noteAbandoned(ch.span.Shard)
			}
		}
		told(ch.span.Shard)
	}
	for _, inode := range e.Releases {
		told(inode.Ino().Shard())
	}
	if e.settles {
		told(e.shard)
	}
}

// Refusals is 0 unless the shard has just refused a step because some holders of its versions
// have restarted or left their group. It then says how often that has happened to the step.
func (c *Commit) Refusals() int {
	if c.unheld == nil {
		return 0
	}
	return c.unheld.refusals
}

// Restage stages the refused step's versions again, except those that are still durable.
// It returns how many they were.
func (l *Log) Restage(commit *Commit, durable func(*pb.Staged) bool) (objects int) {
	if l.ended {
		return 0
	}
	for _, ch := range commit.unheld.Changes {
		for index, j := range ch.jobs {
			if !durable(j.staged.Record()) {
				objects++
				l.dropJob(ch, index)
				*ch.Patches[index] = oplog.Patch{All: ch.Patches[index].All}
			}
		}
		l.stageRest(ch)
	}
	commit.withdraw()
	return objects
}
