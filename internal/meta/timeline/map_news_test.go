package timeline

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestWhatAnOlderMapLacksIsWorkedOutOnce(t *testing.T) {
	var news mapNews
	cluster := &placement.Map{}
	for position := uint64(1); position <= 2*maxMapNews; position++ {
		cluster = cluster.With(&pb.MapChange{Position: position, Groups: []*pb.Group{{Id: uint32(position), Changed: position}}})
		previous := realm.Position(position - 1)
		first := news.since(cluster, previous)
		if news.since(cluster, 0); news.since(cluster, previous) != first {
			t.Fatalf("at %d it was worked out twice", position)
		}
		for known := range cluster.Position + 2 {
			if got := news.since(cluster, known); !proto.Equal(got, cluster.Since(known)) || len(news.answers) > maxMapNews {
				t.Fatalf("from %d to %d: %v, with %d answers kept", known, position, got, len(news.answers))
			}
		}
	}
}
