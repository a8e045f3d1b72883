package timeline

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A cluster that has been restored from a backup goes through an ordinary recovery (see
// recovery.go). This file has what it needs besides, since all its rosters are lost too.

// adoptRestoredRoster commits the first roster of a restored cluster.
func (l *leader) adoptRestoredRoster() error {
	current, _ := l.crews()
	stored := l.config.Stored()
	var cutOf uint64
	l.group.View(func(pebble.Reader) { cutOf = l.machine.Backup() })
	if stored.RestoredFrom == current.GetRestoredFrom() || stored.RestoredFrom != cutOf { // Only that backup's state may begin its history.
		return nil
	}
	return l.changeRoster(l.ctx, roster.Outranking(stored, time.Now(), rand.Uint64()|1), nil)
}

// restoredBackup returns the backup that this state has just been restored from, or 0. The
// state is that backup's cut, so it has the backup as being written until the era begins.
func (m *Machine) restoredBackup() uint64 {
	if m.Backup() != m.roster.GetRestoredFrom() {
		return 0
	}
	return m.Backup()
}

// adoptNote gives the roster what a store that comes from another era remembers of lost rosters.
// The note comes with the request, since a store counts as joined whether or not the leader can call it.
func (l *leader) adoptNote(ctx context.Context, request *pb.JoinRequest) error {
	note := request.Note
	request.Note = nil
	var era uint64
	if l.group.View(func(pebble.Reader) { era = l.machine.era() }); request.Era == era {
		return nil
	}
	if note.GetCluster() != l.router.Cluster().GetId() { // A store of level 2 sends none.
		call, cancel := context.WithTimeout(ctx, wire.HeartbeatEvery)
		defer cancel()
		note, _ = wire.StoreNote.Call(call, l.router.Node, request.Address, &pb.Empty{})
	}
	current, _ := l.crews()
	return l.changeRoster(ctx, roster.WithNote(current, note), nil)
}
