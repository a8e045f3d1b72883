package replica

import (
	"slices"
	"strings"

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
		"If this node was restored by mistake, start it on an empty directory"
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

// mayBeOfLostHistory reports whether a restored member must ignore a roster with a higher version than
// its own. One from after the backup may have seats and shards that the restored cluster lacks.
func mayBeOfLostHistory(id *pb.MetaIdentity, news *pb.Cluster) bool {
	return awaitsEra(id) || id.Restored && news.RestoredFrom != id.Roster.RestoredFrom
}

// predatesRestore reports whether a newer roster shows that a disk's data is of a history which a
// restore has ended. Eras cannot tell that to a crew none of whose members has been restored.
func predatesRestore(id *pb.MetaIdentity, news *pb.Cluster) bool {
	return id.Cluster != 0 && !id.Restored && news.RestoredFrom != id.Roster.RestoredFrom
}
