package transport

import (
	"container/list"
	"sync"
)

// Thousands of machines may share a credential, and one of them can have as many addresses as it likes.
// So a limit for each address does not keep it from taking the credential's whole share of a pool. Hence three rules:
//
//   - Each address has a little memory of its own, which nobody else can take. That carries its heartbeats.
//   - The last eighth of the share is only for addresses that stay within their part: half of what
//     each would have if all that use the pool had the same.
//   - If those reach the last sixteenth, the address that holds most is evicted, down to its part. Waiting
//     for it to let go would not do, since it decides itself how fast it sends and reads.
//
// An honest farm that wants more than its share is held at the first mark, and its calls end by themselves.
// They may grow a little beyond it, since they need more memory before they can end.
// A machine still gets a part for each address, since nothing tells it from as many machines.
// Connections have a rule of their own: see seat.

// ownMemory is what each account may hold of a pool however full that is: three polls, and the largest heartbeat.
var ownMemory = [pools]int{clientCalls: 32 << 10, clientHeartbeats: 48 << 10}

// share is what all the accounts of one credential hold. budget.mu guards it.
type share struct {
	held       [pools]int // Without the accounts' own memory.
	leaving    [pools]int // How much of that has been evicted, and not yet released.
	holders    [pools]map[*account]bool
	accounts   int
	latecomers latecomers // Those that were opened beyond the first mark.
}

// holding is what one account has of one pool. budget.mu guards it.
type holding struct {
	bytes   int
	leaving int
	staying list.List // The bills that have not been evicted, the oldest first.
}

// shared returns how much of an account's bytes the pool pays for.
func (p pool) shared(bytes int) int { return max(bytes-ownMemory[p], 0) }

// stage says whether memory is wanted for something new, or for a call that has been let in.
type stage bool

const (
	arriving stage = false
	underWay stage = true
)

// take reserves memory, and reports whether there was room. It needs budget.mu held.
func (a *account) take(p pool, bytes int, when stage) bool {
	held := a.held[p].bytes
	if held+bytes > poolSizes[p].account {
		return false
	}
	if more := p.shared(held+bytes) - p.shared(held); more > 0 && !a.findRoom(p, more, when) {
		return false
	}
	a.add(p, bytes)
	return true
}

// limit returns how much a credential may hold, which is as much as it leaves free, and the two marks below that.
func (a *account) limit(p pool) (limit, first, second int) {
	limit = (poolSizes[p].total - a.budget.used[p] + a.share.held[p]) / 2
	return limit, limit - limit/8, limit - limit/16
}

// findRoom never counts on what is leaving, so a share is not exceeded even for a moment.
func (a *account) findRoom(p pool, bytes int, when stage) bool {
	if p < clientCalls {
		return a.budget.used[p]+bytes <= poolSizes[p].total
	}
	s := a.share
	wanted := s.held[p] + bytes
	limit, first, second := a.limit(p)
	if when == underWay { // Or new calls would take all the room that comes free, and none could be decoded or answered.
		first = (first + second) / 2
	}
	if wanted <= first || p == clientConnections {
		return wanted <= limit
	}
	holders := len(s.holders[p])
	if !s.holders[p][a] {
		holders++
	}
	part := limit / holders / 2
	if p.shared(a.held[p].bytes)+bytes > part {
		return false
	}
	if wanted-s.leaving[p] > second {
		s.evict(p, part)
	}
	return wanted <= limit
}

// seat follows open, and keeps room for the next connection. Those that come beyond the first mark take
// turns: beyond the second, each ends the oldest of them. So whoever dials gets a heartbeat through, however
// many addresses are against it. Earlier connections stay, as the address that has most may be an honest one.
func (a *account) seat(end func()) (leave func()) {
	b, s := a.budget, a.share
	b.mu.Lock()
	defer b.mu.Unlock()
	_, first, second := a.limit(clientConnections)
	if a.calls != clientCalls || s.held[clientConnections] <= first {
		return func() {}
	}
	return s.latecomers.join(end, s.held[clientConnections] > second)
}

// latecomers are the connections that take turns.
type latecomers struct {
	mu   sync.Mutex
	ends list.List // The func that ends each, the oldest first.
}

// join adds one, which may take the place of the oldest.
func (l *latecomers) join(end func(), displace bool) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if oldest := l.ends.Front(); oldest != nil && displace {
		l.ends.Remove(oldest).(func())()
	}
	place := l.ends.PushBack(end)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.ends.Remove(place)
	}
}

// evict ends the newest bills of the account that holds most, until no more than its part stays.
func (s *share) evict(p pool, part int) {
	staying := func(h *holding) int { return p.shared(h.bytes - h.leaving) }
	most := &holding{}
	for a := range s.holders[p] {
		if staying(&a.held[p]) > staying(most) {
			most = &a.held[p]
		}
	}
	for staying(most) > part && most.staying.Len() > 0 {
		b := most.staying.Remove(most.staying.Back()).(*bill)
		b.leaving = b.held
		most.leaving += b.held
		s.leaving[p] += b.held
		b.end()
	}
}

// add needs budget.mu held.
func (a *account) add(p pool, bytes int) {
	h, s := &a.held[p], a.share
	before := p.shared(h.bytes)
	h.bytes += bytes
	after := p.shared(h.bytes)
	a.budget.used[p] += after - before
	s.held[p] += after - before
	switch {
	case before > 0 && after == 0:
		delete(s.holders[p], a)
	case before == 0 && after > 0:
		if s.holders[p] == nil {
			s.holders[p] = map[*account]bool{}
		}
		s.holders[p][a] = true
	}
}

// bill is the memory that one call holds. budget.mu guards it.
type bill struct {
	account *account
	pool    pool
	held    int
	// forReply is the part of held that is meant for the reply.
	forReply int
	// end makes the holder release the bill soon, whatever the client does. It must not wait.
	end     func()
	place   *list.Element // In the holding's list.
	leaving int           // What it held when it was evicted.
	spare   *spareTurn    // With one, the call pays for no time.

	bulk, borrowed *sharedBulk // The request's own, and the one that its reply has on loan. Either may be nil.
}

// enter charges a new bill, and reports whether there was room. It needs budget.mu held.
func (b *bill) enter() bool {
	if !b.account.take(b.pool, b.held, arriving) {
		return false
	}
	b.place = b.account.held[b.pool].staying.PushBack(b)
	return true
}

// leave undoes enter. It needs budget.mu held.
func (b *bill) leave() {
	h := &b.account.held[b.pool]
	h.staying.Remove(b.place) // This does nothing after an eviction.
	h.leaving -= b.leaving
	b.account.share.leaving[b.pool] -= b.leaving
	b.account.add(b.pool, -b.held)
}

func (b *bill) release() {
	b.account.budget.mu.Lock()
	defer b.account.budget.mu.Unlock()
	b.leave()
	b.spare.end()
}
