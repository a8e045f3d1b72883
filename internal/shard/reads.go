package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/shard/records"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A page of a listing keeps commits waiting while it is read, so it is small.
const (
	maxListEntries = 512
	maxListBytes   = 1 << 20
)

// read runs a read of the live tree once this node is known to be current, and
// one of a snapshot once it has been applied: a snapshot never changes, so any
// node that has it may answer. It returns the shard's position.
func (l *leader) read(ctx context.Context, snapshot uint64, use func(records.Reader) error) (position uint64, err error) {
	if realm.Position(snapshot) == realm.Live {
		err = l.barrier(ctx)
	} else {
		err = l.catchUp(ctx, snapshot)
	}
	if err != nil {
		return 0, err
	}
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		if position = m.totals.Position; snapshot != 0 && m.records.Snapshot(realm.Position(snapshot)) == nil {
			err = wire.Refused(syscall.ENOENT)
		} else {
			err = use(m.records.Read(state))
		}
	})
	return position, err
}

// maxReaders is how many may read one directory or file at once. In a job launch all
// clients want the same. The rest then wait in line, where they cost nothing, and not
// in the queues of the scheduler and the network, ahead of every save.
const maxReaders = 256

// readInTurn is read, for a client that asks about an inode.
func (l *leader) readInTurn(ctx context.Context, ino, snapshot uint64, use func(records.Reader) error) (position uint64, err error) {
	leave, err := l.readers.enter(ctx, ino)
	if err != nil {
		return 0, err
	}
	defer leave()
	return l.read(ctx, snapshot, func(r records.Reader) error {
		if err := l.machine.checkSettled(r, ino, realm.Position(snapshot)); err != nil {
			return err
		}
		return use(r)
	})
}

// barrier also makes sure that it is still this leadership, whose pins count.
func (l *leader) barrier(ctx context.Context) error {
	if err := l.group.Barrier(ctx); err != nil {
		return err
	}
	if l.ctx.Err() != nil {
		return wire.Unavailable("the leader of shard %d has changed", l.machine.id)
	}
	return nil
}

