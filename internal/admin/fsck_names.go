package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each shard's audit compares its entries with its own copies of the directory tree and of
// the table of snapshots. This file has the checks of names that need two groups.

// checkNames starts from a position that the timeline has reached.
func (f *fsck) checkNames(ctx context.Context, position uint64) error {
	for shard := range f.router.Cluster().Shards {
		if err := f.checkCrossings(ctx, &pb.Header{Shard: shard + 1, Position: position}); err != nil {
			return fmt.Errorf("checking the entries of shard %d: %w", shard+1, err)
		}
	}
	if err := f.checkCatalog(ctx); err != nil {
		return fmt.Errorf("checking the snapshots: %w", err)
	}
	if err := f.checkPins(ctx); err != nil {
		return fmt.Errorf("checking the pins: %w", err)
	}
	return nil
}

// checkCrossings looks for the inodes that a shard's entries name on other shards.
func (f *fsck) checkCrossings(ctx context.Context, header *pb.Header) error {
	for request := (&pb.CrossingsRequest{Header: header}); ; {
		page, err := ask(ctx, f.router, wire.Crossings, realm.Shard(header.Shard), request)
		if err != nil {
			return err
		}
		for _, crossing := range page.Crossings {
			broken, err := f.isBroken(ctx, crossing, page.Position)
			switch {
			case err != nil:
				return err
			case broken && crossing.Snapshot != 0:
				f.problem("in snapshot %d, entry %q of directory %d names inode %d, which is gone or does not know of it",
					crossing.Snapshot, crossing.Entry.Name, crossing.Dir, crossing.Entry.Ino)
			case broken:
				f.problem("entry %q of directory %d names inode %d, which is gone or does not know of it; if it can be read, rename it and rename it back",
					crossing.Entry.Name, crossing.Dir, crossing.Entry.Ino)
			}
		}
		if len(page.Resume) == 0 {
			return nil
		}
		request.Resume = page.Resume
	}
}

// isBroken reports whether an entry's inode does not know of it. In the live tree the two
// may have changed since the entry was listed. So the entry is read again between two
// reads of the inode, and counts as broken only if the inode stayed as it was.
func (f *fsck) isBroken(ctx context.Context, crossing *pb.CrossingsReply_Crossing, position uint64) (bool, error) {
	inode, position, err := f.stat(ctx, crossing.Snapshot, crossing.Entry.Ino, position)
	if errors.Is(err, syscall.ENOENT) {
		return false, nil // The snapshot has been deleted.
	}
	misnamed := crossing.Snapshot == 0 && len(inode.GetParents()) == 1 && len(inode.Name) > 0 && !slices.Equal(inode.Name, crossing.Entry.Name)
	if err != nil || slices.Contains(inode.GetParents(), crossing.Dir) && !misnamed {
		return false, err
	}
	if crossing.Snapshot != 0 {
		return true, nil
	}
	shard := realm.Ino(crossing.Dir).Shard()
	found, err := ask(ctx, f.router, wire.Lookup, shard,
		&pb.LookupRequest{Header: &pb.Header{Shard: uint32(shard), Position: position}, Place: &pb.Place{Dir: crossing.Dir, Name: crossing.Entry.Name}})
	if errors.Is(err, syscall.ENOENT) {
		return false, nil // The directory has been removed.
	}
	if err != nil || found.Entry.GetIno() != crossing.Entry.Ino {
		return false, err
	}
	again, _, err := f.stat(ctx, 0, crossing.Entry.Ino, found.Position)
	return again.GetRevision() == inode.GetRevision(), err
}

// stat returns nil if there is no such inode, and with it a position that is no older than the answer.
func (f *fsck) stat(ctx context.Context, snapshot, ino, position uint64) (*pb.Inode, uint64, error) {
	shard := realm.Ino(ino).Shard()
	reply, err := ask(ctx, f.router, wire.Stat, shard,
		&pb.StatRequest{Header: &pb.Header{Shard: uint32(shard), Position: position}, Snapshot: snapshot, Ino: ino})
	if errors.Is(err, syscall.ESTALE) || wire.Is(err, pb.Failure_MALFORMED) {
		status, err := ask(ctx, f.router, wire.TimelineStatus, realm.Timeline, &pb.Empty{})
		return nil, status.GetPosition(), err
	}
	return reply.GetInode(), reply.GetPosition(), err
}

// checkCatalog makes sure that each snapshot in the timeline's table is known to the shard
// of its directory, and that the timeline has that directory.
func (f *fsck) checkCatalog(ctx context.Context) error {
	unknown := map[uint64]bool{}
	err := f.eachSnapshot(ctx, func(snapshot *pb.Snapshot, path []byte) error {
		if len(path) == 0 {
			f.problem("snapshot %d, called %q, is of directory %d, which the timeline lacks", snapshot.Sequence, snapshot.Name, snapshot.Dir)
		}
		_, _, err := f.stat(ctx, snapshot.Sequence, snapshot.Dir, snapshot.Sequence)
		if errors.Is(err, syscall.ENOENT) {
			unknown[snapshot.Sequence], err = true, nil
		} else if errors.Is(err, syscall.EIO) && snapshot.RemainsSince != 0 {
			return nil // Its top is in the part that was lost.
		}
		return err
	})
	if err != nil || len(unknown) == 0 {
		return err
	}
	// Those that are no longer listed were deleted meanwhile.
	return f.eachSnapshot(ctx, func(snapshot *pb.Snapshot, path []byte) error {
		if unknown[snapshot.Sequence] {
			f.problem("snapshot %q of %q is unknown to shard %d", snapshot.Name, path, realm.Ino(snapshot.Dir).Shard())
		}
		return nil
	})
}

func (f *fsck) eachSnapshot(ctx context.Context, visit func(snapshot *pb.Snapshot, path []byte) error) error {
	for request := (&pb.CatalogRequest{}); ; {
		page, err := ask(ctx, f.router, wire.Catalog, realm.Timeline, request)
		if err != nil {
			return err
		}
		for _, dir := range page.Realms {
			for _, snapshot := range dir.Snapshots {
				if err := visit(snapshot, dir.Path); err != nil {
					return err
				}
			}
		}
		if len(page.Resume) == 0 {
			return nil
		}
		request.Resume = page.Resume
	}
}
