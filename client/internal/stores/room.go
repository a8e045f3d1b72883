package stores

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// versionOverhead bounds a version's header, its padding and its lines in the index.
	versionOverhead = 16 << 10
	// extraBytes is asked for beyond the need, so that a fast writer seldom has to ask.
	extraBytes = 64 << 20
	// prospectLimit gives a store the time to ask the shards.
	prospectLimit = 2 * wire.LongPoll
)

// ErrRefused means that no group has the room at present.
var ErrRefused = errors.New("no replica group has room")

// Footprint returns the most that a store needs for a version of some length.
func Footprint(length int) int64 { return int64(length) + versionOverhead }

// Reservation is the room that one group keeps for a session (R18). The session's writes may go
// anywhere, and come to that group if no other takes them. It is not safe for concurrent use.
type Reservation struct {
	Numbers *Numbers

	group    *pb.Group // Nil while nothing is reserved.
	requests uint64
	patience time.Duration // Grows while too few stores answer, up to probeLimit.
	// refused has the groups that the latest Reserve has asked in vain.
	refused []*pb.Group
}

// Held reports whether any store is thought to keep room for it.
func (r *Reservation) Held() bool { return r.group != nil }

func (r *Reservation) request(need pb.ReserveRequest_Need, bytes, extra int64) *pb.ReserveRequest {
	r.requests++
	return &pb.ReserveRequest{
		Session: uint64(r.Numbers.Session), Pass: r.Numbers.Pass, Number: r.requests, Need: need, Bytes: uint64(bytes), Extra: uint64(extra),
	}
}

// roomiest returns the groups that may have room, the likeliest first. Of those that
// are known to be full it has only a few, which differ from call to call.
func (p *Pool) roomiest(v *view) []*pb.Group {
	p.mu.Lock()
	defer p.mu.Unlock()
	var by [healthy + 1][]*pb.Group
	now := time.Now()
	for i := range v.ranked {
		group := v.ranked[(p.spread.first+i)%len(v.ranked)] // The client has connections to its favourites.
		fit := p.fitness(v, group, now)
		by[fit] = append(by[fit], group)
	}
	full := by[crammed]
	rand.Shuffle(len(full), func(i, j int) { full[i], full[j] = full[j], full[i] })
	return slices.Concat(by[healthy], by[degraded], by[broken], full[:min(len(full), favourites)], by[confined])
}

// Reserve has some group keep room for the bytes that the session has accepted, and for more. It returns how
// many extra bytes are kept beyond those. After an error, only the accepted bytes are sure to have room.
func (p *Pool) Reserve(ctx context.Context, r *Reservation, need pb.ReserveRequest_Need, accepted, more int64) (int64, error) {
	v := p.current.Load()
	groups := p.roomiest(v)
	if i := slices.IndexFunc(groups, func(g *pb.Group) bool { return g.Id == r.group.GetId() }); i > 0 && v.hasRoom(groups[i]) {
		groups[0], groups[i] = groups[i], groups[0]
	}
	r.patience, r.refused = min(max(r.patience, minPatience+4*p.typical(&p.writeTime)), probeLimit), nil
	poll := &canvass{pool: p, view: v, patience: r.patience, need: need}
	asked, failure := slices.Clone(r.group.GetMembers()), ErrRefused
	defer func() { p.release(r, v, asked) }()
	for _, group := range groups {
		outcome, extra := poll.foregone(group), uint64(0)
		if outcome == unknown {
			request := r.request(need, accepted+more, extraBytes)
			asked, r.refused = append(asked, group.Members...), append(r.refused, group)
			outcome, extra = poll.ask(ctx, group, func(ctx context.Context, store *pb.Store) vote {
				reply, err := wire.Reserve.Call(ctx, p.node, store.Address, request)
				return voteOf(reply.GetGranted(), err == nil && reply.Store == store.Id, reply.GetExtra())
			})
		}
		if outcome == yes {
			r.group, r.patience = group, 0
			return int64(extra), nil
		} else if outcome == silent && (v.hasRoom(group) || need == pb.ReserveRequest_BEGUN) {
			failure = errStuck
		}
	}
	if len(groups) == 0 || ctx.Err() != nil {
		failure = errStuck
	}
	if errors.Is(failure, errStuck) {
		r.patience *= 2
		p.refresh()
	}
	p.Shrink(r, accepted)
	return 0, failure
}

