package tree

import (
	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These keep the metadata cache true through the client's own changes, so that no change waits for
// a recall of the client's own leases. Each fills in the header of the request that makes the change.

// EndChange must be called, with the lock held, when a change has been answered. Only a commit has outcomes.
type EndChange func(outcomes []*pb.Outcome, err error)

// BeginWriting precedes a request for a file's write lease, or for a mark on it.
func (t *Tree[I]) BeginWriting(header *pb.Header, file *pb.Inode) EndChange {
	broken := wire.LeasesOn(file)
	return t.beginChange(header, broken, t.keep(header, broken, nil, []uint64{file.GetIno()}))
}

// BeginCommit precedes a commit.
func (t *Tree[I]) BeginCommit(header *pb.Header, steps []*pb.Step) EndChange {
	t.cache.NoteCommit(len(steps))
	broken := t.leasesBrokenBy(steps)
	keepable, changed := t.keepable(steps, append(t.coversOfReleases(steps), broken...))
	end := t.beginChange(header, broken, t.keep(header, keepable, steps, changed))
	t.ownNames.note(steps, 1, t.tick())
	return func(outcomes []*pb.Outcome, err error) {
		t.ownNames.note(steps, -1, t.tick())
		end(outcomes, err)
	}
}

func (t *Tree[I]) keep(header *pb.Header, leases []wire.ReadLease, steps []*pb.Step, changed []uint64) *metacache.Kept {
	if t.config.Term > 0 && !t.cache.InRun() && !t.config.AlwaysKeepLeases { // Nobody waits for a lease without a term.
		leases = nil
	}
	return t.cache.Keep(realm.Shard(header.Shard), leases, steps, changed)
}

func (t *Tree[I]) beginChange(header *pb.Header, broken []wire.ReadLease, kept *metacache.Kept) EndChange {
	cache := t.cache
	cache.Surrender(broken, kept)
	if len(broken) > 0 {
		header.Surrendered, header.Kept, header.Leases = wire.EncodeLeases(broken), kept.Among(broken), &pb.LeaseClaim{Tick: t.Stamp().Tick}
	}
	return func(outcomes []*pb.Outcome, err error) {
		now := t.Stamp()
		if kept.End(header.Session, outcomes, err) {
			cache.NoteEdited(realm.Shard(header.Shard), now.Tick)
		}
		cache.Resume(broken, metacache.Request{Tick: now.Tick, At: now.At})
	}
}

// keepable returns those of some leases that may be kept through a commit, and the inodes that it changes under them.
//
// A removal or a rename changes whatever has the name by then. The cache knows that inode only for as long as the lease on
// the name's directory stands, so that lease alone may be kept. Not even that is kept if the inode is in use. It may have
// been opened under the lease, and only a recall makes the shard wait for word of that before it frees the file.
func (t *Tree[I]) keepable(steps []*pb.Step, leases []wire.ReadLease) (_ []wire.ReadLease, changed []uint64) {
	var dir uint64
	for _, step := range steps {
		if step.GetSetLock() == nil {
			changed = append(changed, wire.NamedInodes(step)...)
		}
		if !wire.TakesNames(step) {
			continue
		}
		for _, at := range wire.PlacesOf(step) {
			ino, known := t.cache.Occupant(at)
			n, inTable := t.inodes[ID{Ino: ino}]
			if !known || dir != 0 && dir != at.Dir || inTable && n.InUse() {
				return nil, nil
			}
			dir, leases, changed = at.Dir, []wire.ReadLease{wire.ContentsLease(at.Dir)}, append(changed, ino)
		}
	}
	return leases, changed
}

// coversOfReleases returns the read leases that can cover the files whose write leases some steps give up.
func (t *Tree[I]) coversOfReleases(steps []*pb.Step) (leases []wire.ReadLease) {
	for _, step := range steps {
		for _, ino := range step.GetChanges().GetReleases() {
			leases = append(leases, t.leasesOn(ID{Ino: ino})...)
		}
	}
	return leases
}

// leasesBrokenBy is a guess. For a lease that it misses, the shard sends this client a recall.
func (t *Tree[I]) leasesBrokenBy(steps []*pb.Step) (leases []wire.ReadLease) {
	for _, step := range steps {
		leases = append(leases, t.leasesOn(ID{Ino: uint64(wire.InodeOf(step))})...)
		for _, place := range wire.PlacesOf(step) {
			leases = append(leases, wire.ContentsLease(place.Dir))
			leases = append(leases, t.leasesOn(t.hints[Name{ID{Ino: place.Dir}, string(place.Name)}])...)
		}
	}
	return leases
}

func (t *Tree[I]) leasesOn(id ID) []wire.ReadLease {
	if n, known := t.inodes[id]; known {
		return wire.LeasesOn(n.committed().record)
	}
	return nil
}
