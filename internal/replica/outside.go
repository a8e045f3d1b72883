package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/wire"
)

// A View keeps the applier waiting. This file has two ways to read the state that do not.

// largeState is the size on disk from which reads are expected to miss the cache now and then.
const largeState = 64 << 20

// Prefetch lets a function read the state as the disk has it, a few seconds behind. What it
// reads is then in the cache, so a View or a command that needs it does not hold up the
// whole group while the disk seeks. While the state is small, the function is not called.
func (g *Group) Prefetch(read func(state pebble.Reader)) {
	if d := g.host.disk; d.large.Load() {
		read(d.state)
	}
}

func (d *disk) measureState() { d.large.Store(d.state.Metrics().Total().TablesSize >= largeState) }

// scanPatience is how long a scan waits for its replica to catch up.
const scanPatience = 5 * time.Second

// scans are the calls of Scan that are under way in a group.
type scans struct {
	mu      sync.Mutex
	running map[chan struct{}]context.CancelFunc // Each channel is closed when its scan has ended.
}

// Scan waits until an entry is applied, and then gives a function a frozen state, which it
// may read for as long as it likes. Any member can do that. The function must return soon
// after its context has ended, and Scan then fails.
func (g *Group) Scan(ctx context.Context, applied uint64, read func(ctx context.Context, state pebble.Reader)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var frozen *kv.State
	ended := make(chan struct{})
	waiting, stop := context.WithTimeout(ctx, scanPatience)
	defer stop()
	err := g.Await(waiting, func(pebble.Reader) bool {
		if g.applied >= applied {
			frozen = g.state.FreezeForScan()
			g.scans.set(ended, cancel)
		}
		return frozen != nil
	})
	if err != nil {
		return wire.Unavailable("this replica of group %d has not come to entry %d: %v", g.id, applied, err)
	}
	defer close(ended)
	defer g.scans.set(ended, nil)
	read(ctx, frozen)
	if ctx.Err() != nil {
		err = wire.Unavailable("the scan of group %d was interrupted", g.id)
	}
	return errors.Join(err, frozen.Close())
}

func (s *scans) set(ended chan struct{}, cancel context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == nil {
		s.running = map[chan struct{}]context.CancelFunc{}
	}
	if s.running[ended] = cancel; cancel == nil {
		delete(s.running, ended)
	}
}

// interrupt ends all scans. It comes before the state is replaced, which reaches even what is frozen.
func (s *scans) interrupt() {
	var ends []chan struct{}
	s.mu.Lock()
	for ended, cancel := range s.running {
		cancel()
		ends = append(ends, ended)
	}
	s.mu.Unlock()
	for _, ended := range ends {
		<-ended
	}
}
