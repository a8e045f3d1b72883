package timeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A restore begins another history, which its rosters name. An operator may go back and forth between
// histories until one is accepted, so the meta nodes may have rosters and data of several. The timeline's disks
// decide. A recovery begins no era before every crew is of their history, since it would mend the difference away.

// rosters has those that the meta nodes have stored, by address. It lacks those that have not answered.
type rosters map[string]*pb.Cluster

// mostAreOf reports whether a majority of a crew has rosters of a history.
func (r rosters) mostAreOf(crew *pb.Crew, history *pb.Cluster) bool {
	count := 0
	for _, seat := range crew.GetSeats() {
		if theirs := r[seat.Address]; theirs != nil && roster.SameHistory(theirs, history) {
			count++
		}
	}
	return 2*count > len(crew.GetSeats())
}

func (l *leader) askRosters(current *pb.Cluster) rosters {
	ctx, cancel := context.WithTimeout(l.ctx, wire.HeartbeatEvery)
	defer cancel()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Metas, l.router.Cluster().Metas))))
	answers := make([]*pb.Cluster, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() { answers[i], _ = wire.Hello.Call(ctx, l.router.Node, address, &pb.Empty{}) }) // Some nodes are gone.
	}
	calls.Wait()
	stored := rosters{}
	for i, address := range addresses {
		if answers[i].GetId() == current.Id {
			stored[address] = answers[i]
		}
	}
	return stored
}

// agreeOnHistory returns nil once the timeline's roster is the newest, and every crew is of its history.
func (l *leader) agreeOnHistory() error {
	current, _ := l.crews()
	stored := l.askRosters(current)
	own, other := current, current
	for _, theirs := range append(slices.Collect(maps.Values(stored)), l.router.Cluster()) {
		if roster.SameHistory(theirs, current) && roster.Supersedes(theirs, own) {
			own = theirs
		} else if !roster.SameHistory(theirs, current) && roster.Supersedes(theirs, other) {
			other = theirs
		}
	}
	switch {
	case own != current: // It may have shards that were added in the time that the timeline has lost.
		return cmp.Or(l.changeRoster(l.ctx, own, nil), errRosterChanged)
	case other != current && stored.mostAreOf(roster.CrewOf(other, realm.Timeline), other):
		return fmt.Errorf("an operator: %s have another timeline, %s. Stop the meta nodes of one of the two",
			strings.Join(roster.Addresses(roster.CrewOf(other, realm.Timeline)), ", "), origin(other))
	case other != current:
		note := &pb.StoreNote{RosterVersion: other.Version, Revoked: other.Revoked, Levels: other.Levels}
		return cmp.Or(l.changeRoster(l.ctx, roster.WithNote(current, note), nil), errRosterChanged)
	}
	for shard := range realm.Shard(current.Open) {
		crew := roster.CrewOf(current, shard+1)
		if stored.mostAreOf(crew, current) {
			continue
		}
		for _, address := range roster.Addresses(crew) {
			if theirs := stored[address]; theirs != nil && !roster.SameHistory(theirs, current) {
				return errMixed(crew, theirs, current)
			}
		}
		return fmt.Errorf("an answer from shard %d", shard+1)
	}
	return nil
}

var errRosterChanged = errors.New("the meta nodes' answers to a new roster")

func origin(history *pb.Cluster) string {
	if history.RestoredFrom == 0 {
		return "from no backup"
	}
	return fmt.Sprint("from backup ", history.RestoredFrom)
}

func errMixed(crew *pb.Crew, theirs, current *pb.Cluster) error {
	from := origin(theirs)
	if theirs.RestoredFrom == current.RestoredFrom {
		from = "not yet known to be from this restore"
	}
	return fmt.Errorf("an operator: the data of %s is %s, but the timeline's is %s. Stop every meta node, and either restore "+
		"the same backup on all, with --set-aside where data is left, or give each its former directory",
		strings.Join(roster.Addresses(crew), ", "), from, origin(current))
}
