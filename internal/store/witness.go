package store

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Metas that start on old disks would have the store delete all that was saved since. So
// the store keeps the latest point that it has heard from each group (see wire.Includes),
// and acts on no word from a new leader until the group has vouched for that point. One that
// cannot begins a recovery, and only the new era ends the evidence.

const (
	// witnessFile holds a pb.LogPoints, and then its checksum.
	witnessFile = stampFile + ".seen"
	// saveWitnessEvery is how much of the latest history a crash can take from that file.
	saveWitnessEvery = time.Second

	timelineGroup = uint32(realm.Timeline)
)

// witness outlasts the store's incarnations.
type witness struct {
	mu      sync.Mutex
	points  map[uint32]*pb.LogPoint // By group.
	unsaved bool
}

func (w *witness) seen(group uint32) *pb.LogPoint {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.points[group]
}

// note takes the point with which a group has answered, after it was shown another.
func (w *witness) note(group uint32, shown, answered *pb.LogPoint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if latest := wire.Latest(w.points[group], shown, answered); !proto.Equal(latest, w.points[group]) {
		w.points[group], w.unsaved = latest, true
	}
}

// loadWitness knows only the era if the file is missing or damaged, and nothing without a stamp.
func (d *directory) loadWitness() *witness {
	w := &witness{points: map[uint32]*pb.LogPoint{}}
	if d.stamp == (stamp{}) {
		return w
	}
	if saved := (&pb.LogPoints{}); d.readMessage(witnessFile, saved) == nil {
		maps.Copy(w.points, saved.Groups)
	}
	if era := d.era(); era > w.points[timelineGroup].GetEra() {
		w.points[timelineGroup] = &pb.LogPoint{Era: era, Position: era}
	}
	return w
}

// saveWitness has one caller at a time.
func (d *directory) saveWitness(w *witness) error {
	w.mu.Lock()
	points, unsaved := maps.Clone(w.points), w.unsaved
	w.unsaved = false
	w.mu.Unlock()
	if !unsaved {
		return nil
	}
	if err := d.writeMessage(witnessFile, &pb.LogPoints{Groups: points}); err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.unsaved = true
		return fmt.Errorf("stamping %s: %w", d.path, err)
	}
	return nil
}

// witnessLoop saves at once, and for the last time as the store stops. A full disk does not
// stop the store, which must serve on to get room again.
func (s *store) witnessLoop(ctx context.Context, dir *directory) {
	for last := false; ; last = wire.Sleep(ctx, saveWitnessEvery) != nil {
		if err := dir.saveWitness(s.witness); err != nil {
			s.log.Debug("could not note how far the metadata has got", "error", err)
		}
		if last {
			return
		}
	}
}

// trust returns nil if the store may act on what a shard has said at some point of its log.
func (s *store) trust(ctx context.Context, shard uint32, point *pb.LogPoint) error {
	if point.GetReign() != s.witness.seen(shard).GetReign() {
		if err := s.meetLeader(ctx, shard); err != nil {
			return err
		}
	}
	seen := s.witness.seen(shard)
	if point.GetReign() != seen.GetReign() {
		return wire.Unavailable("shard %d has another leader by now", shard)
	}
	s.witness.note(shard, nil, point)
	return nil
}

// meetLeader has a shard's new leader vouch for what the store has heard of the shard. The
// timeline must do likewise, since it may have lost a snapshot that the shard had yet to apply.
func (s *store) meetLeader(ctx context.Context, shard uint32) error {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	if _, err := wire.Vouch.Ask(ctx, s.router, realm.Timeline, &pb.VouchRequest{Store: s.id, Seen: s.witness.seen(timelineGroup)}); err != nil {
		return err
	}
	header := s.header(shard)
	reply, err := wire.Judge.Ask(ctx, s.router, realm.Shard(shard), &pb.JudgeRequest{Header: header})
	if err == nil {
		s.witness.note(shard, header.Seen, reply.Point)
	}
	return err
}

// header opens a request for a shard's verdicts.
func (s *store) header(shard uint32) *pb.Header {
	position, _ := s.ledger.position()
	return &pb.Header{Shard: shard, Position: position, Seen: s.witness.seen(shard)}
}
