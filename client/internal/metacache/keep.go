package metacache

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A client that works alone in a directory, as tar, rsync and rm do, keeps the directory's contents
// lease across its own commits. The shard does not recall the lease for those, and the cache works
// their outcomes into what it holds. Another client's change recalls the lease as always.

const (
	// keepAfter is how many changes of names must have been made in a row, each under the lease and soon
	// after the one before, until the lease is kept. A shard grants none just after another client's change,
	// so such a streak shows that this client is alone. A save makes fewer changes, and so leaves
	// no lease behind that the next saver would have to recall.
	keepAfter = 8
	// maxKeptBytes bounds what piles up under one lease, and the cost of inserting a name in its listing.
	maxKeptBytes = 16 << 20
)

// Kept is the leases that one commit keeps.
type Kept struct {
	cache    *Cache
	steps    []*pb.Step
	holdings []*holding
}

// Keep picks the leases to keep from those that a commit may break. They answer nothing
// until Kept.Resume. The caller must surrender the others.
func (c *Cache) Keep(commit *pb.CommitRequest, broken []wire.ReadLease) (kept Kept, others []wire.ReadLease) {
	kept = Kept{cache: c, steps: commit.Steps}
	in := tree{shard: realm.Shard(commit.Header.Shard)}
	slices.Sort(broken)
	for _, lease := range slices.Compact(broken) {
		h, change := c.find(in, lease), c.own.to(lease)
		if !c.own.isRecent(lease) {
			change.streak = 0
		}
		// Only the outcomes of a local commit show all that it has changed.
		if h != nil && commit.Local && change.streak >= keepAfter && !lease.IsPlace() && h.bytes < maxKeptBytes {
			h.suspended, h.pageDue, h.kept = true, h.pageDue || !h.kept && len(h.listed) == 0, true
			change.underWay++
			kept.holdings = append(kept.holdings, h)
			continue
		}
		others = append(others, lease)
		if changesNames(commit.Steps, lease.Dir()) {
			change.streak++
			if h == nil {
				change.streak = 0
			}
		}
	}
	return kept, others
}

func changesNames(steps []*pb.Step, dir uint64) bool {
	return slices.ContainsFunc(steps, func(step *pb.Step) bool {
		return slices.ContainsFunc(wire.PlacesOf(step), func(place *pb.Place) bool { return place.Dir == dir })
	})
}

// Leases returns those that are kept.
func (k Kept) Leases() (leases []wire.ReadLease) {
	for _, h := range k.holdings {
		leases = append(leases, h.key.lease)
	}
	return leases
}

// Resume works a commit's outcomes into the leases that have been neither recalled nor surrendered
// meanwhile. Without a reply it drops them. Each record is cached as toCache returns it.
func (k Kept) Resume(reply *pb.CommitReply, toCache func(*pb.Inode) *pb.Inode, now Request) {
	if len(k.holdings) == 0 {
		return
	}
	c := k.cache
	answer := Answer{cache: c, tree: k.holdings[0].key.tree}
	for _, h := range k.holdings {
		if c.holdings[answer.tree][h.key.lease] == h {
			h.suspended, answer.granted = false, append(answer.granted, uint64(h.key.lease))
		}
	}
	if reply == nil || !answer.outcomes(k.steps, reply.Outcomes, toCache) {
		for _, h := range k.holdings {
			c.drop(c.holdings[answer.tree][h.key.lease])
		}
	}
	c.Resume(k.Leases(), now)
	c.evict()
}

// outcomes reports whether it could tell what every step has done. A refused step has done
// nothing, and neither has one without an outcome.
func (a Answer) outcomes(steps []*pb.Step, outcomes []*pb.Outcome, toCache func(*pb.Inode) *pb.Inode) bool {
	for i, outcome := range outcomes[:min(len(outcomes), len(steps))] {
		if outcome.Errno != 0 {
			continue
		}
		if !a.changeNames(steps[i], outcome.Inodes) {
			return false
		}
		for _, inode := range outcome.Inodes {
			a.replaceFile(toCache(inode))
		}
	}
	return true
}

// changeNames gives up on an exchange, and on a rename between two links of one file.
func (a Answer) changeNames(step *pb.Step, changed []*pb.Inode) (understood bool) {
	switch op := step.Op.(type) {
	case *pb.Step_Make:
		return op.Make.Unnamed || a.addName(op.Make.Place, changed)
	case *pb.Step_Link:
		return a.addName(op.Link.Place, changed)
	case *pb.Step_Remove:
		a.setName(op.Remove.Place, nil)
	case *pb.Step_Rename:
		a.setName(op.Rename.From, nil)
		return !op.Rename.Exchange && a.addName(op.Rename.To, changed)
	}
	return true
}

// addName finds the file that has just got a name by the name of its newest link.
func (a Answer) addName(at *pb.Place, changed []*pb.Inode) (found bool) {
	for _, inode := range changed {
		if !realm.Ino(inode.Ino).IsDir() && bytes.Equal(inode.Name, at.Name) {
			a.setName(at, &pb.Entry{Name: at.Name, Ino: inode.Ino, Type: inode.Mode & syscall.S_IFMT})
			return true
		}
	}
	return false
}

// setName takes a nil entry for a name that has gone.
func (a Answer) setName(at *pb.Place, entry *pb.Entry) {
	h, name := a.holding(wire.ContentsLease(at.Dir)), string(at.Name)
	if h == nil {
		return
	}
	delete(h.names, name)
	h.reading = reading{}
	switch i, listed := h.search(name); {
	case listed && entry == nil:
		h.listed = slices.Delete(h.listed, i, i+1)
		h.pageDue = i == len(h.listed) // A tree is removed in the order of its listings.
	case listed:
		h.listed[i] = entry
	case !h.complete && i == len(h.listed):
		a.Name(at.Dir, name, entry)
	case entry != nil:
		h.listed = slices.Insert(h.listed, i, entry)
		a.cache.charge(h, entryBytes+len(name))
	}
}

func (a Answer) replaceFile(inode *pb.Inode) {
	c, id := a.cache, ID{Ino: inode.Ino}
	known := c.files[id]
	delete(c.files, id)
	cover, linked := wire.CoverOf(inode)
	if known == nil || !linked || wire.BeingWritten(inode) || known.holding != a.holding(cover) {
		a.File(File{Inode: inode})
		return
	}
	// The usual case is the directory itself, which must not be charged for again at every change.
	c.files[id] = &File{Inode: inode, holding: known.holding}
	c.charge(known.holding, sizeOf(inode)-sizeOf(known.Inode))
}
