package replica

import (
	"bytes"
	"context"
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Every member freezes a group's state just after the command that begins a backup, and
// keeps that cut until the command that ends it. Freezing copies nothing. All members
// have the same cut, so a reader can use a follower, and can change members between two
// pages. A cut lives in memory, and a member that restarts may have lost it.

// cutPageBytes is small, so that a page does not hold up the Raft traffic on its link.
const cutPageBytes = 256 << 10

// BackedUp is a Machine that takes part in backups.
type BackedUp interface {
	// Backup returns the number of the backup that is being written, or 0.
	Backup() uint64
}

type cut struct {
	backup  uint64
	applied entryID
	of      *kv.State      // The group's state at that command. A state transfer replaces it.
	frozen  chan *kv.State // Holds the frozen state while nobody reads it, and is closed with that.
	end     context.CancelFunc
}

// backupUnderWay asks the machine. The caller holds mu.
func (g *Group) backupUnderWay() uint64 {
	if machine, ok := g.machine.(BackedUp); ok {
		return machine.Backup()
	}
	return 0
}

// followBackup runs after each command, and never waits for a reader. The caller holds mu.
func (g *Group) followBackup(applied entryID) {
	backup := g.backupUnderWay()
	if backup == g.backup {
		return
	}
	if g.dropCut(); backup == 0 {
		return
	}
	ctx, end := context.WithCancel(g.host.life)
	c := &cut{backup, applied, g.state, make(chan *kv.State, 1), end}
	c.frozen <- g.state.Freeze()
	g.cut.Store(c)
	g.host.workers.Go(func() {
		<-ctx.Done()
		_ = (<-c.frozen).Close() // Closing a snapshot of Pebble cannot fail.
		close(c.frozen)
	})
}

// dropCut leaves the group without a cut until the next backup begins. The caller holds mu.
func (g *Group) dropCut() {
	g.backup = g.backupUnderWay()
	if c := g.cut.Swap(nil); c != nil {
		c.end()
	}
}

func (h *Host) readCut(ctx context.Context, request *pb.CutRequest) (*pb.CutPage, error) {
	lacking := wire.Unavailable("%s does not have group %d as of backup %d", h.config.Self, request.Group, request.Backup)
	g := h.Group(realm.Shard(request.Group))
	// Reading known rot would make the member give up its data before the others can do without it.
	if g == nil || g.outvoted() || g.undecided() || h.rot.Load() != nil {
		return nil, lacking
	}
	c := g.cut.Load()
	if c == nil || c.backup != request.Backup {
		return nil, lacking
	}
	frozen, _ := wait(ctx, h, c.frozen)
	if frozen == nil {
		return nil, lacking
	}
	defer func() { c.frozen <- frozen }()
	page, err := c.page(frozen, Prefix(g.id), request)
	if err == nil {
		page.Hash = hashRecords(g.machine.Schema(), frozen, Prefix(g.id), request.Resume, page.Resume)
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	if !g.stillHas(c.of) { // A state transfer removes keys even from a frozen state.
		return nil, lacking
	}
	return page, err
}

func (c *cut) page(frozen *kv.State, prefix kv.Key, request *pb.CutRequest) (*pb.CutPage, error) {
	from := kv.Key(request.Resume)
	if len(from) == 0 {
		from = prefix
	}
	if !bytes.HasPrefix(from, prefix) {
		return nil, wire.Malformed("the key is of another group")
	}
	if request.Check {
		return &pb.CutPage{Term: c.applied.term, Index: c.applied.index, Resume: request.Until}, nil
	}
	page := &pb.CutPage{Term: c.applied.term, Index: c.applied.index, Records: make([]byte, 0, cutPageBytes+cutPageBytes/8)}
	for key, value := range kv.Range(frozen, from, prefix.End()) {
		if len(page.Records) >= cutPageBytes {
			page.Resume = bytes.Clone(key)
			break
		}
		page.Records = protowire.AppendBytes(protowire.AppendBytes(page.Records, key), value)
	}
	return page, nil
}

// hashRecords is equal at members that agree on the records from one key until another, which is empty for the end.
func hashRecords(schema kv.Schema, frozen *kv.State, prefix kv.Key, from, until []byte) []byte {
	hash := sha256.New()
	for key, record := range schema.Records(frozen, prefix, bytes.TrimPrefix(from, prefix)) {
		if len(until) > 0 && bytes.Compare(key, bytes.TrimPrefix(until, prefix)) >= 0 {
			break
		}
		hash.Write(record)
	}
	return hash.Sum(nil)
}
