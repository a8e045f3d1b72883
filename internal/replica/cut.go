package replica

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/realmfs/realmfs/internal/kv"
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
	backup uint64
	index  uint64 // Of the last command that the state has applied.
	state  *kv.State
}

// loadMachine makes no cut, since the state may have changed since its backup began.
func (g *Group) loadMachine() error {
	err := g.machine.Load(g.state)
	if machine, ok := g.machine.(BackedUp); ok && err == nil {
		g.backup = machine.Backup()
	}
	return err
}

// followBackup runs after each command.
func (g *Group) followBackup(index uint64) {
	machine, ok := g.machine.(BackedUp)
	if !ok || machine.Backup() == g.backup {
		return
	}
	g.backup = machine.Backup()
	if g.backup == 0 {
		g.replaceCut(nil)
	} else {
		g.replaceCut(&cut{g.backup, index, g.state.Freeze()})
	}
}

// replaceCut waits for the page that is being read, if there is one.
func (g *Group) replaceCut(next *cut) {
	if old := <-g.cut; old != nil {
		_ = old.state.Close() // Closing a snapshot of Pebble cannot fail.
	}
	g.cut <- next
}

func (h *Host) readCut(ctx context.Context, request *pb.CutRequest) (*pb.CutPage, error) {
	g := h.Group(realm.Shard(request.Group))
	if g == nil {
		return nil, wire.Unavailable("%s does not host group %d", h.config.Self, request.Group)
	}
	frozen, err := wait(ctx, h, g.cut)
	if err != nil {
		return nil, err
	}
	defer func() { g.cut <- frozen }()
	if frozen == nil || frozen.backup != request.Backup {
		return nil, wire.Unavailable("%s does not have group %d as of backup %d", h.config.Self, g.id, request.Backup)
	}
	prefix := kv.Key(Prefix(g.id))
	from := prefix
	if len(request.Resume) > 0 {
		from = request.Resume
	}
	if !bytes.HasPrefix(from, prefix) {
		return nil, wire.Malformed("the key is of another group")
	}
	page := &pb.CutPage{Index: frozen.index, Records: make([]byte, 0, cutPageBytes+cutPageBytes/8)}
	for key, value := range kv.Range(frozen.state, from, prefix.End()) {
		if len(page.Records) >= cutPageBytes {
			page.Resume = bytes.Clone(key)
			break
		}
		page.Records = protowire.AppendBytes(protowire.AppendBytes(page.Records, key), value)
	}
	return page, nil
}

// RestoredFrom returns the backup that the change of Forced came from, or 0 if an
// operator forced the crew to recover.
func (g *Group) RestoredFrom() uint64 { return g.host.identity().Era.GetBackup() }
