package workers

import (
	"testing"
	"testing/synctest"
)

// The bubble also fails the test if a worker outlives Wait.
func TestJobsRunSideBySideAndFewWorkersStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		defer pool.Wait()
		for _, round := range []struct{ jobs, spare int }{{3, 3}, {2, 3}, {2 * maxSpare, maxSpare}} {
			begun, finish := make(chan bool, round.jobs), make(chan bool)
			for range round.jobs {
				pool.Go(func() { begun <- true; <-finish })
			}
			synctest.Wait()
			running := len(begun)
			close(finish)
			synctest.Wait()
			if running != round.jobs || len(pool.spare) != round.spare {
				t.Errorf("%d of %d jobs ran at once, and %d workers stay, want %d", running, round.jobs, len(pool.spare), round.spare)
			}
		}
	})
}
