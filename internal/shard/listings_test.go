package shard

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestSnapshotsShareTheMapOfAFileUntilItChanges(t *testing.T) {
	w := newWorld(t)
	w.mkdir("shot")
	old := w.write("shot/frame")
	first, second := w.snapshot("shot"), w.snapshot("shot")
	rewritten := w.write("shot/frame")
	third, ino := w.snapshot("shot"), w.ino("shot/frame")

	l := &leader{briefMaps: cache.New[mapKey, *pb.ListReply_Map](briefMapBytes)}
	for _, read := range []struct {
		at     uint64
		want   *pb.Version
		cached bool
	}{{first.Sequence, old, false}, {second.Sequence, old, true}, {third.Sequence, rewritten, false}, {0, rewritten, true}} {
		r, at := w.read(ino), realm.Position(read.at)
		file := r.Inode(ino, at)
		if read.cached {
			r = r.Read(nil) // Reading the map again would panic.
		}
		got := l.briefMap(r, file, at).Objects
		if len(got) != 1 || !proto.Equal(got[0].Version, read.want) {
			t.Errorf("at %d the map is %v, want one object with version {%v}", at, got, read.want)
		}
	}
}
