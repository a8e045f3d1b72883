package mount

import (
	"maps"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func TestATimeMeansTheSameSnapshotInTheDirectoriesBelow(t *testing.T) {
	const show, sequence, shot, former = 30, 20, 10, 40
	at := func(number, dir uint64, second int64) client.Snapshot {
		return client.Snapshot{Sequence: number, Dir: dir, Created: time.Unix(second, 0)}
	}
	all := []client.Snapshot{at(1, former, 0), at(2, shot, 0), at(3, sequence, 0), at(4, show, 0), at(5, show, 0), at(6, show, 2), at(7, shot, 9)}
	got := map[string]uint64{}
	for name, snapshot := range nameByTime(all, []uint64{shot, sequence, show}) {
		got[name[len("@GMT-1970.01.01-00.00."):]] = snapshot.Sequence
	}
	if want := (map[string]uint64{"00": 4, "01": 5, "02": 6, "03": 3, "04": 2, "05": 1, "09": 7}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
