package placement

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Store 2 has started on an empty disk and has yet to catch up when store 1 falls silent.
// The timeline's leader is new, so it has not seen that start.
func TestAClientMayWaitForTheOnlyCopyUnderANewLeader(t *testing.T) {
	known.Bug(t, "fenced-while-waiting-for-the-only-copy", func(t *testing.T) {
		f := newRacks(t, 3, 1)
		f.policy.OutAfter = DefaultOutAfter
		f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: 2, Domain: "rack1", Capacity: 1 << 40}}})
		f.behind[2], f.silent[1] = true, true
		if f.settle(); !f.MayWaitForStore(f.Groups[0], f.policy.Now.Add(2*AbsentAfter)) {
			t.Error("a client that waits for store 1 is fenced")
		}
	})
}
