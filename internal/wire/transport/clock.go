package transport

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A client that is told that its credential has expired loses its session. One wrong clock must
// not do that, so a server whose own clock says so asks the meta nodes, and goes by theirs.

const (
	// maxWitnesses is how many are asked.
	maxWitnesses = 5
	// witnessLimit is how long they have to answer, and opinionLife how long their answer, or their silence, counts.
	witnessLimit = time.Second
	opinionLife  = time.Second
)

// witnesses are the other nodes that a server can ask for the time.
type witnesses struct {
	network *Network

	mu        sync.Mutex
	addresses []string

	asking  sync.Mutex // It guards the rest, and is held while they are asked.
	opinion time.Time  // Zero if none has answered.
	formed  time.Time
}

// Consult implements wire.Consulter.
func (n *Network) Consult(metas []string) {
	if n.trust == nil || len(metas) == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(metas), func(address string) bool { return address == n.Self })
	w := &n.trust.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	w.addresses = others[:min(len(others), maxWitnesses)]
}

// now returns the time by the others' clocks, or by this node's if there are no others. It fails if none answers.
func (w *witnesses) now(own func() time.Time) (now time.Time, known bool) {
	w.mu.Lock()
	addresses := w.addresses
	w.mu.Unlock()
	if len(addresses) == 0 {
		return own(), true
	}
	w.asking.Lock()
	defer w.asking.Unlock()
	if time.Since(w.formed) > opinionLife {
		w.opinion, w.formed = w.ask(addresses), time.Now()
		if ahead := own().Sub(w.opinion); !w.opinion.IsZero() && ahead > time.Minute {
			slog.Warn("this node's clock is ahead of the meta nodes'", "by", ahead.Round(time.Second))
		}
	}
	return w.opinion.Add(time.Since(w.formed)), !w.opinion.IsZero()
}

// ask returns the median. Of two it takes the later: they are asked only when this node's clock says
// that a credential has expired, so that makes two clocks against one.
func (w *witnesses) ask(addresses []string) time.Time {
	ctx, cancel := context.WithTimeout(w.network.ctx, witnessLimit)
	defer cancel()
	times := make([]int64, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			reply, err := w.network.Call(ctx, address, wire.Request{Method: wire.ClockMethod})
			if err == nil && !reply.Failed && len(reply.Message) == 8 {
				times[i] = int64(binary.BigEndian.Uint64(reply.Message))
			}
		})
	}
	calls.Wait()
	times = slices.DeleteFunc(times, func(t int64) bool { return t == 0 })
	if len(times) == 0 {
		return time.Time{}
	}
	slices.Sort(times)
	return time.UnixMilli(times[len(times)/2])
}

// tellTime answers wire.ClockMethod.
func (t *trust) tellTime() wire.Reply {
	return wire.Reply{Message: binary.BigEndian.AppendUint64(nil, uint64(t.clock().UnixMilli()))}
}
