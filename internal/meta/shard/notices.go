package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// releaseGrace lets a reader finish with a version that has just been
	// replaced. One that is slower starts its read again (R9).
	releaseGrace = 3 * time.Second
	// notifyLimit ends a delivery to a store that is paused or cut off.
	notifyLimit = 2 * time.Second

	// Among hundreds of stores, each notice would be a call of its own and part of a
	// command. So the stores take turns, this many in a tick, unless a turn would then
	// come too seldom: a store that has had no word for 3 seconds asks for itself.
	keepsPerTick, longestKeepRound       = 64, 2 * time.Second
	releasesPerTick, longestReleaseRound = 16, 8 * time.Second
)

// queueID names a durable queue of notices. Each store has its own, so that one
// that is away holds up no other, and releases wait apart for their grace.
type queueID struct {
	store    uint32
	releases bool
}

type queue struct {
	versions uint64
	last     uint64 // The Raft index of its newest notices.
}

func (m *Machine) queueKeys(id queueID) kv.Key {
	if id.releases {
		return m.keys.queues.Uint(uint64(id.store)).Byte(1)
	}
	return m.keys.queues.Uint(uint64(id.store)).Byte(0)
}

func count(notices *pb.Notices) int {
	return len(notices.Keep) + len(notices.Clone) + len(notices.Release) + len(notices.Unsettled) + len(notices.Overwrites)
}

func (m *Machine) loadQueues(state pebble.Reader) {
	m.queues = map[queueID]queue{}
	for key, value := range kv.Under(state, m.keys.queues) {
		id := queueID{uint32(key.UintAt(len(m.keys.queues))), key[len(key)-9] == 1}
		m.queues[id] = queue{m.queues[id].versions + uint64(count(kv.Decode[pb.Notices](value))), key.LastUint()}
	}
}

// notify adds to the notices for each member of a version's group.
func (u *update) notify(version *pb.Version, releases bool, add func(*pb.Notices)) {
	u.notifyStores(u.cluster.Group(version.Group).GetMembers(), releases, add)
}

func (u *update) notifyStores(stores []uint32, releases bool, add func(*pb.Notices)) {
	if u.notices == nil {
		u.notices = map[queueID]*pb.Notices{}
	}
	for _, store := range stores {
		id := queueID{store, releases}
		if u.notices[id] == nil {
			u.notices[id] = &pb.Notices{}
		}
		add(u.notices[id])
	}
}

// queueRelease tells the stores that no record names a version.
func (u *update) queueRelease(version *pb.Version) {
	if u.committable(version) {
		u.notify(version, true, func(n *pb.Notices) { n.Unsettled = append(n.Unsettled, version) })
	} else {
		u.notify(version, true, func(n *pb.Notices) { n.Release = append(n.Release, version) })
	}
}

func (u *update) queueNotices() {
	for _, overwrite := range u.overwrites {
		u.checkOverwrite(overwrite)
	}
	for _, version := range u.Released {
		if !u.Names(version) {
			u.queueRelease(version)
		}
	}
	for id, notices := range u.notices {
		kv.Add(u.state, u.queueKeys(id).Uint(u.totals.Index), kv.Encode(nil, notices))
		u.queues[id] = queue{u.queues[id].versions + uint64(count(notices)), u.totals.Index}
	}
}

func (u *update) delivered(stretches []*pb.ShardCommand_Delivered_Stretch) {
	for _, stretch := range stretches {
		id := queueID{stretch.Store, stretch.Releases}
		q, keys := u.queues[id], u.queueKeys(id)
		for key, value := range kv.Range(u.state, keys.Uint(stretch.After+1), keys.Uint(stretch.Through+1)) {
			q.versions -= uint64(count(kv.Decode[pb.Notices](value)))
			kv.Delete(u.state, key)
		}
		if u.queues[id] = q; q.versions == 0 {
			delete(u.queues, id)
		}
	}
}

// courier is the leader's progress with the queues, as Raft indexes.
type courier struct {
	mu      sync.Mutex
	sent    map[queueID]uint64 // The store has confirmed all up to here.
	removed map[queueID]uint64 // Only sendNotices uses this.
	busy    map[queueID]bool
	ticks   int
	awaited int // Callers of uninformed, for whom no store waits its turn.
}

func (c *courier) hasTurn(id queueID, stores int) bool {
	round := min(1+stores/keepsPerTick, ticksIn(longestKeepRound))
	if id.releases {
		round = min(1+stores/releasesPerTick, ticksIn(longestReleaseRound))
	}
	return (c.ticks+int(id.store))%round == 0 || c.awaited > 0 && !id.releases
}

