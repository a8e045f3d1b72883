package shard

import (
	"bytes"
	"context"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery keeps the remains of a snapshot under another name, but with the same sequence, by which
// a program may still be reading it. A shard that has lost its part has only older records. So it refuses its files and
// its entries, and never says that a name is absent or that a listing is complete (P3). Subdirectories are the way to
// what the other shards have kept. Each of those has the snapshot's whole tree, so the shard asks one of them.

var errLostPart = wire.Denied(syscall.EIO, "a recovery has found this part of the snapshot lost")

// isLostPart reports whether a snapshot is remains in which an inode's shard has no part.
func isLostPart(r records.Reader, ino realm.Ino, at realm.Position) bool {
	snapshot := r.Snapshot(at)
	return snapshot.GetRemainsSince() != 0 && len(snapshot.Shards) > 0 && !slices.Contains(snapshot.Shards, uint32(ino.Shard()))
}

// lostTree has the subdirectories of a shard's directories in one snapshot, in the order of their names.
type lostTree struct {
	snapshot uint64
	subdirs  map[uint64][]*pb.Entry
}

// lostSubdirs remembers the tree of the last snapshot that it was asked about.
func (l *leader) lostSubdirs(ctx context.Context, snapshot, dir uint64) ([]*pb.Entry, error) {
	leave, err := l.listers.enter(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	defer leave()
	tree := l.lostTree.Load()
	if tree == nil || tree.snapshot != snapshot {
		if tree, err = l.fetchLostTree(ctx, snapshot); err != nil {
			return nil, err
		}
		l.lostTree.Store(tree)
	}
	return tree.subdirs[dir], nil
}

func (l *leader) fetchLostTree(ctx context.Context, snapshot uint64) (*lostTree, error) {
	request := &pb.SurveyRequest{Header: &pb.Header{}, Kind: pb.SurveyRequest_TREE, Snapshot: snapshot}
	_, err := l.view(snapshot, func(r records.Reader) error {
		request.Header.Shard, request.Header.Position = r.Snapshot(realm.Position(snapshot)).Shards[0], l.machine.totals.Position
		return nil
	})
	tree := &lostTree{snapshot, map[uint64][]*pb.Entry{}}
	for more := err == nil; more; more = len(request.Resume) > 0 {
		page, err := wire.Survey.Ask(ctx, l.router, realm.Shard(request.Header.Shard), request)
		if err != nil {
			return nil, err
		}
		for _, link := range page.Tree {
			if realm.Ino(link.Parent).Shard() == l.machine.id {
				tree.subdirs[link.Parent] = append(tree.subdirs[link.Parent], &pb.Entry{Name: link.Name, Ino: link.Dir, Type: syscall.S_IFDIR})
			}
		}
		request.Resume = page.Resume
	}
	for dir, entries := range tree.subdirs {
		slices.SortFunc(entries, func(a, b *pb.Entry) int { return compareName(a, b.Name) })
		tree.subdirs[dir] = slices.CompactFunc(entries, func(a, b *pb.Entry) bool { return a.Ino == b.Ino })
	}
	return tree, err
}

func compareName(entry *pb.Entry, name []byte) int { return bytes.Compare(entry.Name, name) }

// surveyRemains answers fetchLostTree.
func (l *leader) surveyRemains(request *pb.SurveyRequest) (reply *pb.SurveyReply, err error) {
	_, err = l.view(request.Snapshot, func(r records.Reader) error {
		m, at := l.machine, realm.Position(request.Snapshot)
		if m.totals.Lost || m.totals.Mending || !slices.Contains(r.Snapshot(at).Shards, uint32(m.id)) {
			return wire.Unavailable("shard %d is recovering from a loss of metadata", m.id)
		}
		reply = r.SurveyTree(at, request.Resume, surveyStride/2) // Each may have a long name.
		return nil
	})
	return reply, err
}

// lookupLost is for a caller who may see the directory.
func (l *leader) lookupLost(ctx context.Context, request *pb.LookupRequest) (*pb.LookupReply, error) {
	subdirs, err := l.lostSubdirs(ctx, request.Snapshot, request.Place.Dir)
	if err != nil {
		return nil, err
	}
	i, found := slices.BinarySearchFunc(subdirs, request.Place.Name, compareName)
	if !found {
		return nil, errLostPart
	}
	reply, ino, at := &pb.LookupReply{Entry: subdirs[i]}, realm.Ino(subdirs[i].Ino), realm.Position(request.Snapshot)
	reply.Position, err = l.view(request.Snapshot, func(r records.Reader) (err error) {
		if s := scopeOf(ctx, r); !s.hasDir(realm.Ino(request.Place.Dir), at) && !s.seesDir(ino, at) {
			err = errLostPart
		} else if l.machine.comesWithEntry(r, ino, at) {
			reply.Inode, err = s.stat(0, ino, at)
		}
		return err
	})
	return reply, err
}

// listLost fills a page of a lost directory, whose listing ends in an error. A mount of the last release
// gets that at once, since it would take the names between those of a page for absent.
func (l *leader) listLost(ctx context.Context, request *pb.ListRequest, limit int, page *pb.ListReply) error {
	if !request.TakesPartial {
		return errLostPart
	}
	subdirs, err := l.lostSubdirs(ctx, request.Snapshot, request.Dir)
	if err != nil {
		return err
	}
	_, err = l.view(request.Snapshot, func(r records.Reader) error {
		s, at := scopeOf(ctx, r), realm.Position(request.Snapshot)
		seesAll := s.hasDir(realm.Ino(request.Dir), at)
		for _, entry := range subdirs {
			if len(page.Entries) < limit && compareName(entry, request.After) > 0 && (seesAll || s.seesDir(realm.Ino(entry.Ino), at)) {
				page.Entries = append(page.Entries, entry)
			}
		}
		if page.More = len(page.Entries) > 0; !page.More {
			return errLostPart
		}
		return nil
	})
	return err
}
