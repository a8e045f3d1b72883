package replica

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A member whose directory has been filled from a backup (rebuild.go) stays out of Raft, and
// counts as empty, until every member of its crew has been restored from that backup. The first
// member then forces a recovery of those very disks (operator.go). So one node that is restored
// by mistake cannot undo a running crew, and any other disk that returns is left out, even one
// from an earlier restore of the same backup.

// awaitsEra reports whether a disk has been restored, and has not been part of a crew since.
func awaitsEra(id *pb.MetaIdentity) bool { return id.Restored && id.Era == nil }

// unrestored returns the members that a poll has not found restored from this member's backup.
func (h *Host) unrestored(p *poll) []string {
	ids := []*pb.MetaIdentity{p.own}
	for _, reply := range p.replies {
		ids = append(ids, reply.Identity)
	}
	return slices.DeleteFunc(roster.Addresses(h.crew.Load()), func(address string) bool {
		return slices.ContainsFunc(ids, func(id *pb.MetaIdentity) bool {
			return id.Address == address && awaitsEra(id) && id.Roster.GetRestoredFrom() == p.own.Roster.RestoredFrom
		})
	})
}

func (h *Host) awaitedAfterRestore(p *poll) string {
	others := h.unrestored(p)
	if len(others) == 0 {
		return h.address(0) + ", which is starting the restored crew"
	}
	return strings.Join(others, ", ") + ", which must be restored from the same backup as this node, and started. " +
		"If this node was restored by mistake, stop it, move its directory " + dataDir + " away, and put back the one that it had, if any"
}

// beginRestoredEra does nothing if some member fails to answer a second time. The next poll tries again.
func (h *Host) beginRestoredEra(p *poll) error {
	offers := h.pollOthers(h.life, p.heard)
	if len(h.unrestored(offers)) > 0 {
		return nil
	}
	h.log.Warn("the crew starts from a backup", "backup", p.own.Roster.RestoredFrom)
	return h.beginEra(offers)
}

// mayBeOfAnotherHistory reports whether a member must ignore a roster with a higher version than its own. One from
// the other side of a restore may have other seats and shards, and anybody may have kept one. A restored member does
// not know its own history before its timeline has named that, since the same backup may have been restored before.
func mayBeOfAnotherHistory(id *pb.MetaIdentity, news *pb.Cluster) bool {
	return id.Restored || id.Cluster != 0 && !roster.SameHistory(news, id.Roster)
}

// enterHistory gives a restored member its first roster from the timeline.
func (h *Host) enterHistory(ctx context.Context, news *pb.Cluster) error {
	if err := roster.Level(news).Check(); err != nil {
		h.stop(err)
		return err
	}
	if err := h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
		if id.Restored && roster.Supersedes(news, id.Roster) {
			id.Roster, id.Restored = news, false
		}
		return nil
	}); err != nil {
		return err
	}
	return h.Learn(ctx, news)
}

// learnFromFellow is Learn for the roster of one who polls. One of the same era has the same history.
func (h *Host) learnFromFellow(ctx context.Context, asker *pb.MetaIdentity) error {
	if id := h.identity(); id.Restored && id.Era != nil && !asker.GetRestored() && sameEra(asker.GetEra(), id.Era) {
		return h.enterHistory(ctx, asker.Roster)
	}
	return h.Learn(ctx, asker.GetRoster())
}

// takeHistory is for an empty member that is about to get another's data. A roster says which history the data is of.
func takeHistory(id, other *pb.MetaIdentity) {
	if other.Cluster == 0 {
		return
	}
	if !roster.SameHistory(id.Roster, other.Roster) {
		id.Roster = proto.CloneOf(other.Roster)
	}
	id.Restored = other.Restored
}

// watchHistories asks the timeline what to make of such rosters. Only one that runs can tell which history goes on.
func (h *Host) watchHistories() {
	for {
		if _, err := wait(h.life, h, h.otherHistory); err != nil {
			return
		}
		h.compareHistories()
		_ = wire.Sleep(h.life, pollPause)
	}
}

func (h *Host) compareHistories() {
	ctx, cancel := context.WithTimeout(h.life, 2*pollTimeout)
	defer cancel()
	latest, err := h.config.Latest(ctx)
	switch id := h.identity(); {
	case err != nil || awaitsEra(id) || !mayBeOfAnotherHistory(id, latest) || !roster.Supersedes(latest, id.Roster):
	case !id.Restored && roster.Tenure(latest, id.Address) != id.Tenure:
		// One that has its seat in both is left out by its crew's era, or its whole crew awaits an operator (timeline/histories.go).
		_ = h.disk.leaveOut(leftOutOfRestore) // That stops the host.
	case id.Restored && h.belongsWith(ctx, id, latest):
		if latest.RestoredFrom != id.Roster.RestoredFrom {
			h.log.Warn("this crew was restored without the timeline's, and an earlier release has let it serve: "+
				"its files may be older than the rest", "backup", id.Roster.RestoredFrom)
		}
		_ = h.enterHistory(ctx, latest) // A failure stops the host.
	}
}

// belongsWith reports whether a restored crew is of the history of the timeline that has a roster: if that has just been restored from
// the same backup, or if the crew is in its era already. Otherwise it keeps its own roster, by which the timeline knows to wait.
func (h *Host) belongsWith(ctx context.Context, id *pb.MetaIdentity, latest *pb.Cluster) bool {
	groups, backup := h.crew.Load().Groups, id.Roster.RestoredFrom
	if len(groups) == 0 || slices.Contains(groups, uint32(realm.Timeline)) {
		return latest.RestoredFrom == backup
	}
	era, shared, err := h.config.Era(ctx, realm.Shard(groups[0]))
	if era < backup { // A backup's number is a position.
		return err == nil && latest.RestoredFrom == backup
	}
	return err == nil && shared
}
