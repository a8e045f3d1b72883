package shard

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// reconnectIn is how long a client whose poll has broken off gets to poll again.
	reconnectIn = 500 * time.Millisecond
	// findLeaderIn is how long a client gets to poll a new leader.
	findLeaderIn = 5 * time.Second
)

// releasing tells a store that lacks room whether some will come back with no further deletion (R18).
func (l *leader) releasing(_ context.Context, request *pb.ReleasingRequest) (*pb.ReleasingReply, error) {
	reply, graced := &pb.ReleasingReply{}, l.indexBefore(orphanGrace)
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		_, untrimmed := m.records.Old()
		_, queued := m.queues[queueID{store: request.Store, releases: true}]
		reply.Soon = queued || untrimmed > 0 || len(m.cut) > 0 || l.orphansAreGoing(state, graced) || l.guests.anyMayCommit(request.Staging)
	})
	reply.Soon = l.coder.FreesRoom() || reply.Soon
	return reply, nil
}

// anyMayCommit reports false if the processes of all these sessions have most likely ended, though they
// are not fenced yet. A paused process does not look like that, since its connection stays open.
// It reports true for a session that has been fenced, because the stores are about to free what that staged.
func (g *guests) anyMayCommit(sessions []uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(sessions, func(id uint64) bool {
		s := g.sessions[realm.Session(id)]
		switch {
		case s == nil || s.ended:
			return true
		case s.unheard:
			return s.silent <= ticksIn(findLeaderIn)
		}
		return s.hungUp.IsZero() || time.Since(s.hungUp) < reconnectIn
	})
}

// orphansAreGoing leaves out those that are still open once their grace is over, which may stay for days.
func (l *leader) orphansAreGoing(state pebble.Reader, graced uint64) bool {
	keys, r, seen := l.machine.keys.orphans, l.machine.records.Read(state), 0
	if l.machine.totals.Orphans == 0 {
		return false
	}
	for key := range kv.Under(state, keys) {
		if seen++; seen > trimBudget || key.UintAt(len(keys)) > graced || !l.guests.isPinned(r, realm.Ino(key.LastUint())) {
			return true
		}
	}
	return false
}

func (g *guests) isPinned(r records.Reader, ino realm.Ino) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.isPinnedLocked(r, ino)
}
