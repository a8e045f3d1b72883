package shard

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// When a commit overwrites an object within one replica group, the stores decide what
// becomes of the old version, its base, by comparing the two versions' sequences (R8).
// The shard has the same two numbers and knows whether the base is still needed. So it
// passes the overwrite on where the stores will decide rightly, and sends a correction
// in its place where they would not.

// overwrite is an object that the present command has put in the place of another.
type overwrite struct {
	object, base *pb.Object
	named        bool // Some record still named the base just after the change.
}

// putObject enters a committed object in a file's map.
func (u *update) putObject(file *pb.Inode, object *pb.Object) {
	u.notify(object.Version, false, func(n *pb.Notices) { n.Keep = append(n.Keep, object.Version) })
	base, named := u.Replace(file, object)
	switch {
	case base == nil:
	case base.Version.Group == object.Version.Group:
		u.overwrites = append(u.overwrites, overwrite{object, base, named})
	case !named:
		// The write has moved to another group, so no store need have both versions.
		u.Released = append(u.Released, base.Version)
	}
}

// checkOverwrite predicts the stores' decision, and queues either the overwrite or a
// correction. It runs at the end of a command, since a later step of the command may
// name the base again.
func (u *update) checkOverwrite(o overwrite) {
	base := o.base.Version
	named := o.named || u.Names(base)
	storesClone := o.object.Sequence > o.base.Sequence
	switch {
	case u.cluster.Coding != nil && named && !u.Names(base):
		// The base has been coded, so the group has no copy of it to decide about.
	case named && storesClone:
		u.totals.ContextClones++
		u.passOn(o)
	case named:
		u.totals.LateClones++
		u.notify(base, false, func(n *pb.Notices) { n.Clone = append(n.Clone, base) })
	case storesClone:
		u.countUnneededClone(o)
		u.queueRelease(base)
	case u.committable(base):
		u.queueRelease(base)
	default:
		u.passOn(o)
	}
}

// passOn leaves an overwrite to the stores. It waits with the releases, so that readers
// of the base get their grace.
func (u *update) passOn(o overwrite) {
	notice := &pb.Overwrite{Version: o.object.Version, Base: o.base.Version, Sequence: o.object.Sequence, BaseSequence: o.base.Sequence}
	u.notify(notice.Base, true, func(n *pb.Notices) { n.Overwrites = append(n.Overwrites, notice) })
}

// countUnneededClone tells two causes apart. A context never falls (R5), so a true one may
// name a snapshot that has been deleted, and then the release is only trimming that comes
// early. Otherwise the base's own context was late, or one of the two was false.
func (u *update) countUnneededClone(o overwrite) {
	if u.Snapshot(realm.Position(o.object.Sequence)) == nil {
		u.totals.ExpiredClones++
	} else {
		u.totals.NeedlessClones++
	}
}
