package shard

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Backup implements replica.BackedUp.
func (m *Machine) Backup() uint64 { return m.totals.Backup }

// setBackups applies the timeline's list of the backups whose file data must stay.
func (u *update) setBackups(list *pb.Backups) {
	u.ExpireBackups(func(position realm.Position) bool { return wire.KeptBackup(list, uint64(position)) == nil })
	u.totals.Backup = wire.IncompleteBackup(list)
	if u.totals.Backup == u.totals.Position {
		u.BeginBackup()
	}
}
