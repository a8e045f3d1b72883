package console

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// A verdict is on a snapshot, but its row stands for the live shot. So a complete shot is compared with
// its snapshot again and again. That reads only what has changed, and never waits for the reading of frames.

const (
	// compareStep is the least time between two comparisons.
	compareStep = 20 * time.Millisecond
	// comparisonLife is for how many rounds one is trusted. That matters when a page comes back after a while.
	comparisonLife = 5
	// maxCompared is the memory for one. A shot that needs more has surely changed.
	maxCompared = 16 << 20
)

// compareEvery returns about how long a round takes, with the wait for the page's next poll.
func compareEvery(shots int) time.Duration { return 3*time.Second + time.Duration(shots)*compareStep }

// comparison says whether the live shot differed from a snapshot, in anything that may bear on a verdict.
type comparison struct {
	sequence uint64
	at       time.Time
	differs  bool
	err      error
}

func compareWithLive(ctx context.Context, l *link, dir, sequence uint64) comparison {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	var memory atomic.Int64
	reserve := func(bytes int) error {
		if memory.Add(int64(bytes)) > maxCompared {
			return syscall.ENOMEM
		}
		return nil
	}
	result := comparison{sequence: sequence, at: time.Now()}
	changes, err := l.Diff(ctx, client.Place{Dir: client.Node{Ino: dir}}, sequence, 0, client.DiffOptions{Reserve: reserve})
	if errors.Is(err, syscall.ENOMEM) {
		result.differs = true
	} else if result.err = err; err == nil {
		result.differs, result.err = l.mayCount(ctx, client.Node{Ino: dir}, changes)
	}
	return result
}

// compareAll makes a round of the complete shots whenever a page has asked.
func (c *checker) compareAll(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case l := <-c.wakeComparing:
			for k, sequence := range c.complete() {
				result := compareWithLive(ctx, l, k.dir, sequence)
				c.mu.Lock()
				if result.at.After(k.compared.at) {
					k.compared = result
				}
				c.mu.Unlock()
				if wire.Sleep(ctx, compareStep) != nil {
					return
				}
			}
		}
	}
}

// complete returns the checks that have that verdict, each with the sequence of its snapshot.
func (c *checker) complete() map[*check]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := map[*check]uint64{}
	for _, k := range c.checks {
		if k.verdict.isReady() {
			all[k] = k.verdict.Sequence
		}
	}
	return all
}
