package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// prefetch reads from the disk what a request will probably need, while it holds no lock.
// A miss in a View or in a command would keep all of the shard's other requests waiting.
// The request has not been checked yet.
func (s *Service) prefetch(request any) {
	s.group.Prefetch(func(state pebble.Reader) {
		prefetchFor(records.NewPrefetcher(state, s.machine.keys.records, s.machine.id), request)
	})
}

func prefetchFor(p records.Prefetcher, request any) {
	switch request := request.(type) {
	case *pb.LookupRequest:
		p.Name(request.Place)
		if request.Listings {
			p.SmallListing(realm.Ino(request.Place.GetDir()), inodesAtATime)
		}
	case *pb.StatRequest:
		p.Inode(realm.Ino(request.Ino))
		if request.Listings {
			p.SmallListing(realm.Ino(request.Ino), inodesAtATime)
		}
	case *pb.ListRequest:
		p.Inode(realm.Ino(request.Dir))
		p.Listing(realm.Ino(request.Dir), request.After, maxListEntries)
	case *pb.CommitRequest:
		for _, step := range request.Steps[:min(len(request.Steps), wire.MaxSteps)] {
			prefetchStep(p, step)
		}
	}
}

func prefetchStep(p records.Prefetcher, step *pb.Step) {
	switch op := step.Op.(type) {
	case *pb.Step_Make:
		p.Name(op.Make.GetPlace())
	case *pb.Step_Link:
		p.Name(op.Link.GetPlace())
	case *pb.Step_Remove:
		p.Name(op.Remove.GetPlace())
	case *pb.Step_Rename:
		p.Name(op.Rename.GetFrom())
		p.Name(op.Rename.GetTo())
	case *pb.Step_Changes:
		// The files are leased, so their inodes have been read lately.
		for _, file := range op.Changes.GetFiles() {
			for _, staged := range file.Objects {
				p.Version(staged.Object.GetVersion())
			}
		}
	default:
		p.Inode(wire.InodeOf(step))
	}
}
