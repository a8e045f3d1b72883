package mirror

import (
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// No diff can begin or end at remains, and they cannot be read whole.
func TestRemainsAreNeitherSentNorABase(t *testing.T) {
	first, last := client.Snapshot{Sequence: 1, Origin: 11}, client.Snapshot{Sequence: 9}
	history := send.History{
		Source: send.Listing{Snapshots: []client.Snapshot{
			first, {Sequence: 2, Origin: 13, Remains: true}, {Sequence: 3, Remains: true}, last,
		}},
		Destination: send.Listing{Snapshots: []client.Snapshot{{Sequence: 5, Origin: 11}, {Sequence: 6, Origin: 13}}},
	}
	common := history.Common()
	if len(common) != 1 || common[0].Source != first {
		t.Fatalf("both sides are said to have %+v", common)
	}
	if pending := pendingAfter(common[0], history); !slices.Equal(pending, []client.Snapshot{last}) {
		t.Errorf("it would send %+v", pending)
	}
}

func TestTheWholeCopyOfRemainsDoesNotExpire(t *testing.T) {
	history := send.History{
		Source:      send.Listing{Snapshots: []client.Snapshot{{Sequence: 1, Origin: 11, Remains: true}, {Sequence: 2, Origin: 13}}},
		Destination: send.Listing{Snapshots: []client.Snapshot{{Sequence: 4, Origin: 9}, {Sequence: 5, Origin: 11}, {Sequence: 6, Origin: 13}}},
	}
	m := Mirror{Config: Config{Keep: time.Hour}}
	if expired := m.expired(history, last(history.Common())); !slices.Equal(expired, history.Destination.Snapshots[:1]) {
		t.Errorf("it would delete %+v", expired)
	}
}
