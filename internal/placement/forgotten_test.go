package placement

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestOnlyAPendingRecoveryFormsGroupsThatStoresReport(t *testing.T) {
	f := newFarm(t)
	f.join(Replicas, "")
	f.settle()
	for _, held := range []*pb.GroupStatus{
		{Id: 1000, Unshared: true},
		{Id: columnID(1000, 0), Unshared: true, DataColumns: 1, ParityColumns: 2},
	} {
		health := f.health()
		health[1].Status.Groups = append(health[1].Status.Groups, held)
		for _, f.policy.Keeping = range []bool{false, true} {
			if formed := len(Plan(f.Map, health, f.policy).GetGroups()); formed > 0 != f.policy.Keeping {
				t.Errorf("a report of group %d has formed %d groups; a recovery is pending: %v", held.Id, formed, f.policy.Keeping)
			}
		}
	}
}
