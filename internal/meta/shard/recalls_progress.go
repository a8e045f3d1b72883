package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// askStoresEvery is the pause between the questions about holders, and the age of a recall at the first. Most end in milliseconds.
const askStoresEvery = 2 * time.Second

// holderProgress is what the stores have said of a session that owes a lease.
type holderProgress struct {
	// counted has the versions that have already counted as progress.
	counted map[groupMember]uint64
	// wrote means that it has got a write in, and that its recalls have yet to be credited with that.
	wrote bool
	// delayed means that some store is slow with a write that it has from the session.
	delayed bool
}

type groupMember struct{ group, store uint32 }

// followHolders asks the stores about the holders of old recalls, until the leadership ends.
func (l *leader) followHolders() {
	for wire.Sleep(l.ctx, askStoresEvery) == nil {
		holders := l.guests.lateHolders()
		if len(holders) == 0 {
			continue
		}
		var cluster *placement.Map
		l.group.View(func(pebble.Reader) { cluster = l.machine.cluster })
		l.guests.noteProgress(cluster, holders, l.askProgress(cluster, holders))
	}
}

// askProgress returns the replies by store. One that is silent, or of a release without this call, has seen nothing.
func (l *leader) askProgress(cluster *placement.Map, holders []uint64) map[uint32]*pb.ProgressReply {
	ctx, cancel := context.WithTimeout(l.ctx, wire.LongPoll)
	defer cancel()
	stores := slices.DeleteFunc(cluster.Present(), (*pb.Store).GetDown)
	replies := make([]*pb.ProgressReply, len(stores))
	var calls sync.WaitGroup
	for i, store := range stores {
		calls.Go(func() {
			replies[i], _ = wire.Progress.Call(ctx, l.router.Node, store.Address, &pb.ProgressRequest{Sessions: holders})
		})
	}
	calls.Wait()
	byStore := map[uint32]*pb.ProgressReply{}
	for i, store := range stores {
		byStore[store.Id] = replies[i]
	}
	return byStore
}

// lateHolders returns the sessions to ask the stores about, and forgets the progress of all others.
func (g *guests) lateHolders() (holders []uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	kept := map[realm.Session]*holderProgress{}
	for _, recall := range g.recalls {
		if recall.age < ticksIn(askStoresEvery) || kept[recall.holder] != nil {
			continue
		}
		kept[recall.holder] = g.progress[recall.holder]
		if kept[recall.holder] == nil {
			kept[recall.holder] = &holderProgress{counted: map[groupMember]uint64{}}
		}
		holders = append(holders, uint64(recall.holder))
	}
	g.progress = kept
	slices.Sort(holders)
	return holders
}

// noteProgress takes the stores' replies about the sessions that lateHolders has last returned.
func (g *guests) noteProgress(cluster *placement.Map, holders []uint64, replies map[uint32]*pb.ProgressReply) {
	latest, delayed := map[uint64]map[groupMember]uint64{}, map[uint64]bool{}
	for store, reply := range replies {
		for _, version := range reply.GetLatest() {
			if latest[version.Session] == nil {
				latest[version.Session] = map[groupMember]uint64{}
			}
			latest[version.Session][groupMember{version.Group, store}] = version.Number
		}
		for _, session := range reply.GetDelayed() {
			delayed[session] = true
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, holder := range holders {
		progress := g.progress[realm.Session(holder)]
		progress.delayed = delayed[holder]
		progress.count(cluster, latest[holder])
	}
}

// count looks for a group in which enough members for a commit have stored something new.
// A client that reaches only one member sends it write after write, and gets none in.
func (p *holderProgress) count(cluster *placement.Map, latest map[groupMember]uint64) {
	for at := range latest {
		group := cluster.Group(at.group)
		hasNews := func(store uint32) bool {
			number := latest[groupMember{at.group, store}]
			return number != 0 && number != p.counted[groupMember{at.group, store}]
		}
		if !cluster.Quorate(group, hasNews) {
			continue
		}
		p.wrote = true
		for _, store := range group.Members {
			if hasNews(store) {
				p.counted[groupMember{at.group, store}] = latest[groupMember{at.group, store}]
			}
		}
	}
}
