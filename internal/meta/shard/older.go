package shard

import (
	"math"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The rules of the levels before level.One. They only ever replay a log: see journal/old-disks.md.

var (
	fieldsAfterDisk6 = []protoreflect.FullName{
		"realmfs.Inode.superseded", "realmfs.Inode.abandoned",
		"realmfs.ShardTotals.relapse", "realmfs.ShardTotals.digest", "realmfs.ShardTotals.joined",
	}
	fieldsAfterDisk5 = append([]protoreflect.FullName{
		"realmfs.Object.generation", "realmfs.ShardTotals.event_time", "realmfs.ShardTotals.last_restore",
	}, fieldsAfterDisk6...)
)

// followLevel comes before each command, and after the level has changed.
func (u *update) followLevel() {
	var omitted *kv.Omissions
	if u.Level = u.level(); u.Level < level.One {
		omitted = &kv.Omissions{Fields: fieldsAfterDisk6, Keys: []kv.Key{kv.Key(u.keys.digests), u.keys.traces}}
	}
	if u.Level == level.Disk5 {
		omitted.Fields = fieldsAfterDisk5
		u.freed = math.MinInt / 2 // A session's end freed all its files at once.
	}
	u.state.Omit(omitted)
}

// upgrade converts a state of a level before level.One. The timeline ends all its sessions next.
func (u *update) upgrade() {
	u.freed = 0
	u.RecountGivenUp()
	kv.DeleteUnder(u.state, u.keys.traces) // A recovery would take them for those of torn restores.
	for id, credential := range u.ended {
		kv.PutUint(u.state, u.keys.ended.Uint(uint64(id)), credential)
	}
	kv.DeleteUnder(u.state, u.keys.prepared)
	for id, prepared := range u.prepared {
		kv.Put(u.state, u.preparedKey(id), prepared)
	}
}

func (u *update) preparedKey(id laneID) kv.Key {
	if u.Level < level.One {
		return u.keys.prepared.Uint(uint64(id.session))
	}
	return id.under(u.keys.prepared)
}

// readOlderSession puts the last commit in the first lane, so that a repeat in the log is not carried out.
func readOlderSession(session *pb.ShardSession) {
	if number := kv.Retired[pb.OlderShardSession](session).Number; number != 0 && len(session.Lanes) == 0 {
		session.Lanes = []*pb.ShardSession_Lane{{Number: number}}
	}
}

// claimsOf also finds the claims that an older session has in its own record.
func (u *update) claimsOf(id realm.Session) *pb.Claims {
	claims := kv.Get[pb.Claims](u.state, u.keys.claims.Uint(uint64(id)))
	if claims == nil && u.Level < level.One {
		return kv.Retired[pb.OlderShardSession](u.sessions[id]).Claims
	}
	return claims
}

// homeOf returns the shard that answers the client.
func (u *update) homeOf(decision *pb.Decision) realm.Shard {
	if u.Level == level.Disk5 {
		return realm.Shard(kv.Retired[pb.OlderDecision](decision).Home)
	}
	return realm.Shard(decision.Attempt.Home)
}

// hidesTrail reports whether a command of level.Disk5 has reached a place through a directory that its caller may not see.
func (s scope) hidesTrail(place *pb.Place) bool {
	return slices.ContainsFunc(kv.Retired[pb.OlderPlace](place).Trail, func(edge *pb.OlderPlace_Edge) bool {
		return !s.seesDir(realm.Ino(edge.Dir), realm.Live)
	})
}

// voidAtOnce is what the start of a rollback did. At level.Disk5 it took the leases away, too.
func (u *update) voidAtOnce(job *pb.Restore) {
	for _, ino := range slices.Compact(slices.Sorted(slices.Values(u.openFiles()))) {
		if file := u.Inode(ino, realm.Live); file == nil || !within(u.Reader, job, ino, file.Parents) {
			continue
		}
		file := u.Edit(ino)
		if file.Writer != 0 {
			file.LeaseVoid, u.totals.Voided = true, uint64(u.Now)
			if u.Level == level.Disk5 {
				u.endLease(file, &pb.Changes{Unfinished: []uint64{file.Ino}})
			}
		}
		file.Voided = max(file.Voided, uint64(u.Now))
		u.putInode(file)
	}
}

// changeObjectsAtOnce is for level.Disk5, where the shard alone decided on clones, and a truncation had no budget.
func (u *update) changeObjectsAtOnce(file *pb.Inode, change *pb.FileChange) {
	rewritten := map[uint64]bool{}
	for _, staged := range change.Objects {
		object := staged.Object
		rewritten[object.Index] = true
		u.notify(object.Version, false, func(n *pb.Notices) { n.Keep = append(n.Keep, object.Version) })
		kept := u.Kept()
		switch base, named := u.Replace(file, object); {
		case base != nil && !named:
			u.Released = append(u.Released, base.Version)
		case u.Kept() == kept: // No snapshot holds the base.
		case object.Sequence > base.Sequence:
			u.totals.ContextClones++
		default:
			u.totals.LateClones++
			u.notify(base.Version, false, func(n *pb.Notices) { n.Clone = append(n.Clone, base.Version) })
		}
	}
	kept := keptBy(change)
	for object := range u.Objects(realm.Ino(file.Ino), kept/realm.ObjectSize, objectCount(file.Size), realm.Live) {
		if left := kept - min(kept, object.Index*realm.ObjectSize); kept < file.Size && !rewritten[object.Index] && left < uint64(object.Length) {
			object.Length = uint32(left)
			u.SetObject(file, object)
		}
	}
}
