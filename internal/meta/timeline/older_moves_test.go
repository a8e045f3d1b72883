package timeline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// checkOlderMove has level.Disk6 move a directory into a shot, and then goes through some levels.
func checkOlderMove(t *testing.T, levels ...level.Level) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	u := update{Machine: &Machine{Origin: func() level.Level { return level.Disk6 }}, state: kv.NewState(db)}
	_ = u.Load(u.state)
	u.state.Omit(omittedAt[level.Disk6])
	const shot, moved, snapshot = uint64(realm.Root) + 1, uint64(realm.Root) + 2, 10
	u.placeDir(shot, &pb.TimelineDir{}, uint64(realm.Root), nil)
	u.placeDir(moved, &pb.TimelineDir{}, uint64(realm.Root), nil)
	u.totals.Position = snapshot
	u.placeDir(moved, readDir(u.state, moved), shot, nil)
	for i, to := range levels {
		u.Apply(u.state, uint64(i+1), kv.Encode(nil, &pb.TimelineCommand{What: &pb.TimelineCommand_Raise{Raise: int32(to)}}))
	}
	if got := u.latestArrival(u.state, moved, shot); got <= snapshot || got >= u.next() {
		t.Errorf("it came between the snapshots %d and %d, and is taken to have come at %d", snapshot, u.next(), got)
	}
}

func TestAMoveByTheFirstReleasesCountsAfterAnUpgrade(t *testing.T) {
	checkOlderMove(t, level.Three)
}

func TestAMoveByTheFirstReleasesCountsAfterTwoUpgrades(t *testing.T) {
	known.Bug(t, "first-releases-moves-are-unknown", func(t *testing.T) { checkOlderMove(t, level.Two, level.Three) })
}
