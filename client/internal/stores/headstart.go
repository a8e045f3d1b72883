package stores

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A commit waits for two copies. Where a group is all on one machine, the third competes with
// them for its link and often its disk. So it starts later, when the save is usually over, or
// in the place of one that is slow or fails. Between machines, two of three answers are quicker.
const (
	// minHeldBytes is the size below which a copy is in nobody's way.
	minHeldBytes = 128 << 10
	// maxHeldBytes keeps a stream, which has no quiet moment to come, from falling behind.
	maxHeldBytes = 4 << 20
	// The head start is a multiple of a write's usual time. It ends well before a store
	// that has heard of the commit would fetch the version for itself.
	headStartFactor = 4
	maxHeadStart    = 25 * time.Millisecond
)

// headStart holds back one member's copy of a write. The zero value holds back none.
type headStart struct {
	store uint32
	lasts time.Duration
	cut   chan struct{} // Rung to end it early.
}

// giveHeadStart holds back the member that is least likely to answer promptly.
func (p *Pool) giveHeadStart(v *view, group *pb.Group, bytes int) headStart {
	if bytes < minHeldBytes || !v.onOneMachine(group) {
		return headStart{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held+bytes > maxHeldBytes {
		return headStart{}
	}
	now, members := time.Now(), group.Members
	last := slices.IndexFunc(members, func(store uint32) bool { return !p.working(v, store, now) })
	if last < 0 {
		last = rand.N(len(members))
		for i, store := range members {
			if late := p.late[store]; now.Sub(late) < suspectFor && late.After(p.late[members[last]]) {
				last = i
			}
		}
	}
	p.held += bytes
	return headStart{members[last], min(headStartFactor*p.writeTime, maxHeadStart), make(chan struct{}, 1)}
}

func (v *view) onOneMachine(group *pb.Group) bool {
	host := func(store uint32) string {
		name, _, _ := net.SplitHostPort(v.Store(store).GetAddress()) // A store joins only with a valid one.
		return name
	}
	return !slices.ContainsFunc(group.Members, func(store uint32) bool { return host(store) != host(group.Members[0]) })
}

func (h headStart) end() {
	select {
	case h.cut <- struct{}{}:
	default:
	}
}

// holdBack waits out the head start, and notes who has not made use of it.
func (s *sending) holdBack(ctx context.Context) {
	timer := time.NewTimer(s.head.lasts)
	defer timer.Stop()
	select {
	case <-timer.C:
		for store, ended := range s.staged.ended {
			select {
			case <-ended:
			default:
				if store != s.head.store {
					s.pool.noteLate(store)
				}
			}
		}
	case <-s.head.cut:
	case <-ctx.Done():
	}
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.pool.held -= s.bytes
}

func (p *Pool) noteLate(store uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.late[store] = time.Now()
}
