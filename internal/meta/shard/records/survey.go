package records

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxSurveyBytes ends a page early, since an inode comes with all its parents.
const maxSurveyBytes = 1 << 20

// Survey returns a page of the live records that a recovery has to compare with other
// groups', from among so many of the kind that is asked for.
//
// A file's name and its link to the directory change in one command if both are on this
// shard, so those pairs are left out. Only a rollback or a clone changes them apart. If
// one of those was stopped, `thorough` looks for the names that it left without a link.
// No pair is left out of a file that is `wanted`.
func (r Reader) Survey(request *pb.SurveyRequest, limit int, thorough bool, wanted func(ino uint64) bool) *pb.SurveyReply {
	kinds := map[pb.SurveyRequest_Kind]byte{
		pb.SurveyRequest_ENTRIES: byte(entryKind), pb.SurveyRequest_INODES: byte(inodeKind),
		pb.SurveyRequest_TREE: byte(linkKind), pb.SurveyRequest_SNAPSHOTS: snapshotKeys,
	}
	keys, reply := r.prefix.Byte(kinds[request.Kind]), &pb.SurveyReply{}
	size := 0
	for key, v := range kv.Range(r.state, keys.Bytes(request.Resume), keys.End()) {
		id := key[len(keys):]
		if limit--; limit < 0 || size >= maxSurveyBytes {
			reply.Resume = bytes.Clone(id)
			break
		}
		size += len(key) + len(v)
		switch request.Kind {
		case pb.SurveyRequest_ENTRIES:
			dir, entry := id.UintAt(0), decode[pb.Entry](v)
			if r.isShared(entry.Ino, dir) || wanted(entry.Ino) ||
				thorough && !slices.Contains(r.Inode(realm.Ino(entry.Ino), realm.Live).GetParents(), dir) {
				entry.Name = bytes.Clone(id[8:])
				reply.Entries = append(reply.Entries, &pb.Part_EntryEdit{Dir: dir, Entry: entry})
			}
		case pb.SurveyRequest_INODES:
			if inode := r.surveyed(decode[pb.Inode](v), wanted); inode != nil {
				reply.Inodes = append(reply.Inodes, inode)
			}
		case pb.SurveyRequest_TREE:
			link := decode[pb.TreeLink](v)
			reply.Tree = append(reply.Tree, &pb.Decision_Move{Dir: id.UintAt(0), Parent: link.Parent, Name: link.Name})
		case pb.SurveyRequest_SNAPSHOTS:
			reply.Snapshots = append(reply.Snapshots, kv.Decode[pb.Snapshot](v))
		}
	}
	return reply
}

// SurveyTree returns the directories below a snapshot's own, from among so many links. The live
// links come before the old ones, so a directory that moves meanwhile may come twice, but is not missed.
func (r Reader) SurveyTree(at realm.Position, resume []byte, limit int) *pb.SurveyReply {
	reply, top := &pb.SurveyReply{}, realm.Ino(r.Snapshot(at).Dir)
	inside := subtree{r, at, map[realm.Ino]bool{top: true}}
	ranges := []kv.Key{r.liveKey(linkKind, nil), r.oldKeys(linkKind, nil)}
	if bytes.HasPrefix(r.prefix.Bytes(resume), ranges[1]) {
		ranges = ranges[1:]
	}
	for _, keys := range ranges {
		start := r.prefix.Bytes(resume)
		if !bytes.HasPrefix(start, keys) {
			start = keys
		}
		for key := range kv.Range(r.state, start, keys.End()) {
			if limit--; limit < 0 {
				reply.Resume = bytes.Clone(key[len(r.prefix):])
				return reply
			}
			dir := key.UintAt(len(keys))
			if link := decode[pb.TreeLink](r.at(linkKind, idOf(realm.Ino(dir)), at)); link != nil && inside.has(realm.Ino(link.Parent)) {
				reply.Tree = append(reply.Tree, &pb.Decision_Move{Dir: dir, Parent: link.Parent, Name: link.Name})
			}
		}
	}
	return reply
}

// SnapshotsFrom returns about so many bytes of the snapshots that are no pins, and the sequence at which the next page begins, or 0.
func (r Reader) SnapshotsFrom(first uint64, room int) (page []*pb.Snapshot, next uint64) {
	keys := r.prefix.Byte(snapshotKeys)
	for key, v := range kv.Range(r.state, keys.Uint(first), keys.End()) {
		if room <= 0 {
			return page, key.LastUint()
		}
		room -= len(v)
		if snapshot := kv.Decode[pb.Snapshot](v); snapshot.Hidden == nil {
			page = append(page, snapshot)
		}
	}
	return page, 0
}

// isShared reports whether a survey lists both sides of a link. That includes all in the
// top directory, where a recovery needs to know which names are free.
func (r Reader) isShared(ino, dir uint64) bool {
	child, parent := realm.Ino(ino), realm.Ino(dir)
	return child.IsDir() || child.IsCopy() || parent.IsCopy() || child.Shard() != parent.Shard() || parent == realm.Root
}

// surveyed returns what a survey lists of an inode, or nil. Parents that are not shared
// appear as 0.
func (r Reader) surveyed(inode *pb.Inode, wanted func(ino uint64) bool) *pb.Inode {
	shared := len(inode.Parents) == 0
	for i, parent := range inode.Parents {
		if r.isShared(inode.Ino, parent) || wanted(inode.Ino) {
			shared = true
		} else {
			inode.Parents[i] = 0
		}
	}
	if !shared || inode.Links == 0 {
		return nil
	}
	return &pb.Inode{Ino: inode.Ino, Mode: inode.Mode & syscall.S_IFMT, Name: inode.Name, Parents: inode.Parents, Tag: inode.Tag}
}
