package timeline

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestHeightsAreWorkedOutInPagesAndAcrossRestarts(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	load := func(state *kv.State, origin level.Level) update {
		m := &Machine{Origin: func() level.Level { return origin }}
		_ = m.Load(state)
		return update{Machine: m, state: state}
	}
	older, newer := load(kv.NewState(db), level.Disk5), load(kv.NewState(db), level.One)
	random, dirs := rand.New(rand.NewPCG(1, 2)), []uint64{uint64(realm.Root)}
	for _, n := range random.Perm(2*dirsInPage + 10) { // So a child may have a lower number than its parent.
		ino, parent := uint64(realm.Root)+1+uint64(n), dirs[random.IntN(len(dirs))]
		older.placeDir(ino, &pb.TimelineDir{}, parent, nil)
		newer.placeDir(ino, &pb.TimelineDir{}, parent, nil)
		dirs = append(dirs, ino)
	}
	var commands uint64
	for ; older.level() == level.Disk5; older = load(older.state, level.Disk5) {
		commands++
		older.Apply(older.state, commands, kv.Encode(nil, &pb.TimelineCommand{What: &pb.TimelineCommand_Raise{Raise: int32(level.Two)}}))
	}
	if commands != 3 {
		t.Errorf("it took %d commands", commands)
	}
	for _, ino := range dirs {
		got, want := &pb.TimelineDir{Branches: readDir(older.state, ino).Branches}, &pb.TimelineDir{Branches: readDir(newer.state, ino).Branches}
		if !proto.Equal(got, want) {
			t.Fatalf("directory %d has %v, not %v", ino, got, want)
		}
	}
}
