package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Everybody keeps the lock for a second, so this also shows that the clock goes on while others wait.
func TestReadersAndWritersOfTheStateTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newStateLock(), time.Now()
		var all sync.WaitGroup
		defer all.Wait()
		come := func(who string, lock, unlock func(), want time.Duration) {
			all.Go(func() {
				lock()
				defer unlock()
				if got := time.Since(start); got != want {
					t.Errorf("%s got the lock after %v, want %v", who, got, want)
				}
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		come("the first reader", l.RLock, l.RUnlock, 0)
		if !l.TryRLock() {
			t.Fatal("a reader was refused beside another")
		}
		l.RUnlock()
		come("the first writer", l.Lock, l.Unlock, time.Second)
		if l.TryRLock() {
			t.Error("a reader went past a writer")
			l.RUnlock()
		}
		come("the second writer", l.Lock, l.Unlock, 3*time.Second)
		for range 100 {
			come("a later reader", l.RLock, l.RUnlock, 2*time.Second)
		}
	})
}

func TestAWriterHasTheStateToItself(t *testing.T) {
	const each, rounds = 4, 500
	l := newStateLock()
	var readers, writers atomic.Int32
	var writes int // For the race detector.
	read := func() {
		defer l.RUnlock()
		readers.Add(1)
		defer readers.Add(-1)
		if before := writes; writers.Load() != 0 || writes != before {
			t.Error("a reader has met a writer")
		}
	}
	var all sync.WaitGroup
	for range each {
		all.Go(func() {
			for range rounds {
				l.Lock()
				if writers.Add(1) != 1 || readers.Load() != 0 {
					t.Error("a writer is not alone")
				}
				writes++
				writers.Add(-1)
				l.Unlock()
			}
		})
		all.Go(func() {
			for range rounds {
				l.RLock()
				if read(); l.TryRLock() {
					read()
				}
			}
		})
	}
	if all.Wait(); writes != each*rounds {
		t.Errorf("%d writes, want %d", writes, each*rounds)
	}
}
