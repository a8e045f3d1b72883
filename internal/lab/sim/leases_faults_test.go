package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// leaseFault is a fault of TestLeases. Each is far too short to get a client fenced.
type leaseFault struct {
	name  string
	begin func(l *library, r *patron, leader *Server) (end func())
}

var readerFaults = []leaseFault{
	{"pause a reader", func(l *library, r *patron, _ *Server) func() {
		l.Net.Pause(r.name)
		return func() { l.Net.Resume(r.name) }
	}},
	{"lose a reader's polls", func(_ *library, r *patron, _ *Server) func() {
		r.deaf.Store(true)
		return func() { r.deaf.Store(false) }
	}},
	{"answer a reader slowly", func(_ *library, r *patron, _ *Server) func() {
		r.slow.Store(true)
		return func() { r.slow.Store(false) }
	}},
	{"cut off a reader", func(l *library, r *patron, _ *Server) func() { return l.cutOff(r.name, Names(l.Metas)) }},
	{"fence a reader", func(l *library, _ *patron, _ *Server) func() {
		request := &pb.EndSessionRequest{Session: l.readers[allReaders-1].client.Session(), Reason: "by the operator"}
		_, _ = wire.EndSession.Ask(l.t.Context(), l.Router, realm.Timeline, request) // It may have ended already.
		return func() {}
	}},
}

var leaderFaults = []leaseFault{
	{"depose a leader that its readers still reach", func(l *library, _ *patron, leader *Server) func() {
		return l.cutOff(leader.Name, Names(l.Metas))
	}},
	{"pause a leader", func(l *library, _ *patron, leader *Server) func() {
		l.Net.Pause(leader.Name)
		return func() { l.Net.Resume(leader.Name) }
	}},
	{"kill a leader", func(_ *library, _ *patron, leader *Server) func() {
		leader.Kill()
		return leader.Start
	}},
	{"hand the lead over", func(_ *library, _ *patron, leader *Server) func() {
		leader.Stop()
		return leader.Start
	}},
	{"delay and repeat messages", func(l *library, _ *patron, _ *Server) func() {
		bad := l.calm
		bad.Duplicate, bad.Late, bad.LateBy = 0.3, 0.05, 2*time.Second
		l.Net.SetConditions(bad)
		return func() { l.Net.SetConditions(l.calm) }
	}},
}

func (l *library) cutOff(node string, from []string) (mend func()) {
	from = slices.DeleteFunc(from, func(other string) bool { return other == node })
	l.Net.Partition([]string{node}, from)
	return func() {
		for _, other := range from {
			l.Net.Mend(node, other)
			l.Net.Mend(other, node)
		}
	}
}

func (l *library) keepHindering(ctx context.Context, random *rand.Rand, kinds []leaseFault) {
	for wire.Sleep(ctx, upTo(random, 6*time.Second)) == nil {
		kind, r, leader := pick(random, kinds...), pick(random, l.readers...), pick(random, l.Metas...)
		address := l.Router.Leader(pick(random, realm.Timeline, pick(random, l.shelves...).shard()))
		if i := slices.Index(Names(l.Metas), address); i >= 0 && random.IntN(2) == 0 {
			leader = l.Metas[i]
		}
		l.note("FAULT %s: %s, %s", kind.name, r.name, leader.Name)
		l.count("faults: "+kind.name, 1)
		end := kind.begin(l, r, leader)
		_ = wire.Sleep(ctx, upTo(random, pick(random, time.Second, 3*time.Second)))
		end()
		l.note("FAULT OVER %s: %s, %s", kind.name, r.name, leader.Name)
	}
}

// hinderReaders makes the network act on the readers' flags.
func (l *library) hinderReaders() {
	reads := []uint16{wire.Lookup.ID, wire.Stat.ID, wire.List.ID, wire.Renew.ID, wire.RenewAtOnce.ID, wire.ConfirmSnapshot.ID}
	random, trace := l.stream(), l.Net.Hook()
	l.Net.SetHook(func(call simnet.Call) simnet.Fate {
		fate := trace(call)
		i := slices.IndexFunc(l.readers, func(r *patron) bool { return r.name == call.From })
		if i >= 0 && l.readers[i].slow.Load() && slices.Contains(reads, call.Request.Method) {
			l.mu.Lock()
			defer l.mu.Unlock()
			late := make(chan struct{})
			time.AfterFunc(upTo(random, 3*wire.LeaseTerm), func() { close(late) })
			fate.HoldReply = late
		}
		fate.DropReply = i >= 0 && l.readers[i].deaf.Load() && call.Request.Method == wire.Attend.ID
		return fate
	})
}