// Shrink gives back all but some bytes of a reservation, and renews those. It does not wait.
func (p *Pool) Shrink(r *Reservation, bytes int64) {
	p.tell(p.current.Load(), r.group.GetMembers(), r.request(pb.ReserveRequest_ACCEPTED, bytes, 0))
	if bytes == 0 {
		r.group = nil
	}
}

// release ends the reservation at those of some stores that are not in its group.
func (p *Pool) release(r *Reservation, v *view, stores []uint32) {
	slices.Sort(stores)
	stores = slices.DeleteFunc(slices.Compact(stores), func(id uint32) bool { return slices.Contains(r.group.GetMembers(), id) })
	p.tell(v, stores, r.request(pb.ReserveRequest_ACCEPTED, 0, 0))
}

func (p *Pool) tell(v *view, stores []uint32, request *pb.ReserveRequest) {
	for _, store := range stores {
		p.calls.Go(func() {
			ctx, cancel := context.WithTimeout(p.ctx, thirdCopyLimit)
			defer cancel()
			_, _ = wire.Reserve.Call(ctx, p.node, v.Store(store).GetAddress(), request) // What is not renewed ends by itself.
		})
	}
}

// Outlook says whether it is worth waiting for room.
type Outlook int

// The outlooks, from the worst.
const (
	NoRoom Outlook = iota
	RoomIsComing
	RoomIsReserved // It is there, and is kept for writes that have yet to land.
)

// Foresee follows ErrRefused, and tells what waiting to reserve so many bytes would bring.
func (p *Pool) Foresee(ctx context.Context, r *Reservation, need pb.ReserveRequest_Need, bytes int64) Outlook {
	v := p.current.Load()
	ctx, cancel := wire.WithSilenceLimit(ctx, prospectLimit)
	defer cancel()
	var stores []uint32
	for _, group := range r.refused {
		stores = append(stores, group.Members...)
	}
	slices.Sort(stores)
	stores = slices.DeleteFunc(slices.Compact(stores), func(id uint32) bool { return v.Store(id).GetDown() })
	votes := make([]vote, len(stores))
	var calls sync.WaitGroup
	for i, store := range stores {
		calls.Go(func() { votes[i] = p.prospect(ctx, v.Store(store), r.Numbers, need, bytes) })
	}
	calls.Wait()
	outlook := NoRoom
	full := func(id uint32) bool {
		i, asked := slices.BinarySearch(stores, id)
		return v.isFull(id) || asked && votes[i].verdict == no
	}
	if v.CanGainRoom(full) { // The map hears later than a client which stores are full.
		outlook = RoomIsComing
	}
	for _, group := range v.Groups {
		if v.Confined(group) {
			if v.mayWiden(group) {
				outlook = max(outlook, RoomIsComing)
			}
			continue
		}
		worst, answers := RoomIsReserved, 0
		for _, id := range group.Members {
			if i, asked := slices.BinarySearch(stores, id); asked && votes[i].verdict != silent {
				worst, answers = min(worst, votes[i].outlook), answers+1
			} else if v.isFull(id) {
				worst = NoRoom
			}
		}
		if answers < placement.Quorum {
			worst = min(worst, RoomIsComing)
		}
		outlook = max(outlook, worst)
	}
	return outlook
}

// mayWiden reports whether a confined group may be about to get a member in another failure domain:
// no store there is full, or one with room has yet to get its first group.
func (v *view) mayWiden(group *pb.Group) bool {
	return v.hasRoom(group) || slices.ContainsFunc(v.Elsewhere(group), func(id uint32) bool {
		return !v.isFull(id) && !slices.ContainsFunc(v.Groups, func(g *pb.Group) bool { return slices.Contains(g.Members, id) })
	})
}

func (p *Pool) prospect(ctx context.Context, store *pb.Store, numbers *Numbers, need pb.ReserveRequest_Need, bytes int64) vote {
	reply, err := wire.Prospect.Call(ctx, p.node, store.GetAddress(),
		&pb.ProspectRequest{Store: store.GetId(), Session: uint64(numbers.Session), Pass: numbers.Pass, Bytes: uint64(bytes), Need: need})
	answer := voteOf(reply.GetGood(), err == nil, 0)
	if reply.GetAmple() {
		answer.outlook = RoomIsReserved
	} else if reply.GetGood() {
		answer.outlook = RoomIsComing
	}
	return answer
}

