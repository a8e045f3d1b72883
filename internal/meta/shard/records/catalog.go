package records

import (
	"maps"
	"sync"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxAmendments is how far a catalog can be behind and still be brought up to date.
const maxAmendments = 2048

// amendments lists the snapshots whose records were last written or removed. Its elements never change.
type amendments struct {
	count  uint64 // Since Load.
	latest []realm.Position
}

func (a *amendments) add(sequence realm.Position) {
	if len(a.latest) == 2*maxAmendments {
		a.latest = a.latest[maxAmendments:]
	}
	a.count, a.latest = a.count+1, append(a.latest, sequence)
}

// Catalog is a copy of a shard's snapshots, which the readers of frozen states share. A long search has
// many pages, each on a state of its own, and must not load all snapshots for each. It is safe for concurrent use.
type Catalog struct {
	mu   sync.Mutex
	kept *edition
	used bool // Since the last Expire.
}

// edition is the snapshots of some records after so many amendments. It never changes.
type edition struct {
	of        *Records
	count     uint64
	table     realm.Table
	snapshots map[realm.Position]*pb.Snapshot
}

// Expire drops the copy, unless it has been used since the last call.
func (c *Catalog) Expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.used {
		c.kept = nil
	}
	c.used = false
}

// Freeze needs a View, and costs the same however many snapshots there are. The caller must close the state.
// Outside the View, open gives a reader of it for Exclusive and ChangedInodes.
func (c *Catalog) Freeze(r Reader) (open func() Reader, _ *kv.State) {
	frozen, live, amended := r.Freeze(), r.Records, r.amended
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.kept
	return func() Reader {
		reader := (&Records{prefix: live.prefix, shard: live.shard, links: map[realm.Ino]link{}}).Read(frozen)
		current := kept.updated(live, amended, reader)
		reader.table, reader.snapshots = current.table, current.snapshots
		reader.loadDeleted(frozen)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.used = true; c.kept == nil || c.kept.of != live || c.kept.count < current.count {
			c.kept = current
		}
		return reader
	}, frozen
}

// updated returns the edition that agrees with a reader's state. The old one may be nil.
func (old *edition) updated(of *Records, amended amendments, r Reader) *edition {
	e := &edition{of: of, count: amended.count, snapshots: map[realm.Position]*pb.Snapshot{}}
	switch {
	case old == nil || old.of != of || amended.count-old.count > uint64(len(amended.latest)):
		for _, value := range kv.Under(r.state, r.prefix.Byte(snapshotKeys)) {
			e.add(kv.Decode[pb.Snapshot](value))
		}
		return e
	case old.count == amended.count:
		return old
	}
	e.table, e.snapshots = old.table.Clone(), maps.Clone(old.snapshots)
	for _, sequence := range amended.latest[len(amended.latest)-int(amended.count-old.count):] {
		if was := e.snapshots[sequence]; was != nil {
			e.table.Remove(sequence, realm.Ino(was.Dir))
			delete(e.snapshots, sequence)
		}
		if now := kv.Get[pb.Snapshot](r.state, r.prefix.Byte(snapshotKeys).Uint(uint64(sequence))); now != nil {
			e.add(now)
		}
	}
	return e
}

func (e *edition) add(snapshot *pb.Snapshot) {
	e.snapshots[realm.Position(snapshot.Sequence)] = snapshot
	e.table.Add(realm.Position(snapshot.Sequence), realm.Ino(snapshot.Dir))
}
