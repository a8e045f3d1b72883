package admin

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// BackupReport describes a backup of the metadata whose file data the stores keep.
type BackupReport struct {
	Number      uint64    `json:"number"`
	Time        time.Time `json:"time"` // Of its cut.
	Complete    bool      `json:"complete"`
	Destination string    `json:"destination"` // Empty unless an administrator asks.
}

func (s *survey) noteBackups(list *pb.Backups) {
	for _, backup := range list.GetKept() {
		report := BackupReport{backup.Position, time.Unix(0, backup.Time).UTC(), backup.Complete, backup.Destination}
		s.Backups = append(s.Backups, report)
		if backup == wire.LastBackup(list) {
			s.LastBackup = &report
		}
	}
}
