package conn

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// witness keeps the latest point of each shard's log that the client has heard of, and every
// request shows it. So a shard that has gone back finds out, and begins a recovery, before it
// takes the number of a lost inode for that of a new one. The zero value is ready.
type witness struct {
	mu     sync.Mutex
	points map[realm.Shard]*pb.LogPoint
}

func (w *witness) seen(shard realm.Shard) *pb.LogPoint {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.points[shard]
}

// note takes the point in a reply, if it has one.
func (w *witness) note(shard realm.Shard, request, reply any) {
	answered, ok := reply.(interface{ GetPoint() *pb.LogPoint })
	if !ok {
		return
	}
	shown := request.(interface{ GetHeader() *pb.Header }).GetHeader().GetSeen()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.points == nil {
		w.points = map[realm.Shard]*pb.LogPoint{}
	}
	w.points[shard] = wire.Latest(w.points[shard], shown, answered.GetPoint())
}

// SavePoints returns the witness's points for another program. Each is an encoded pb.LogPoint.
func (c *Conn) SavePoints() map[realm.Shard][]byte {
	c.witness.mu.Lock()
	defer c.witness.mu.Unlock()
	saved := map[realm.Shard][]byte{}
	for shard, point := range c.witness.points {
		if point != nil {
			saved[shard], _ = proto.Marshal(point) // It has been through the wire.
		}
	}
	return saved
}

// RestorePoints undoes SavePoints, before any call to a shard.
func (c *Conn) RestorePoints(saved map[realm.Shard][]byte) (err error) {
	c.witness.points = map[realm.Shard]*pb.LogPoint{}
	for shard, point := range saved {
		c.witness.points[shard] = &pb.LogPoint{}
		err = errors.Join(err, proto.Unmarshal(point, c.witness.points[shard]))
	}
	return err
}
