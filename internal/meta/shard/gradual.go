package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A rollback of many names takes long to switch, and readers should not wait for all of that. Its tree is frozen, so the
// state before the switch stays true until the rollback takes effect. The leader keeps that state, and answers from it:
//
//  1. It freezes its state at the event that begins the switch. No edit or move comes before every shard has got that far.
//  2. Reads in the tree go to that prior state. Changes get EBUSY before anything is looked at, and no orphan is reaped.
//  3. After the last edit, an event closes the switch, and reads wait. Once every shard has applied that, the next one ends it.
//
// So no shard shows the state after while another shows the one before. Nothing of this survives the leadership.
// A leader without a prior state has readers wait, as in any other switch.

// maxPriorAge bounds how long a switch that is stuck keeps Pebble from dropping what has been replaced.
const maxPriorAge = 10 * time.Minute

// priors are the prior states, by restore.
type priors struct {
	mu  sync.RWMutex // Is taken inside a View.
	all map[uint64]*prior
}

type prior struct {
	records.Reader
	state  *kv.State
	placed realm.Position // Of the target.
	taken  time.Time
}

// showsPrior reports whether a prior state may be shown for a restore, which may be nil.
func (m *Machine) showsPrior(job *pb.Restore) bool {
	return wire.IsGradual(job) && !job.Closing && slices.Contains(job.Shards, uint32(m.id)) && !m.totals.Lost && !m.totals.Mending
}

// reviewPriors needs a View in which the leader's own command has brought the events, and must come before it admits to their position.
func (l *leader) reviewPriors(state pebble.Reader, events []*pb.Event) {
	m := l.machine
	l.priors.drop(func(restore uint64, p *prior) bool {
		return !m.showsPrior(m.restores[restore]) || p.Era != m.totals.Era || time.Since(p.taken) > maxPriorAge
	})
	for _, event := range events {
		if job := event.GetRestoring().GetRestore(); m.showsPrior(job) && event.Position <= m.totals.Position {
			l.priors.add(job, m.records.Read(state))
		}
	}
}

func (ps *priors) add(job *pb.Restore, r records.Reader) {
	p := &prior{placed: r.PlacedAt(realm.Ino(job.Occupant)), taken: time.Now()}
	p.Reader, p.state = r.FreezeTree(realm.Ino(job.Occupant))
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all == nil {
		ps.all = map[uint64]*prior{}
	}
	ps.all[job.Number] = p
}

func (ps *priors) drop(isOver func(restore uint64, _ *prior) bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for restore, p := range ps.all {
		if isOver(restore, p) {
			_ = p.state.Close() // It has only been read.
			delete(ps.all, restore)
		}
	}
}

// settled runs a read of an inode on records that do not show half of a restore, or has the caller try again. It needs a View.
func (l *leader) settled(live records.Reader, ino uint64, at realm.Position, use func(records.Reader) error) error {
	if m := l.machine; at == realm.Live && len(m.restores) > 0 {
		l.priors.mu.RLock()
		defer l.priors.mu.RUnlock()
		for restore, p := range l.priors.all {
			// The target itself may move, or a directory above it. The prior state then has the wrong way to it.
			job := m.restores[restore]
			if m.showsPrior(job) && p.Era == m.totals.Era && l.checkReign() == nil && live.PlacedAt(realm.Ino(job.Occupant)) == p.placed &&
				within(p.Reader, job, realm.Ino(ino), p.Inode(realm.Ino(ino), at).GetParents()) && !realm.Ino(ino).IsCopyOf(restore) {
				return use(p.Reader)
			}
		}
	}
	if err := l.machine.checkSettled(live, ino, at); err != nil {
		return err
	}
	return use(live)
}

// comesWithEntry reports whether an answer about a directory, which is settled, may bring the inode of one of its entries. A name outside
// a restore's tree can lead into it: to its top, or to a file with several names. The caller then asks about that inode by itself.
// It needs a View, unless the read is in a snapshot.
func (m *Machine) comesWithEntry(r records.Reader, ino realm.Ino, at realm.Position) bool {
	return ino.Shard() == m.id && (at != realm.Live || r.IsFrozenTree() || m.checkSettled(r, uint64(ino), at) == nil)
}

// isTakenAway reports whether a gradual switch has taken the last name of an inode, which may be nil. Readers may still find it.
func isTakenAway(job *pb.Restore, inode *pb.Inode) bool {
	return wire.IsGradual(job) && inode.GetVoided() == uint64(realm.Forever) && inode.Ctime == job.Time
}

// meetsGradualSwitch reports whether a step would be planned on records that readers do not see yet. Its refusal would tell of them.
func (u *update) meetsGradualSwitch(step *pb.Step) bool {
	for _, job := range u.restores {
		isSwitched := func(ino realm.Ino) bool {
			inode := u.Peek(ino, realm.Live)
			return within(u.Reader, job, ino, inode.GetParents()) || isTakenAway(job, inode)
		}
		inTree := func(place *pb.Place) bool { return place != nil && isSwitched(realm.Ino(place.Dir)) }
		if wire.IsGradual(job) && (slices.ContainsFunc(wire.PlacesOf(step), inTree) || wire.InodeOf(step) != 0 && isSwitched(wire.InodeOf(step))) {
			return true
		}
	}
	return false
}

// sparesOrphans is asked at each tick. An orphan's grace runs from when readers can no longer find it.
func (l *leader) sparesOrphans() bool {
	l.sparing = max(l.sparing-1, 0)
	l.group.View(func(pebble.Reader) {
		for _, job := range l.machine.restores {
			if wire.IsGradual(job) && slices.Contains(job.Shards, uint32(l.machine.id)) {
				l.sparing = 1 + ticksIn(orphanGrace)
			}
		}
	})
	return l.sparing > 0
}
