package timeline

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A cluster that has been restored from a backup goes through an ordinary recovery (see
// recovery.go). This file has what it needs besides, since all its rosters are lost too.

// adoptRestoredRoster commits the first roster of a restored cluster.
func (l *leader) adoptRestoredRoster() error {
	current, _ := l.crews()
	stored := l.config.Stored()
	if stored.RestoredFrom == current.GetRestoredFrom() {
		return nil
	}
	return l.changeRoster(l.ctx, roster.Outranking(stored, time.Now()), nil)
}

// restoredBackup returns the backup that this state has just been restored from, or 0. The
// state is that backup's cut, so it has the backup as being written until the era begins.
func (m *Machine) restoredBackup() uint64 {
	if m.Backup() != m.roster.GetRestoredFrom() {
		return 0
	}
	return m.Backup()
}

// adoptNote gives the roster what a store that joins remembers of lost ones.
func (l *leader) adoptNote(ctx context.Context, request *pb.JoinRequest) error {
	note := request.Note
	request.Note = nil
	current, _ := l.crews()
	return l.changeRoster(ctx, roster.WithNote(current, note), nil)
}
