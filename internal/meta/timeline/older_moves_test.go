package timeline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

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
		u.Apply(u.state, uint64(i+1), kv.Encode(nil, u.raiseCommand(to)))
	}
	if got := u.latestArrival(u.state, moved, shot); got <= snapshot || got >= u.next() {
		t.Errorf("it came between the snapshots %d and %d, and is taken to have come at %d", snapshot, u.next(), got)
	}
}

func TestAMoveByTheFirstReleasesCountsAfterAnUpgrade(t *testing.T) {
	checkOlderMove(t, level.Three)
}

func TestAMoveByTheFirstReleasesCountsAfterTwoUpgrades(t *testing.T) {
	checkOlderMove(t, level.Two, level.Three, level.Four)
}

func TestOnlyAClusterThatMayLackMovesPaysForThem(t *testing.T) {
	for name, c := range map[string]struct {
		origin           level.Level
		backup, lostAt   uint64
		from, to         level.Level
		notesThePosition bool
	}{
		"of the first releases":      {level.Disk5, 0, 0, level.Three, level.Four, true},
		"restored, so of any origin": {level.One, 7, 0, level.Three, level.Four, true},
		"of a later release":         {level.One, 0, 0, level.Three, level.Four, false},
		"with a position noted":      {level.Disk6, 7, 9, level.Three, level.Four, false},
		"beside level 3 replicas":    {level.Disk6, 0, 0, level.Two, level.Three, false},
		"at the raise after that":    {level.Disk6, 7, 0, level.Four, level.Four + 1, false},
	} {
		m := &Machine{
			Origin: func() level.Level { return c.origin }, roster: &pb.Cluster{RestoredFrom: c.backup},
			totals: &pb.TimelineTotals{Level: int32(c.from), LostMovesUntil: c.lostAt},
		}
		if got := m.raiseCommand(c.to).LostMoves; got != c.notesThePosition {
			t.Errorf("a cluster %s notes the position: %v", name, got)
		}
	}
}
