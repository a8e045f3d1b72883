package roster

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Restored returns the roster with which the nodes start that are filled from a backup. It keeps
// the backup's version, so a node that is restored by mistake misleads nobody.
func Restored(c *pb.Cluster, backup uint64, noted *pb.StoreNote) *pb.Cluster {
	c = proto.CloneOf(c)
	c.RestoredFrom, c.Revoked, c.Levels = backup, JoinRevoked(c.Revoked, noted.GetRevoked()), JoinLevels(c.Levels, noted.GetLevels())
	c.RestoreId = 0
	for _, crew := range c.Crews {
		for _, seat := range crew.Seats {
			seat.Formers, seat.Source = nil, "" // Each occupant gets all its data from the backup.
		}
	}
	return c
}

// Outranking returns the first roster that a restored timeline commits. Nobody knows how high the
// lost rosters' versions and tenures went, so both are taken from the clock, as an era's positions are.
func Outranking(c *pb.Cluster, now time.Time, nonce uint64) *pb.Cluster {
	c = proto.CloneOf(c)
	c.Version, c.Tenures = realm.NextEra(now, c.Version), realm.NextEra(now, c.Tenures)
	if Level(c) >= level.Three {
		c.RestoreId = cmp.Or(c.RestoreId, nonce)
	}
	return c
}

// SameHistory reports whether no restore lies between two rosters.
func SameHistory(a, b *pb.Cluster) bool {
	return a.GetRestoredFrom() == b.GetRestoredFrom() && a.GetRestoreId() == b.GetRestoreId()
}

// WithNote returns a roster that has every revocation that a store remembers, and no lower version
// or levels than the store has noted. It returns nil if this one does.
func WithNote(c *pb.Cluster, note *pb.StoreNote) *pb.Cluster {
	revoked, levels := JoinRevoked(c.Revoked, note.GetRevoked()), JoinLevels(c.Levels, note.GetLevels())
	if len(revoked) == len(c.Revoked) && levels == c.Levels && note.GetRosterVersion() <= c.Version {
		return nil
	}
	c = proto.CloneOf(c)
	c.Version, c.Revoked, c.Levels = max(c.Version, note.RosterVersion)+1, revoked, levels
	return c
}

// JoinRevoked returns the union of two lists of credentials, sorted.
func JoinRevoked(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