// awaitRoom returns a group that would take a write, however long that takes. It asks and does not
// try, because each failed try may leave a copy that cannot be freed until this write is committed.
func (p *Pool) awaitRoom(ctx context.Context, numbers *Numbers, w *Write) (*pb.Group, error) {
	bytes := Footprint(max(w.Keep, w.Extents.End()))
	for backoff := (wire.Backoff{}); ; {
		v := p.current.Load()
		poll := &canvass{pool: p, view: v, patience: probeLimit, need: pb.ReserveRequest_ACCEPTED}
		for _, group := range p.roomiest(v) {
			if poll.foregone(group) != unknown {
				continue
			}
			outcome, _ := poll.ask(ctx, group, func(ctx context.Context, store *pb.Store) vote {
				return p.prospect(ctx, store, numbers, pb.ReserveRequest_ACCEPTED, bytes)
			})
			if outcome == yes {
				return group, nil
			}
		}
		if err := backoff.Wait(ctx); err != nil {
			return nil, err
		}
	}
}

type verdict int

const (
	unknown verdict = iota
	silent
	no
	yes
)

// vote is one store's answer.
type vote struct {
	store   uint32
	verdict verdict
	extra   uint64
	outlook Outlook // Only of a prospect.
}

func voteOf(agrees, answered bool, extra uint64) vote {
	switch {
	case !answered:
		return vote{verdict: silent}
	case !agrees:
		return vote{verdict: no}
	}
	return vote{verdict: yes, extra: extra}
}

// canvass asks one group after another for room, and remembers which stores have failed it.
type canvass struct {
	pool     *Pool
	view     *view
	patience time.Duration
	need     pb.ReserveRequest_Need
	failed   map[uint32]verdict
}

// unanimous reports whether one member's refusal counts, though the other two would be a quorum.
func (c *canvass) unanimous() bool { return c.need != pb.ReserveRequest_ACCEPTED }

// doubts reports whether a store is likely to refuse, so that its answer is worth waiting for.
func (c *canvass) doubts(store uint32) bool {
	return c.unanimous() && c.view.isFull(store) && (c.need == pb.ReserveRequest_NEW || !c.view.Store(store).GetDown())
}

// foregone returns the outcome for a group, if the failures so far decide it.
func (c *canvass) foregone(group *pb.Group) verdict {
	willing := func(store uint32) bool { return c.failed[store] != no }
	hopeful := func(store uint32) bool { return c.failed[store] == unknown }
	switch refused := slices.ContainsFunc(group.Members, func(store uint32) bool { return !willing(store) }); {
	case refused && c.unanimous():
		return no
	case c.view.Quorate(group, hopeful):
		return unknown
	case c.view.Quorate(group, willing):
		return silent
	case refused || !c.view.hasRoom(group) || slices.ContainsFunc(c.view.Groups, c.view.Writable):
		return no
	}
	return silent // It is all in one failure domain, and what the cluster lacks is a second one, not room.
}

// ask returns a group's outcome, and the least extra of those who agreed. A quorum is
// enough, unless all must agree and the last member is thought to be full.
func (c *canvass) ask(ctx context.Context, group *pb.Group, call func(context.Context, *pb.Store) vote) (verdict, uint64) {
	p, votes := c.pool, make(chan vote, len(group.Members))
	patience := max(c.patience, p.morePatience(0))
	for _, store := range group.Members {
		p.calls.Go(func() {
			ctx, cancel := wire.WithSilenceLimit(p.ctx, patience)
			defer cancel()
			answer := call(ctx, cmp.Or(c.view.Store(store), &pb.Store{}))
			answer.store = store
			votes <- answer
		})
	}
	if c.failed == nil {
		c.failed = map[uint32]verdict{}
	}
	var agreed []uint32
	extra := uint64(math.MaxUint64)
	for awaited := slices.Clone(group.Members); len(awaited) > 0; {
		var answer vote
		select {
		case answer = <-votes:
		case <-ctx.Done():
			return silent, 0
		}
		awaited = slices.DeleteFunc(awaited, func(store uint32) bool { return store == answer.store })
		if answer.verdict == yes {
			agreed, extra = append(agreed, answer.store), min(extra, answer.extra)
		} else if c.failed[answer.store] = answer.verdict; c.need == pb.ReserveRequest_NEW && c.view.isFull(answer.store) {
			c.failed[answer.store] = no // For a write that has begun, a full store still has its margin.
		}
		if outcome := c.foregone(group); outcome != unknown {
			if outcome == silent {
				p.noteStuck(group.Id)
			}
			return outcome, 0
		}
		if c.view.Quorate(group, func(store uint32) bool { return slices.Contains(agreed, store) }) && !slices.ContainsFunc(awaited, c.doubts) {
			return yes, extra
		}
	}
	return silent, 0
}