// sendNotices starts a delivery for each queue that has something due, and
// removes what earlier ones have delivered.
func (l *leader) sendNotices() {
	if l.machine.lost.Load() {
		return // It may release what the lost commands named again, and the stores do not know yet.
	}
	c := &l.courier
	var confirmed []*pb.ShardCommand_Delivered_Stretch
	graced := l.indexBefore(releaseGrace)
	l.group.View(func(pebble.Reader) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.ticks++
		for id, q := range l.machine.queues {
			if c.sent[id] > c.removed[id] {
				confirmed = append(confirmed, &pb.ShardCommand_Delivered_Stretch{
					Store: id.store, Releases: id.releases, After: c.removed[id], Through: c.sent[id],
				})
			}
			due := q.last
			if id.releases {
				due = min(due, graced)
				// A word to keep that came after the release would make the store keep a late copy.
				if keeps := (queueID{store: id.store}); c.sent[keeps] < l.machine.queues[keeps].last {
					due = min(due, c.sent[keeps])
				}
			}
			if after := c.sent[id]; after < due && !c.busy[id] && c.hasTurn(id, len(l.machine.cluster.Stores)) {
				c.busy[id] = true
				l.tasks.Go(func() { l.deliver(id, after, due) })
			}
		}
	})
	// Small commands keep the work between two commits short.
	for stretches := range slices.Chunk(confirmed, 8) {
		delivered := &pb.ShardCommand_Delivered{Stretches: stretches}
		if l.run(l.ctx, &pb.ShardCommand{What: &pb.ShardCommand_Delivered_{Delivered: delivered}}) != nil {
			return
		}
		for _, stretch := range stretches {
			c.removed[queueID{stretch.Store, stretch.Releases}] = stretch.Through
		}
	}
}

func (l *leader) deliver(id queueID, after, due uint64) {
	c := &l.courier
	for after < due {
		notices, store, through := l.readQueue(id, after, due)
		// A store that is out lists all that it must hold when it returns.
		if !store.Out && l.send(store, notices) != nil {
			break
		}
		after = through
		c.mu.Lock()
		c.sent[id] = after
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.busy, id)
}

// readQueue returns about a page of notices, and the index that it reaches.
func (l *leader) readQueue(id queueID, after, due uint64) (page *pb.Notices, store *pb.Store, through uint64) {
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		page, store, through = &pb.Notices{MapPosition: uint64(m.cluster.Position), Store: id.store}, m.cluster.Store(id.store), due
		if id.releases { // A store must note that a backup has expired before it drops its data, or a restore would take it.
			page.MapPosition = max(page.MapPosition, min(l.backupsChanged.Load(), m.totals.Position))
		}
		if store.Down && !store.Out {
			return // It will not be sent.
		}
		for key, value := range kv.Range(state, m.queueKeys(id).Uint(after+1), m.queueKeys(id).Uint(due+1)) {
			next := kv.Decode[pb.Notices](value)
			page.Keep, page.Clone, page.Release = append(page.Keep, next.Keep...), append(page.Clone, next.Clone...), append(page.Release, next.Release...)
			page.Unsettled, page.Overwrites = append(page.Unsettled, next.Unsettled...), append(page.Overwrites, next.Overwrites...)
			if count(page) >= wire.MaxVersionsPerPage/4 {
				through = key.LastUint()
				return
			}
		}
	})
	return page, store, through
}

// send splits notices where one command has made more than a message may hold.
func (l *leader) send(store *pb.Store, notices *pb.Notices) error {
	if store.Down {
		return wire.Unavailable("store %d is down", store.Id)
	}
	for count(notices) > 0 {
		ctx, cancel := context.WithTimeout(l.ctx, notifyLimit)
		_, err := wire.Notify.Call(ctx, l.router.Node, store.Address, &pb.Notices{
			Keep: take(&notices.Keep), Clone: take(&notices.Clone), Release: take(&notices.Release),
			Unsettled: take(&notices.Unsettled), Overwrites: take(&notices.Overwrites), MapPosition: notices.MapPosition, Store: store.Id,
			Shard: uint32(l.machine.id), Point: l.sealedPoint(),
		})
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// take removes one message's share from the front of a list of notices.
func take[T any](list *[]T) (taken []T) {
	n := min(len(*list), wire.MaxVersionsPerPage/4)
	taken, *list = (*list)[:n], (*list)[n:]
	return taken
}

func (c *courier) await(more int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited += more
}

// uninformed waits a while for the stores to hear of all that is committed now,
// and returns those that have not.
func (l *leader) uninformed(ctx context.Context, patience time.Duration) (stores []uint32) {
	owed := map[uint32]uint64{}
	l.group.View(func(pebble.Reader) {
		for id, q := range l.machine.queues {
			if store := l.machine.cluster.Store(id.store); !id.releases && store.Down {
				stores = append(stores, id.store)
			} else if !id.releases {
				owed[id.store] = q.last
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	l.courier.await(1)
	defer l.courier.await(-1)
	for waiting := true; len(owed) > 0 && waiting; {
		waiting = wire.Sleep(ctx, 10*time.Millisecond) == nil
		l.courier.mu.Lock()
		for store, last := range owed {
			if l.courier.sent[queueID{store: store}] >= last {
				delete(owed, store)
			}
		}
		l.courier.mu.Unlock()
	}
	for store := range owed {
		stores = append(stores, store)
	}
	slices.Sort(stores)
	return stores
}
