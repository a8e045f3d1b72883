package timeline

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard that is added cannot replay the events, which are long forgotten. It has
// no need to: no earlier snapshot holds anything of it. So it copies the tree, the
// snapshots, the sessions and the map as of one position, and follows from there.
// No later event is forgotten meanwhile, since that waits for every shard.

// seeding is the timeline's state at one position. There is one at most, because
// shards are added one at a time. A new leader makes the shard begin again.
type seeding struct {
	shard    uint32
	position uint64
	era      uint64
	level    int32
	cursor   *kv.Cursor
}

func (l *leader) seed(request *pb.FollowRequest) (*pb.Events, error) {
	l.seedMu.Lock()
	defer l.seedMu.Unlock()
	if l.ctx.Err() != nil {
		return nil, wire.NotLeader("")
	}
	if l.seeding == nil || l.seeding.shard != request.Shard {
		l.dropSeeding()
		l.group.View(func(state pebble.Reader) {
			m := l.machine
			l.seeding = &seeding{request.Shard, m.totals.Position, m.era(), m.totals.Level, kv.Open(state, prefix, prefix.End())}
		})
	}
	page := &pb.Seed{From: request.Seeded, To: &pb.SeedMark{Position: l.seeding.position}, Era: l.seeding.era, Level: l.seeding.level}
	if page.From.GetPosition() != l.seeding.position {
		page.From = &pb.SeedMark{Position: l.seeding.position}
	}
	cursor, size := l.seeding.cursor, 0
	for more := cursor.SeekGE(page.From.Key); more; {
		key := kv.Key(cursor.Key())
		if size >= maxEventBytes {
			page.To.Key = bytes.Clone(key)
			break
		}
		if size += len(key) + len(cursor.Value()); sow(page, key, cursor.Value()) {
			more = cursor.Next()
		} else {
			more = cursor.SeekGE(key[:len(prefix)+1].End())
		}
	}
	if err := cursor.Error(); err != nil {
		return nil, err // Or a part of the state would pass for all of it.
	}
	return &pb.Events{Seed: page, Secret: l.secret}, nil
}

// sow adds a record to a page, unless it is of a kind that shards do not need.
func sow(page *pb.Seed, key kv.Key, value []byte) bool {
	switch {
	case bytes.HasPrefix(key, dirKeys):
		if dir := kv.Decode[pb.TimelineDir](value); dir.Parent != 0 {
			page.Dirs = append(page.Dirs, &pb.Decision_Move{Dir: key.LastUint(), Parent: dir.Parent, Name: dir.Name})
		}
	case bytes.HasPrefix(key, snapshotKeys), bytes.HasPrefix(key, pinKeys):
		page.Snapshots = append(page.Snapshots, kv.Decode[pb.Snapshot](value))
	case bytes.HasPrefix(key, sessionKeys):
		session := kv.Decode[pb.TimelineSession](value)
		page.Sessions = append(page.Sessions, &pb.Seed_Session{Id: key.LastUint(), Decided: session.Decided, Credential: session.Session.GetHolder().GetSerial()})
	case bytes.HasPrefix(key, quotaKeys):
		page.Quotas = append(page.Quotas, kv.Decode[pb.Quota](value))
	case bytes.HasPrefix(key, mapKeys):
		page.Map = append(page.Map, kv.Decode[pb.MapChange](value))
	default:
		return false
	}
	return true
}

// endSeeding lets go of the old state.
func (l *leader) endSeeding() {
	l.seedMu.Lock()
	defer l.seedMu.Unlock()
	l.dropSeeding()
}

func (l *leader) dropSeeding() {
	if l.seeding != nil {
		l.seeding.cursor.Close()
		l.seeding = nil
	}
}
