package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// fsckProgressEvery is the time between two calls of FsckOptions.Progress.
const fsckProgressEvery = 5 * time.Second

// stage is a part of a check. They come in this order.
type stage int

const (
	readingRecords stage = iota
	comparingCopies
	rechecking
)

// share says how much of some work is done.
type share struct{ done, total uint64 }

// percent stops short of 100, because totals are estimates.
func (s share) percent() uint64 { return min(99, 100*s.done/max(s.total, 1)) }

func (f *fsck) enter(next stage) { f.update(func() { f.stage = next }) }

// showProgress reports until stop is called.
func (f *fsck) showProgress(ctx context.Context, show func(string)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	showing.Go(func() {
		for show != nil && wire.Sleep(ctx, fsckProgressEvery) == nil {
			show(f.progress())
		}
	})
	return func() { cancel(); showing.Wait() }
}

func (f *fsck) progress() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch f.stage {
	case readingRecords:
		var all share
		for _, shard := range f.audits {
			all = share{all.done + shard.done, all.total + shard.total}
		}
		return fmt.Sprintf("Reading the shards' records: about %d%%.", all.percent())
	case comparingCopies:
		copies := share{uint64(f.report.Copies), f.expectedCopies}
		return fmt.Sprintf("Checking the stores' copies: %d of about %d, %d%%.", copies.done, copies.total, copies.percent())
	default:
		return "Looking again at copies that were missing or in excess."
	}
}
