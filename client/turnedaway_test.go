package client_test

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// crowded is a network on which servers have no room for one method.
type crowded struct {
	wire.Network
	method *atomic.Uint32
}

func (c crowded) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	if uint32(request.Method) == c.method.Load() {
		return wire.Failed(wire.ErrOverloaded), nil
	}
	return c.Network.Call(ctx, address, request)
}

// Another machine with the same credential can be the cause, for as long as it likes.
func TestAClientThatServersTurnAwayIsNotFencedByARecall(t *testing.T) {
	for name, method := range map[string]uint16{"writes": wire.Write.ID, "commits": wire.Commit.ID} {
		t.Run(name, func(t *testing.T) {
			var refused atomic.Uint32
			options := sim.Options{Configure: func(config *client.Config) {
				if config.Name == "a" {
					config.Network = crowded{config.Network, &refused}
				}
			}}
			runWith(t, options, func(w *world) {
				w.save(w.a, "frame", nil)
				f, frame := w.open(w.a, "frame", os.O_RDWR), noise(1, mib)
				w.write(f, 0, frame[:1])
				refused.Store(uint32(method))
				w.write(f, 0, frame)
				time.AfterFunc(3*wire.FenceAfter, func() { refused.Store(0) })
				other := w.open(w.b, "frame", os.O_RDWR)
				w.write(other, mib, []byte("b"))
				w.ok(other.Close(w.ctx))
				w.ok(f.Close(w.ctx))
				w.holds(w.b, "frame", append(frame, 'b'))
			})
		})
	}
}

// The writer's commit takes 3.5 s. Unasked, it begins a second after the write.
func TestASnapshotThatWasTurnedAwayStillAsksTheWriters(t *testing.T) {
	const flush = 4 * time.Second
	var refused atomic.Uint32
	options := sim.Options{Configure: func(config *client.Config) { config.Network = crowded{config.Network, &refused} }}
	runWith(t, options, func(w *world) {
		w.mkdir(w.b, "shot")
		w.save(w.b, "shot/frame", []byte("old"))
		shot, arrived := w.stat(w.a, "shot").Node, make(chan struct{})
		begin := sync.OnceFunc(func() { time.AfterFunc(3500*time.Millisecond, func() { close(arrived) }) })
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From != "b" || call.Request.Method != wire.Commit.ID {
				return simnet.Fate{}
			}
			begin()
			return simnet.Fate{HoldRequest: arrived}
		})
		w.write(w.open(w.b, "shot/frame", os.O_RDWR), 0, []byte("new"))
		refused.Store(uint32(wire.CreateSnapshot.ID))
		time.AfterFunc(flush+time.Millisecond, func() { refused.Store(0) })
		w.ok(second(w.a.CreateSnapshot(w.ctx, shot, "s", client.SnapshotOptions{Flush: flush})))
		w.holds(w.a, "shot/.snap/s/frame", []byte("new"))
	})
}
