package metacache

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Kept is the leases that stay in the cache through one of this client's own changes. The shard does
// not recall them, so it falls to the client to keep them true:
//
//   - Until the answer comes, the names that the change may alter are hidden, and its inodes are forgotten.
//   - The answer edits only the holdings that have been there all the while. Another client's change
//     drops a holding as ever, and nothing of it comes back.
//   - Answers to two changes may come in either order. So only one at a time edits a name, and a
//     holding takes records only from a change that had it to itself.
type Kept struct {
	cache    *Cache
	in       tree
	steps    []*pb.Step
	holdings []keptHolding
}

type keptHolding struct {
	*holding
	number uint64 // Of this change among the holding's, or 0 if another was under way.
}

// edits is what this client's own changes are doing to a holding.
type edits struct {
	hidden   map[string]bool
	begun    uint64
	underWay int
	unmerged bool // Some of holding.names differ from holding.listed.
}

// Occupant returns the inode that a live name leads to, or 0, by the lease on its directory alone.
func (c *Cache) Occupant(at *pb.Place) (ino uint64, known bool) {
	h := c.contents(ID{Ino: at.Dir})
	if h == nil {
		return 0, false
	}
	entry, known := h.entry(string(at.Name))
	return entry.GetIno(), known
}

// Keep precedes Surrender, and keeps as many of some leases at a shard as it can. The caller lists
// every inode under those leases that the change may alter. End must follow.
func (c *Cache) Keep(shard realm.Shard, leases []wire.ReadLease, steps []*pb.Step, inodes []uint64) *Kept {
	k := &Kept{cache: c, in: tree{shard: shard}, steps: steps}
	for _, lease := range leases {
		h := c.holdings[k.in][lease]
		if h == nil || k.has(h) || slices.ContainsFunc(k.namesIn(h), func(name string) bool { return h.edits.hidden[name] }) {
			continue
		}
		k.holdings = append(k.holdings, keptHolding{h, h.edits.begin(k.namesIn(h))})
	}
	k.forget(inodes)
	return k
}

// begin returns a keptHolding's number.
func (e *edits) begin(names []string) uint64 {
	if e.hidden == nil {
		e.hidden = map[string]bool{}
	}
	for _, name := range names {
		e.hidden[name] = true
	}
	e.begun++
	if e.underWay++; e.underWay > 1 {
		return 0
	}
	return e.begun
}

func (e *edits) end(names []string) {
	e.underWay--
	for _, name := range names {
		delete(e.hidden, name)
	}
}

// has accepts nil for either.
func (k *Kept) has(h *holding) bool {
	return k != nil && slices.ContainsFunc(k.holdings, func(kept keptHolding) bool { return kept.holding == h })
}

// Among returns those of some leases that are kept.
func (k *Kept) Among(leases []wire.ReadLease) (kept []uint64) {
	for _, h := range k.holdings {
		if slices.Contains(leases, h.key.lease) {
			kept = append(kept, uint64(h.key.lease))
		}
	}
	return kept
}

func (k *Kept) namesIn(h *holding) (names []string) {
	for _, step := range k.steps {
		for _, at := range wire.PlacesOf(step) {
			if wire.ContentsLease(at.Dir) == h.key.lease {
				names = append(names, string(at.Name))
			}
		}
	}
	return names
}

func (k *Kept) forget(inodes []uint64) {
	for _, ino := range inodes {
		k.cache.forgetFile(ID{Ino: ino})
		if h := k.cache.holdings[k.in][wire.PlaceLease(ino)]; k.has(h) {
			k.cache.forgetPlace(h)
		}
	}
}

// End takes in the outcomes that a session has got for the first of its steps. The others have had no effect.
// After any failure the leases go, since that may be the first sign of another client's change. It reports whether any lease was kept.
func (k *Kept) End(session uint64, outcomes []*pb.Outcome, err error) bool {
	c := k.cache
	failed := err != nil || len(outcomes) > len(k.steps) || slices.ContainsFunc(outcomes, func(o *pb.Outcome) bool { return o.Errno != 0 })
	answer := Answer{cache: c, tree: k.in, changer: session}
	for _, h := range k.holdings {
		h.edits.end(k.namesIn(h.holding))
		switch {
		case c.holdings[k.in][h.key.lease] != h.holding:
		case failed || !k.editNames(h.holding, outcomes):
			c.drop(h.holding)
		case h.number == h.edits.begun:
			answer.granted = append(answer.granted, uint64(h.key.lease))
		}
	}
	if len(answer.granted) > 0 {
		k.takeRecords(answer, outcomes)
	}
	c.evict()
	return len(k.holdings) > 0 && !failed
}