// lookup returns nil if a directory that exists has no such name.
func lookup(r records.Reader, place *pb.Place, at realm.Position) (*pb.Entry, error) {
	dir := realm.Ino(place.GetDir())
	switch {
	case !dir.IsDir():
		return nil, wire.Refused(syscall.ENOTDIR)
	case len(place.Name) > realm.MaxName:
		return nil, wire.Refused(syscall.ENAMETOOLONG)
	case bytes.IndexByte(place.Name, 0) >= 0:
		return nil, wire.Refused(syscall.EINVAL)
	}
	entry := r.Entry(dir, place.Name, at)
	if entry == nil && r.Inode(dir, at).GetLinks() == 0 {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return entry, nil
}

func stat(r records.Reader, ino realm.Ino, at realm.Position) (*pb.Inode, error) {
	inode := r.Inode(ino, at)
	if inode == nil {
		return nil, wire.Refused(syscall.ESTALE)
	}
	return inode, nil
}

// objects returns a page of a file's object map.
func objects(r records.Reader, file *pb.Inode, first uint64, count uint32, at realm.Position) []*pb.Object {
	end := objectCount(file.Size)
	if file.Allocated == 0 || first >= end {
		return nil
	}
	return slices.Collect(r.Objects(realm.Ino(file.Ino), first, min(end, first+uint64(min(count, wire.MaxObjectsPerPage))), at))
}

func (l *leader) lookup(ctx context.Context, request *pb.LookupRequest) (reply *pb.LookupReply, err error) {
	reply = &pb.LookupReply{}
	at := realm.Position(request.Snapshot)
	reply.Position, err = l.readInTurn(ctx, request.Place.GetDir(), request.Snapshot, func(r records.Reader) (err error) {
		s := scopeOf(ctx, r)
		reply.Crowded = l.readers.crowded(request.Place.GetDir())
		reply.Entry, err = s.lookup(request.Place, at)
		if ino := realm.Ino(reply.Entry.GetIno()); ino.Shard() == l.machine.id {
			if reply.Inode, err = s.stat(0, ino, at); err != nil {
				return err
			}
			reply.Objects = objects(r, reply.Inode, 0, request.Objects, at)
			return l.guests.pin(request.Header, ino, at)
		}
		return err
	})
	l.permit(ctx, reply.Objects)
	return reply, err
}

func (l *leader) stat(ctx context.Context, request *pb.StatRequest) (reply *pb.StatReply, err error) {
	reply = &pb.StatReply{}
	ino, at := realm.Ino(request.Ino), realm.Position(request.Snapshot)
	reply.Position, err = l.readInTurn(ctx, request.Ino, request.Snapshot, func(r records.Reader) (err error) {
		reply.Crowded = l.readers.crowded(request.Ino)
		s := scopeOf(ctx, r)
		reply.Inode, err = s.stat(request.Header.Session, ino, at)
		if err != nil && at != realm.Live {
			reply.Inode = s.guardOf(ino, at)
		}
		if reply.Inode == nil {
			return err
		}
		reply.Objects = objects(r, reply.Inode, request.FirstObject, request.Objects, at)
		return l.guests.pin(request.Header, ino, at)
	})
	l.permit(ctx, reply.Objects)
	return reply, err
}

func (l *leader) list(ctx context.Context, request *pb.ListRequest) (reply *pb.ListReply, err error) {
	reply = &pb.ListReply{}
	dir, at := realm.Ino(request.Dir), realm.Position(request.Snapshot)
	if !dir.IsDir() {
		return nil, wire.Refused(syscall.ENOTDIR)
	}
	limit := int(min(request.Limit-1, maxListEntries-1)) + 1 // No limit means the largest.
	reply.Position, err = l.readInTurn(ctx, request.Dir, request.Snapshot, func(r records.Reader) (err error) {
		s := scopeOf(ctx, r)
		if reply.Dir, err = s.stat(0, dir, at); err != nil {
			return err
		}
		entries, size := r.Entries(dir, request.After, at), 0
		if !s.hasDir(dir, at) {
			entries = slices.Values(s.waysOn(dir, request.After))
		}
		for entry := range entries {
			if reply.More = len(reply.Entries) == limit || size > maxListBytes; reply.More {
				break
			}
			reply.Entries = append(reply.Entries, entry)
			if ino := realm.Ino(entry.Ino); request.Inodes && ino.Shard() == l.machine.id {
				inode, err := s.stat(0, ino, at)
				if err != nil {
					return err
				}
				reply.Inodes, size = append(reply.Inodes, inode), size+proto.Size(inode)
			}
		}
		return nil
	})
	return reply, err
}

func (l *leader) snapshots(ctx context.Context, request *pb.SnapshotsRequest) (reply *pb.SnapshotsReply, err error) {
	reply = &pb.SnapshotsReply{}
	reply.Position, err = l.read(ctx, 0, func(r records.Reader) error {
		s, dir := scopeOf(ctx, r), realm.Ino(request.Dir)
		if request.For != nil && wire.Trusted(s.Holder) {
			s.Holder = wire.DecodeHolder(request.For)
		}
		reply.Snapshots = slices.DeleteFunc(r.Holders(dir, request.Name), func(snapshot *pb.Snapshot) bool {
			return !s.hasDir(dir, realm.Position(snapshot.Sequence))
		})
		return nil
	})
	return reply, err
}

// judge is R8. It needs no barrier: a version that is released by what this node
// has applied stays released, and the other verdicts only keep it for now.
func (l *leader) judge(_ context.Context, request *pb.JudgeRequest) (*pb.JudgeReply, error) {
	m := l.machine
	if err := l.checkOwnPage(request.Versions); err != nil {
		return nil, err
	}
	reply := &pb.JudgeReply{}
	for versions := range slices.Chunk(request.Versions, trimBudget) { // Commits get their turn in between.
		l.group.View(func(state pebble.Reader) {
			reply.Position = m.totals.Position
			for _, version := range versions {
				reply.Verdicts = append(reply.Verdicts, m.verdict(state, version))
			}
		})
	}
	return reply, nil
}

func (m *Machine) verdict(state pebble.Reader, version *pb.Version) pb.JudgeReply_Verdict {
	named, givenUp := m.records.Read(state).VersionState(version)
	switch {
	case givenUp:
		return pb.JudgeReply_GIVEN_UP
	case named:
		return pb.JudgeReply_NAMED
	case m.committable(version):
		return pb.JudgeReply_STAGED
	}
	return pb.JudgeReply_RELEASED
}

// named reads a frozen state, so that commits go on meanwhile: after much trimming,
// a page may have to step over any number of deleted keys.
func (l *leader) named(ctx context.Context, request *pb.NamedRequest) (*pb.NamedReply, error) {
	var frozen *kv.State
	var state records.Reader
	position, err := l.read(ctx, 0, func(r records.Reader) error {
		frozen = r.Freeze()
		state = r.Read(frozen) // Named uses nothing that is in memory and changes.
		return nil
	})
	if err != nil {
		return nil, err
	}
	reply := &pb.NamedReply{Position: position}
	limit := int(min(cmp.Or(request.Limit, wire.MaxVersionsPerPage), wire.MaxVersionsPerPage))
	for version := range state.Named(request.Group, request.After) {
		if reply.More = len(reply.Versions) == limit; reply.More {
			break
		}
		reply.Versions = append(reply.Versions, version)
	}
	return reply, l.thaw(frozen)
}

// thaw ends a read of a frozen state, and fails if that has outlasted the leadership.
// A follower's state may be replaced, and that reaches even what is frozen.
func (l *leader) thaw(frozen *kv.State) error {
	if err := frozen.Close(); err != nil || l.ctx.Err() == nil {
		return err
	}
	return wire.Unavailable("the leader of shard %d has changed", l.machine.id)
}

func (l *leader) status(ctx context.Context, _ *pb.ShardStatusRequest) (status *pb.ShardStatus, err error) {
	_, err = l.read(ctx, 0, func(r records.Reader) error {
		m := l.machine
		old, untrimmed := r.Old()
		status = &pb.ShardStatus{
			Position: m.totals.Position, Inodes: m.totals.Inodes, OldRecords: old, TrimBacklog: untrimmed + m.totals.Orphans,
			ContextClones: m.totals.ContextClones, LateClones: m.totals.LateClones,
			NeedlessClones: m.totals.NeedlessClones, ExpiredClones: m.totals.ExpiredClones,
			Leases: uint64(len(m.leases)), Undecided: uint64(len(m.prepared)),
		}
		for _, marked := range m.marks {
			status.Leases += uint64(len(marked))
		}
		for id, q := range m.queues {
			if id.releases {
				status.TrimBacklog += q.versions
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	status.Uninformed = l.uninformed(ctx, time.Second)
	return status, nil
}
