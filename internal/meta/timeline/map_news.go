package timeline

import (
	"sync"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxMapNews bounds the answers that are kept, since callers choose what they claim to know.
const maxMapNews = 64

// mapNews works out once what the holders of each older map lack. After a change every client and store asks that, and a look at
// all the groups for each of them held up the timeline of a large farm for over a second. The zero value is ready.
type mapNews struct {
	mu      sync.Mutex
	cluster *placement.Map
	answers map[realm.Position]*pb.MapChange
}

// since is Map.Since, but nobody may change its result.
func (n *mapNews) since(cluster *placement.Map, known realm.Position) *pb.MapChange {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cluster != cluster || len(n.answers) >= maxMapNews {
		n.cluster, n.answers = cluster, map[realm.Position]*pb.MapChange{}
	}
	if n.answers[known] == nil {
		n.answers[known] = cluster.Since(known)
	}
	return n.answers[known]
}
