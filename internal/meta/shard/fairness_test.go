package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

func asRender(ctx context.Context, serial uint64) context.Context {
	return wire.WithCaller(ctx, credential.Holder{Role: credential.Render, Serial: serial})
}

// Each read takes a millisecond. The flood needs no right to the inodes, since it is refused only in its turn.
func TestAFloodOfReadsHoldsUpNoOtherCredential(t *testing.T) {
	for name, inodes := range map[string]uint64{"one inode": 1, "many inodes": 2000} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCrowds()
				read := func(serial, ino uint64) {
					if leave, err := c.enter(asRender(t.Context(), serial), ino); err == nil {
						time.Sleep(time.Millisecond)
						leave()
					}
				}
				var flood sync.WaitGroup
				defer flood.Wait()
				for i := range uint64(12_000) {
					flood.Go(func() { read(1, i%inodes) })
				}
				time.Sleep(10 * time.Millisecond)
				for i := range uint64(10) {
					began := time.Now()
					if read(2, i*199%inodes); time.Since(began) > 10*time.Millisecond {
						t.Errorf("a read by another credential took %v", time.Since(began))
					}
				}
			})
		})
	}
}

func TestCallersWhoGiveUpLoseNoTurnAndAddNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := turns[int]{width: 2, spare: 1}
		var all atomic.Int32
		var each [3]atomic.Int32
		var callers sync.WaitGroup
		for i := range 3000 {
			callers.Go(func() {
				time.Sleep(time.Duration(rand.N(300)) * time.Millisecond)
				patience := time.Hour
				if i%4 != 0 {
					patience = time.Duration(rand.N(50)) * time.Millisecond // It often ends just as a turn comes.
				}
				ctx, cancel := context.WithTimeout(asRender(t.Context(), uint64(i%3)), patience)
				defer cancel()
				leave, err := line.enter(ctx, 0)
				if err != nil {
					if patience == time.Hour {
						t.Error("a caller's turn never came")
					}
					return
				}
				if together, own := all.Add(1), each[i%3].Add(1); together > 3 || own > 2 {
					t.Errorf("%d act at once, and %d with one credential", together, own)
				}
				time.Sleep(time.Millisecond)
				all.Add(-1)
				each[i%3].Add(-1)
				leave()
			})
		}
		if callers.Wait(); len(line.lines) != 0 {
			t.Error("the line is left")
		}
	})
}
