package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

var (
	seeds     = flag.Uint64("seeds", 6, "how many schedules of faults to try")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first")
)

// Under load and random faults no confirmed command is lost, no read is stale
// and no term has two leaders. The seed fixes the faults, not the goroutines' order.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			seededBubble(t, seed, 3+2*int(seed%2), 2, func(c *cluster) { c.torment(seed) })
		})
	}
}

func (c *cluster) torment(seed uint64) {
	c.onLogSync(func(int) error {
		time.Sleep(rand.N(2 * time.Millisecond))
		return nil
	})
	c.up()
	c.net.SetConditions(simnet.Conditions{
		Delay: time.Millisecond, Jitter: 3 * time.Millisecond, Loss: 0.01, Duplicate: 0.03, Late: 0.03, LateBy: 2 * time.Second,
	})
	ctx, stop := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for m := range c.names {
		for group := range c.groups {
			clients.Go(func() { c.load(ctx, m, group) })
		}
	}
	f := faults{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), amnesiac: -1, backups: make([]*vfs.MemFS, len(c.names))}
	for range 40 {
		f.inject()
		time.Sleep(time.Duration(f.random.Int64N(int64(time.Second))) >> f.random.IntN(6))
	}
	c.net.Heal()
	f.startAll()
	c.awaitHealthy(c.all()...)
	stop()
	clients.Wait()
	c.verify(c.all()...)
}

func (c *cluster) load(ctx context.Context, m, group int) {
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(rand.N(20 * time.Millisecond))
		n := c.node(m)
		if n == nil || n.groups[group].Leading() != nil {
			continue
		}
		if i%3 != 0 {
			_ = c.try(m, group, fmt.Sprint(c.names[m], i), 300*time.Millisecond)
			continue
		}
		c.mu.Lock()
		confirmed := uint64(len(c.confirmed[group]))
		c.mu.Unlock()
		if n.groups[group].Barrier(ctx) == nil {
			n.groups[group].View(func(pebble.Reader) {
				if count := n.ledgers[group].count; count < confirmed {
					c.t.Errorf("%s shows %d commands after a barrier, and %d were confirmed before", c.names[m], count, confirmed)
				}
			})
		}
	}
}

// faults lets one member at a time lose its disk, and anything else overlap.
type faults struct {
	*cluster
	random   *rand.Rand
	backups  []*vfs.MemFS
	amnesiac int   // The last member to lose its disk.
	returned *node // The last process to be plugged in again.
}

func (f *faults) inject() {
	m, other := f.random.IntN(len(f.names)), f.random.IntN(len(f.names))
	switch f.random.IntN(14) {
	case 0:
		f.crash(m)
	case 1:
		f.crash(f.all()...)
		f.startAll()
	case 2:
		f.net.Isolate(f.names[m])
	case 3:
		f.net.Cut(f.names[m], f.names[other])
	case 4:
		f.cut([]int{m, other}, slices.DeleteFunc(f.all(), func(x int) bool { return x == m || x == other }))
	case 5:
		f.backups[m] = f.disks[m].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.random})
	case 6, 7, 8:
		if f.mayForget(m) {
			f.replaceDisk(m, f.backups[m])
			f.backups[m] = nil
		}
	case 9, 10:
		f.startAll()
	default:
		f.net.Heal()
	}
}

// mayForget makes a member the one that has lost its disk, if the last has caught up.
func (f *faults) mayForget(m int) bool {
	if last := f.amnesiac; last >= 0 && last != m && (f.node(last) == nil || f.status(last).Recovering || f.replaced(last)) {
		return false
	}
	f.amnesiac = m
	return true
}

// replaced reports whether a member's process has come back after a stand-in, and has yet to notice.
func (f *faults) replaced(m int) bool { return f.node(m) == f.returned }

func (f *faults) startAll() {
	for m := range f.names {
		if f.node(m) == nil {
			f.start(m)
		}
	}
}
