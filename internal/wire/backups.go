package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// BackupPatience is how long a backup that is being written may go without being renewed.
// After that the timeline releases it, so that a writer which has died holds no space.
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

// BackupReleased reports whether a list shows that the stores no longer keep a backup's
// file data. A list that is older than the backup shows nothing.
func BackupReleased(list *pb.Backups, position uint64) bool {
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
