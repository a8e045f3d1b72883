package shard

import (
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery keeps the remains of a snapshot under another name, but with the same sequence, by which
// a program may still be reading it. A shard that has lost its part has only older records. So it refuses its files and
// its names of any files, and never says that a name is absent or that a listing is complete (P3). It shows the
// directories that it has, since they are the way to what the other shards have kept.

var errLostPart = wire.Denied(syscall.EIO, "a recovery has found this part of the snapshot lost")

// isLostPart reports whether a snapshot is remains in which an inode's shard has no part.
func isLostPart(r records.Reader, ino realm.Ino, at realm.Position) bool {
	snapshot := r.Snapshot(at)
	return snapshot.GetRemainsSince() != 0 && len(snapshot.Shards) > 0 && !slices.Contains(snapshot.Shards, uint32(ino.Shard()))
}

// leaveOpen has the listing of a lost directory end in an error. A mount of the last release
// gets that at once, since it would take the names between those of a page for absent.
// If no entry is left of the page, the listing goes on after the name that it returns.
func leaveOpen(request *pb.ListRequest, page *pb.ListReply) (after []byte, _ error) {
	if len(page.Entries) == 0 || !request.TakesPartial {
		return nil, errLostPart
	}
	after, page.More = page.Entries[len(page.Entries)-1].Name, true
	page.Entries = slices.DeleteFunc(page.Entries, func(e *pb.Entry) bool { return !realm.Ino(e.Ino).IsDir() })
	return after, nil
}
