package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	// ChangeBackups is served by the timeline's leader.
	ChangeBackups = Method[pb.BackupRequest, pb.Backups]{ID: 3800, Who: Administrators}
	// StoreNote is served by every store, also by one that waits for a meta node.
	StoreNote = Method[pb.Empty, pb.StoreNote]{ID: 3801, Who: Inspectors}
	// ReadCut is served by every meta node. It gives a page of a group's state as a backup has frozen it.
	ReadCut = Method[pb.CutRequest, pb.CutPage]{ID: 3802, Who: Administrators, Lane: Bulk}
)

// MaxBackups keeps the list of backups small, since every store gets it with every report.
const MaxBackups = 32

// BackupPatience is how long a backup that is being written may go without being renewed.
// After that the timeline expires it, so that a writer which has died holds no space.
const BackupPatience = 5 * time.Minute

// KeptBackup returns the backup with a position, or nil if the list does not have it.
func KeptBackup(list *pb.Backups, position uint64) *pb.Backup {
	for _, backup := range list.GetKept() {
		if backup.Position == position {
			return backup
		}
	}
	return nil
}

// BackupExpired reports whether a list shows that the stores no longer keep a backup's
// file data. A list that is older than the backup shows nothing.
func BackupExpired(list *pb.Backups, position uint64) bool {
	return position <= list.GetPosition() && KeptBackup(list, position) == nil
}

// IncompleteBackup returns the position of the backup that is being written, or 0.
func IncompleteBackup(list *pb.Backups) uint64 {
	if kept := list.GetKept(); len(kept) > 0 && !kept[len(kept)-1].Complete {
		return kept[len(kept)-1].Position
	}
	return 0
}

// LastBackup returns the newest backup that is complete, or nil.
func LastBackup(list *pb.Backups) (last *pb.Backup) {
	for _, backup := range list.GetKept() {
		if backup.Complete {
			last = backup
		}
	}
	return last
}
