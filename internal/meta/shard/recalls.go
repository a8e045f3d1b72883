package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A write lease comes back only behind the holder's whole log, and a fence loses that log. So a recall fences only
// a holder that gets nothing in, although the servers work (R14). The stores say what it gets in: see recalls_progress.go.
// However long that lasts, the holder loses nothing, and it is those who wait for the file that give up.

const (
	// recallLimit has a second's slack for a client that wakes just in time.
	recallLimit = wire.FenceAfter + time.Second
	// sendingLimit is how long a holder's word counts that a write is on its way, while none arrives. A holder that has
	// nothing but its word is fenced before anybody has to give up.
	sendingLimit = wire.RecallPatience - 2*recallLimit
	// awaitedFor is how long its word counts that it waits for another lease.
	awaitedFor = time.Second
	// listedAfter is the age from which the shard's status lists a recall, and maxListedRecalls how many it lists.
	listedAfter      = time.Minute
	maxListedRecalls = 64
)

// recall is the demand for one write lease. Its counts are in ticks.
type recall struct {
	holder realm.Session
	// age leaves out the time of outages, which only delay.
	age int
	// blamed is the time for which the holder has had no excuse. Its other writes do not end that.
	blamed int
	// idle is the part of blamed since the holder last got a write in. It decides the fence.
	idle int
	// sending is the time since then that was not blamed, because the holder said that a write was on its way.
	sending int
	// awaits has the holder's pb.RecallRequest.Awaits, each with the time when it was last given.
	awaits map[uint64]time.Time
}

// serverTrouble is what the servers know against themselves at one tick.
type serverTrouble struct {
	outage     bool // No client can be sure to finish its writes.
	storeAway  bool // A store that is down may be the only one with the base of a write, and is expected back.
	storeDown  bool // Some group or column lacks a member.
	slowCommit bool // Some Raft group takes over a second for an entry.
}

// recall asks for a lease back. With holder 0 it notes that there is no need.
func (g *guests) recall(ino realm.Ino, holder realm.Session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.recallLocked(ino, holder)
}

func (g *guests) recallLocked(ino realm.Ino, holder realm.Session) {
	if earlier := g.recalls[ino]; holder == 0 {
		delete(g.recalls, ino)
	} else if earlier == nil || earlier.holder != holder {
		g.recalls[ino] = &recall{holder: holder}
		g.guest(holder).tell()
	}
}

// isHopeless reports whether a holder has kept a file from others for so long that they are to give up.
func (g *guests) isHopeless(ino realm.Ino, holder realm.Session) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	recall := g.recalls[ino]
	return recall != nil && recall.holder == holder && recall.age > ticksIn(wire.RecallPatience)
}

// longRecalls returns the oldest recalls for the shard's status.
func (g *guests) longRecalls() (list []*pb.ShardStatus_Recall) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for ino, recall := range g.recalls {
		if age := time.Duration(recall.age) * tick; age >= listedAfter {
			list = append(list, &pb.ShardStatus_Recall{Ino: uint64(ino), Holder: uint64(recall.holder), Seconds: uint32(age / time.Second)})
		}
	}
	slices.SortFunc(list, func(a, b *pb.ShardStatus_Recall) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Ino, b.Ino))
	})
	return list[:min(len(list), maxListedRecalls)]
}

// noteAwaited also forgets what has not been repeated.
func (g *guests) noteAwaited(ino realm.Ino, session realm.Session, awaits []uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	recall := g.recalls[ino]
	if recall == nil {
		return
	}
	maps.DeleteFunc(recall.awaits, func(_ uint64, given time.Time) bool { return time.Since(given) > awaitedFor })
	if recall.holder != session || len(awaits) == 0 || len(awaits) > wire.MaxAwaited {
		return
	}
	if recall.awaits == nil {
		recall.awaits = map[uint64]time.Time{}
	}
	for _, awaited := range awaits {
		if _, has := recall.awaits[awaited]; has || len(recall.awaits) < wire.MaxAwaited {
			recall.awaits[awaited] = time.Now()
		}
	}
}

func (g *guests) describeRecall(ino realm.Ino, outage bool) *pb.RecallReply {
	g.mu.Lock()
	defer g.mu.Unlock()
	recall := g.recalls[ino]
	if recall == nil {
		return &pb.RecallReply{}
	}
	holder := g.sessions[recall.holder]
	return &pb.RecallReply{
		HolderIsSilent:      !outage && !holder.attends() && (holder == nil || !holder.unheard),
		CountedMilliseconds: uint32(recall.blamed) * uint32(tick.Milliseconds()),
		HolderAwaits:        slices.Sorted(maps.Keys(recall.awaits)),
	}
}

// tendRecalls counts a tick, and returns the sessions that have ignored a recall for too long.
// It calls trouble only if there is a recall.
func (g *guests) tendRecalls(m *Machine, trouble func() serverTrouble) (overdue []realm.Session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.recalls, func(ino realm.Ino, recall *recall) bool { return m.leases[ino].session != recall.holder })
	if len(g.recalls) == 0 {
		return nil
	}
	servers := trouble()
	for _, recall := range g.recalls {
		recall.countTick(g.sessions[recall.holder], cmp.Or(g.progress[recall.holder], &holderProgress{}), servers)
		if recall.idle > ticksIn(recallLimit) {
			overdue = append(overdue, recall.holder)
		}
	}
	for holder, progress := range g.progress {
		progress.wrote = progress.wrote && !g.sessions[holder].attends()
	}
	return overdue
}

// countTick accepts no excuse but an outage from a holder that does not attend, since that cannot even hear of the recall.
func (r *recall) countTick(holder *guest, progress *holderProgress, servers serverTrouble) {
	attends := holder.attends()
	if attends && progress.wrote {
		r.idle, r.sending = 0, 0
	}
	if servers.outage || attends && servers.storeAway {
		r.blamed, r.idle = 0, 0
		return
	}
	r.age++
	switch {
	case attends && (servers.slowCommit || progress.delayed):
	case attends && holder.sending && (servers.storeDown || r.sending < ticksIn(sendingLimit)):
		r.sending++ // The store that is down may have the only copy of a base.
	default:
		r.blamed++
		r.idle++
	}
}
