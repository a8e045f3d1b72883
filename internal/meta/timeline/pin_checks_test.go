package timeline

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestTasksShareOnlyARoundThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checks pinChecks
		var asked []uint64
		outcomes, changes := make(chan error), make(chan bool, 100)
		task := func(position uint64) {
			changed, err := checks.share(t.Context(), 1, position, func(position uint64) (bool, error) {
				asked = append(asked, position)
				return len(asked) > 1, <-outcomes // The tree changes during the first round.
			})
			if err == nil {
				changes <- changed
			}
		}
		go task(1)
		synctest.Wait()
		for position := range uint64(50) {
			go task(position)
		}
		synctest.Wait()
		if outcomes <- nil; <-changes {
			t.Error("the first task was told of a change")
		}
		if synctest.Wait(); len(changes) > 0 {
			t.Fatal("a task took an answer from before it asked")
		}
		outcomes <- errors.New("this task's caller has gone")
		outcomes <- nil
		if synctest.Wait(); len(changes) != 49 || !<-changes || len(asked) != 3 || asked[2] != 49 {
			t.Errorf("%d tasks have answers, from rounds at the positions %v", len(changes), asked)
		}
	})
}
