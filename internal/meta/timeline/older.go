package timeline

import (
	"maps"
	"slices"
	"syscall"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The rules of the levels before level.One. They only ever replay a log: see journal/old-disks.md.

var (
	keysAfterDisk6   = []kv.Key{kv.Key(digests), receiptKeys, stoppedKeys}
	fieldsAfterDisk6 = []protoreflect.FullName{
		"realmfs.Deed.position", "realmfs.Deed.source_dir", "realmfs.Deed.within",
		"realmfs.Restore.top", "realmfs.Restore.shards", "realmfs.Opened.credential",
		"realmfs.TimelineDir.moved", "realmfs.TimelineDir.restored",
		"realmfs.TimelineTotals.index", "realmfs.TimelineTotals.digest", "realmfs.TimelineTotals.last_snapshot",
		"realmfs.TimelineTotals.unused", "realmfs.TimelineTotals.receipts",
	}
	omittedAt = map[level.Level]*kv.Omissions{
		level.Disk6: {Keys: keysAfterDisk6, Fields: fieldsAfterDisk6},
		level.Disk5: {Keys: keysAfterDisk6, Fields: append([]protoreflect.FullName{"realmfs.Snapshot.shards", "realmfs.Attempt.home"}, fieldsAfterDisk6...)},
	}
)

// keepWide copies a mark that only the older levels have from a step to its restore.
func keepWide(job *pb.Restore, step *pb.RestoreStep) {
	job.ProtoReflect().SetUnknown(kv.Encode(nil, &pb.OlderRestore{Wide: kv.Retired[pb.OlderRestoreStep](step).Wide}))
}

func isWide(job *pb.Restore) bool { return kv.Retired[pb.OlderRestore](job).Wide }

// countSomeBranches enters a page of directories in their ancestors' heights, which level.Disk5
// did not keep. It reports whether all are done. No other command changes the tree meanwhile.
func (u update) countSomeBranches() (done bool) {
	page, next := dirsFrom(u.state, u.totals.CountedDir+1)
	for _, ino := range slices.Sorted(maps.Keys(page)) {
		dir := readDir(u.state, ino)
		u.totals.CountedDir = ino
		u.changeBranch(dir.Parent, none, height(dir))
	}
	return next == 0
}

// isCounted reports whether a directory's parent knows its height.
func (u update) isCounted(ino uint64) bool {
	return u.level() > level.Disk5 || ino <= u.totals.CountedDir
}

// abortOlderRestores gives up those that have changed no name yet. Their clients are gone,
// and have had no answer. The others are finished.
func (u update) abortOlderRestores() {
	for _, number := range slices.Sorted(maps.Keys(u.restores)) {
		if job := u.restores[number]; job.Stage == pb.Restore_BUILDING && !job.Aborted {
			u.abortRestore(job, syscall.ECANCELED)
		}
	}
}
