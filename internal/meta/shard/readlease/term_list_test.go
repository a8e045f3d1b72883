package readlease

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTheHoldEndsWhenEveryListedSessionKnowsTheLeader(t *testing.T) {
	onBench(t, func(b *bench) {
		waitAfter := func(claims map[realm.Session]uint64) time.Duration {
			b.table = New(3)
			b.table.HoldOnlyFor(map[realm.Session]bool{reader: true, writer: true})
			for session, term := range claims {
				b.table.NoteClaim(session, &pb.LeaseClaim{Term: term})
			}
			return b.wait(b.recall(shot))
		}
		want(b, "the wait when both know", waitAfter(map[realm.Session]uint64{reader: 3, writer: 3}), 0)
		want(b, "the wait when one does not", waitAfter(map[realm.Session]uint64{reader: 2, writer: 3, 9: 3}), wire.LeaseTerm)
	})
}

func TestASessionHasTermsOnlyWhileItIsStored(t *testing.T) {
	onBench(t, func(b *bench) {
		var mu sync.Mutex
		stored, complete, failing := false, false, true
		list := NewTermList(nil)
		go list.Keep(b.Context(), func(change *pb.ShardCommand_ListTerms) error {
			mu.Lock()
			defer mu.Unlock()
			if failing {
				return errors.New("the group is busy")
			}
			stored, complete = stored && len(change.Remove) == 0 || len(change.Add) > 0, change.Complete
			return nil
		})
		check := func(when string, listed bool) {
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			want(b, "stored "+when, stored, listed)
			want(b, "a term "+when, list.Extend(reader), listed)
			want(b, "complete "+when, complete, !failing)
			failing = false
		}
		list.Add(b.Context(), reader)
		check("while commits fail", false)
		time.Sleep(wire.LeaseTerm)
		check("after that", true)
		time.Sleep(listedFor - time.Millisecond)
		check("after a pause", true)
		time.Sleep(listedFor + wire.LeaseTerm)
		check("when it is idle", false)
	})
}
