package wire

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// In a job launch all clients ask one leader the same, and its machine's network is the
// limit. So a leader that is crowded says so, and its readers then go to the rest of the
// crew, which passes their calls on in batches. The leader still answers each call, after
// it was made and under its caller's name, so freshness, pins and rights are as ever.
// Whatever goes wrong on that way, the caller asks the leader itself.

const (
	// crowdedFor is how long a leader's word that it is crowded counts.
	crowdedFor = 5 * time.Second
	// A member has one batch about an inode on its way at a time. The calls that wait
	// behind it are not in the way of saves, which are about other inodes.
	maxBatch = 128
	// maxGathered keeps a batch far below MaxMessage. A larger call goes directly.
	maxGathered = 8 << 10
)

// gatherable reports whether a method is a read that a member may pass on in a batch.
func gatherable(method uint16) bool { return method == Lookup.ID || method == Stat.ID }

// subject returns the inode that such a read is about.
func subject(request any) uint64 {
	if stat, ok := request.(*pb.StatRequest); ok {
		return stat.Ino
	}
	return request.(*pb.LookupRequest).Place.GetDir()
}

// noteCrowd acts on a reply that the group's leader has given.
func (r *Router) noteCrowd(group realm.Shard, reply any) {
	if told, ok := reply.(interface{ GetCrowded() bool }); ok && told.GetCrowded() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.crowded[group] = time.Now().Add(crowdedFor)
	}
}

// Launching returns how long a healthy server may now take because all clients want
// the same, or 0 if no leader has lately been crowded.
func (r *Router) Launching() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, until := range r.crowded {
		if time.Now().Before(until) {
			return r.rush()
		}
	}
	return 0
}

// gatherer returns the member to go through if a group's leader is crowded, with the time to give it.
func (r *Router) gatherer(group realm.Shard) (leader, via string, limit time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if until, crowded := r.crowded[group]; !crowded || time.Now().After(until) {
		delete(r.crowded, group)
		return "", "", 0
	}
	leader = r.route(group).address
	others := slices.DeleteFunc(roster.Addresses(roster.CrewOf(r.Cluster(), group)), func(address string) bool { return address == leader })
	if len(others) == 0 {
		return "", "", 0
	}
	return leader, others[r.seed%uint(len(others))], max(suspectAfter, r.rush())
}

// askGathered makes one attempt through a member, if that is called for, and reports
// whether it brought a final answer.
func (m Method[Q, R]) askGathered(ctx context.Context, r *Router, group realm.Shard, request *Q) (reply *R, final bool, err error) {
	leader, via, limit := r.gatherer(group)
	if via == "" {
		return nil, false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	node := &Node{network: gathering{r.Node.network, r.Node, via, subject(request)}}
	if reply, err = m.Call(ctx, node, leader, request); err == nil || !Passing(err) {
		return reply, true, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.crowded, group)
	r.seed = rand.Uint()
	return nil, false, nil
}

// gathering is a network on which calls join a member's batches.
type gathering struct {
	Network
	node    *Node
	via     string
	subject uint64
}

func (g gathering) Call(ctx context.Context, address string, request Request) (Reply, error) {
	answer, err := Gather.Call(ctx, g.node, g.via, &pb.Relayed{Address: address, Method: uint32(request.Method), Message: request.Message, Subject: g.subject})
	return Reply{Failed: answer.GetFailed(), Message: answer.GetMessage()}, err
}

// batch is some calls to one leader. The first caller sends it.
type batch struct {
	calls   pb.Batch
	done    chan struct{}
	answers []*pb.Answer // Fewer than the calls if it failed.
}

// depot is where a member keeps the calls that it has yet to pass on.
type depot struct {
	node *Node

	mu    sync.Mutex
	lines map[lineKey]*line // Those that have a batch.
}

type lineKey struct {
	address string
	subject uint64
}

type line struct {
	turn    chan struct{} // Full while a batch is on its way.
	filling *batch
	batches int
}

// ServeGathering makes the router's node gather reads for the other meta nodes, and
// answer those that they have gathered.
func (r *Router) ServeGathering() {
	d := &depot{node: r.Node, lines: map[lineKey]*line{}}
	Gather.Handle(r.Node, func(ctx context.Context, call *pb.Relayed) (*pb.Answer, error) {
		if !gatherable(uint16(call.Method)) || len(call.Message) > maxGathered || !slices.Contains(r.Cluster().Metas, call.Address) {
			return nil, Unavailable("this node gathers only small reads, for the meta nodes that it knows")
		}
		call.Caller = EncodeHolder(Caller(ctx)) // Or the call would gain this node's rights.
		return d.pass(ctx, call)
	})
	Gathered.Handle(r.Node, r.Node.answerBatch)
}

func (d *depot) pass(ctx context.Context, call *pb.Relayed) (*pb.Answer, error) {
	key := lineKey{call.Address, call.Subject}
	d.mu.Lock()
	l := d.lines[key]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		d.lines[key] = l
	}
	if l.filling == nil || len(l.filling.calls.Calls) == maxBatch {
		l.filling = &batch{done: make(chan struct{})}
		l.batches++
	}
	b, place := l.filling, len(l.filling.calls.Calls)
	b.calls.Calls = append(b.calls.Calls, call)
	d.mu.Unlock()
	if place == 0 {
		d.send(ctx, key, l, b)
	}
	select {
	case <-b.done:
		if place < len(b.answers) {
			return b.answers[place], nil
		}
	case <-ctx.Done():
	}
	return nil, Unavailable("no answer from %s", call.Address)
}

// send gives up with the batch's first caller, which has waited longest.
func (d *depot) send(ctx context.Context, key lineKey, l *line, b *batch) {
	defer close(b.done)
	ctx, cancel := context.WithTimeout(ctx, maxGap)
	defer cancel()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
	}
	d.mu.Lock()
	if l.filling == b {
		l.filling = nil
	}
	d.mu.Unlock()
	if ctx.Err() == nil {
		reply, _ := Gathered.Call(ctx, d.node, key.address, &b.calls)
		b.answers = reply.GetAnswers()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if l.batches--; l.batches == 0 {
		delete(d.lines, key)
	}
}

// answerBatch serves the calls side by side, so that they share a barrier. It leaves out
// the answers that do not fit.
func (n *Node) answerBatch(ctx context.Context, b *pb.Batch) (*pb.Answers, error) {
	if len(b.Calls) > maxBatch || slices.ContainsFunc(b.Calls, func(call *pb.Relayed) bool { return !gatherable(uint16(call.Method)) }) {
		return nil, Malformed("a batch has up to %d lookups and stats", maxBatch)
	}
	answers := make([]*pb.Answer, len(b.Calls))
	var calls sync.WaitGroup
	for i, call := range b.Calls {
		calls.Go(func() {
			reply := n.Serve(WithCaller(ctx, DecodeHolder(call.Caller)), Request{Method: uint16(call.Method), Message: call.Message})
			answers[i] = &pb.Answer{Failed: reply.Failed, Message: reply.Message}
		})
	}
	calls.Wait()
	size := 0
	for i, answer := range answers {
		if size += len(answer.Message); size > MaxMessage/2 {
			return &pb.Answers{Answers: answers[:i]}, nil
		}
	}
	return &pb.Answers{Answers: answers}, nil
}
