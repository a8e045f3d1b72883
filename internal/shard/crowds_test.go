package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each read takes a millisecond, and 1,000 readers come for each of ten directories.
func TestALaunchRunsFewReadsAtOnceAndOthersGoPastIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directories = 10
		c := newCrowds()
		var mu sync.Mutex
		var running, most int
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			running += change
			most = max(most, running)
		}
		read := func(ino uint64) (waited time.Duration) {
			began := time.Now()
			leave, err := c.enter(t.Context(), ino)
			if err != nil {
				t.Error(err)
				return 0
			}
			defer leave()
			waited = time.Since(began)
			count(1)
			time.Sleep(time.Millisecond)
			count(-1)
			return waited
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		for i := range 1000 * directories {
			readers.Go(func() { read(uint64(i % directories)) })
		}
		time.Sleep(10 * time.Millisecond)
		mu.Lock()
		most = running
		mu.Unlock()
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		if most != 1 || !c.isLarge(0) {
			t.Errorf("%d of the crowd read at once, and it counts as large: %v", most, c.isLarge(0))
		}
		if waited := read(directories); waited != 0 || c.isLarge(directories) {
			t.Errorf("a lone reader waited %v", waited)
		}
		for range 2 * maxReaders {
			readers.Go(func() {
				if waited := read(directories); waited > 100*time.Millisecond {
					t.Errorf("one of a few readers of another directory waited %v", waited)
				}
			})
		}
	})
}
