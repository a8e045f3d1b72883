package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/internal/wire"
)

func TestCrowdAtOneKeyLeavesTheOthersFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readers, done := turns[int]{width: 3}, make(chan struct{})
		var entered [2]atomic.Int32
		for _, key := range []int{0, 0, 0, 0, 0, 1} {
			go func() {
				if leave, err := readers.enter(t.Context(), key); err == nil {
					entered[key].Add(1)
					<-done
					leave()
				}
			}()
			synctest.Wait()
		}
		if entered[0].Load() != 3 || entered[1].Load() != 1 {
			t.Errorf("%d and %d were let in", entered[0].Load(), entered[1].Load())
		}
		close(done)
		synctest.Wait()
		if entered[0].Load() != 5 || len(readers.lines) != 0 {
			t.Errorf("%d had a turn, and %d lines are left", entered[0].Load(), len(readers.lines))
		}
	})
}

func TestAnUrgentCallerGoesAheadOfOthersWithItsCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers turns[int]
		leave, _ := readers.enter(t.Context(), 0)
		order := make(chan wire.Priority, 2)
		for _, priority := range []wire.Priority{wire.Background, wire.Urgent} {
			go func() {
				if leave, err := readers.enter(wire.WithPriority(t.Context(), priority), 0); err == nil {
					order <- priority
					leave()
				}
			}()
			synctest.Wait()
		}
		leave()
		if first, second := <-order, <-order; first != wire.Urgent || second != wire.Background {
			t.Errorf("the priorities went in the order %d, %d", first, second)
		}
	})
}