// takeRecords keeps the last record of each inode. An outcome may lack some of its records, so
// one does not count if a later step names its inode, or may have reached it by a name.
func (k *Kept) takeRecords(answer Answer, outcomes []*pb.Outcome) {
	changedLater := map[uint64]bool{}
	for i, outcome := range slices.Backward(outcomes) {
		for _, record := range outcome.Inodes {
			if !changedLater[record.Ino] {
				answer.File(File{Inode: record, Own: true})
			}
		}
		if wire.TakesNames(k.steps[i]) {
			return
		}
		for _, ino := range wire.NamedInodes(k.steps[i]) {
			changedLater[ino] = true
		}
	}
}

// isOnlyWriter reports whether all that keeps a lease from covering a file is the changer's own mark.
// Nobody can write such a file without taking its write lease, which recalls the read leases.
func (a Answer) isOnlyWriter(file *pb.Inode) bool {
	return len(file.Cuts) == 0 && wire.HasOnlyMarkOf(file, a.changer)
}

// editNames does to a holding's names what the shard has done. It reports whether it could tell what that was.
func (k *Kept) editNames(h *holding, outcomes []*pb.Outcome) bool {
	for i, outcome := range outcomes {
		places := wire.PlacesOf(k.steps[i])
		if k.steps[i].GetMake().GetUnnamed() || !slices.ContainsFunc(places, func(at *pb.Place) bool { return wire.ContentsLease(at.Dir) == h.key.lease }) {
			continue
		}
		occupants := h.occupantsAfter(k.steps[i], outcome)
		if occupants == nil {
			return false
		}
		for j, at := range places {
			k.cache.setName(h, at.Name, occupants[j])
		}
	}
	return true
}

// occupantsAfter returns what a step has put at each of its places, or nil if that is not known.
func (h *holding) occupantsAfter(step *pb.Step, outcome *pb.Outcome) []*pb.Entry {
	if step.GetRemove() != nil {
		return []*pb.Entry{nil}
	}
	if rename := step.GetRename(); rename != nil {
		source, _ := h.entry(string(rename.From.Name))
		target, known := h.entry(string(rename.To.Name))
		switch {
		case source == nil || !known || rename.From.Dir != rename.To.Dir:
			return nil
		case rename.Exchange || source.Ino == target.GetIno(): // A rename between two links of a file leaves both.
			return []*pb.Entry{target, source}
		}
		return []*pb.Entry{nil, source}
	}
	for _, record := range outcome.Inodes { // What a step has made comes first.
		if step.GetMake() != nil || record.Ino == step.GetLink().GetIno() {
			return []*pb.Entry{{Ino: record.Ino, Type: record.Mode & syscall.S_IFMT, Tag: record.Tag}}
		}
	}
	return nil
}

// setName gives a name to the inode of an entry, or to none. It leaves the listing as it is, since callers hold parts of that.
func (c *Cache) setName(h *holding, name []byte, occupant *pb.Entry) {
	c.forgetName(h, string(name))
	h.edits.unmerged = true
	if occupant != nil {
		c.addName(h, string(name), &pb.Entry{Name: name, Ino: occupant.Ino, Type: occupant.Type, Tag: occupant.Tag})
	} else if listed, known := h.listedEntry(string(name)); listed != nil || !known {
		c.addName(h, string(name), nil)
	}
}

// mergeEdits replaces a listing by one that has this client's changes.
func (c *Cache) mergeEdits(h *holding) {
	if !h.edits.unmerged {
		return
	}
	merged := slices.DeleteFunc(slices.Clone(h.listed), func(entry *pb.Entry) bool {
		_, overruled := h.names[string(entry.Name)]
		return overruled
	})
	for name, entry := range h.names {
		if _, isListed := h.listedEntry(name); isListed {
			if c.forgetName(h, name); entry != nil {
				merged = append(merged, entry)
			}
		}
	}
	slices.SortFunc(merged, func(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) })
	c.charge(h, sizeOfListing(merged)-sizeOfListing(h.listed))
	h.listed, h.edits.unmerged = merged, false
}
