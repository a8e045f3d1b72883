package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A read keeps commits waiting, so a page of a listing is small, and its inodes are read a few at a time.
const (
	maxListEntries = 512
	inodesAtATime  = 32
	maxListBytes   = 1 << 20
)

// read runs a read of the live tree once this node is known to be current, and
// one of a snapshot once it has been applied: a snapshot never changes, so any
// node that has it may answer. It returns the shard's position.
func (l *leader) read(ctx context.Context, snapshot uint64, use func(records.Reader) error) (position uint64, err error) {
	if err := l.awaitReadable(ctx, snapshot); err != nil {
		return 0, err
	}
	return l.view(snapshot, use)
}

func (l *leader) awaitReadable(ctx context.Context, snapshot uint64) error {
	if realm.Position(snapshot) == realm.Live {
		return l.barrier(ctx)
	}
	return l.catchUp(ctx, snapshot)
}

// barrier returns once this node's state has all that was committed before the call. It also makes
// sure that it is still this leadership, whose pins and leases count. No clock may stand in for
// it, since those of a virtual machine need not show that it was paused and replaced.
func (l *leader) barrier(ctx context.Context) error {
	if err := l.group.Barrier(ctx); err != nil {
		return err
	}
	return l.checkReign()
}

func (l *leader) checkReign() error {
	if l.ctx.Err() != nil {
		return wire.Unavailable("the leader of shard %d has changed", l.machine.id)
	}
	return nil
}

func (l *leader) view(snapshot uint64, use func(records.Reader) error) (position uint64, err error) {
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		position, err = m.totals.Position, m.checkSnapshot(realm.Position(snapshot))
		if err == nil {
			err = use(m.records.Read(state))
		}
	})
	return position, err
}

// checkSnapshot refuses a read in a snapshot that has been deleted.
func (m *Machine) checkSnapshot(at realm.Position) error {
	if at != realm.Live && m.records.Snapshot(at) == nil {
		return wire.Refused(syscall.ENOENT)
	}
	return nil
}

// readInLine is read, with a wait among the other readers of an inode. The barrier comes
// before that, so that they share one, and nobody spends a turn on a round trip.
func (l *leader) readInLine(ctx context.Context, ino, snapshot uint64, use func(records.Reader) error) (position uint64, err error) {
	if err := l.awaitReadable(ctx, snapshot); err != nil {
		return 0, err
	}
	leave, err := l.readers.enter(ctx, ino)
	if err != nil {
		return 0, err
	}
	defer leave()
	if err := l.checkReign(); err != nil { // It may have ended during the wait.
		return 0, err
	}
	return l.view(snapshot, use)
}

// readInTurn is readInLine, for a caller that asks about an inode, or about the names in it that pass a test.
func (l *leader) readInTurn(
	ctx context.Context, ino, snapshot uint64, asksFor func(name []byte) bool, use func(records.Reader) error,
) (position uint64, err error) {
	var undecided []*pb.Prepared
	look := func(r records.Reader) error { return l.settled(r, ino, realm.Position(snapshot), use) }
	position, err = l.readInLine(ctx, ino, snapshot, func(r records.Reader) error {
		if snapshot == 0 && asksFor != nil {
			undecided = l.machine.preparedIn(ino, asksFor)
		}
		if len(undecided) > 0 {
			return nil
		}
		return look(r)
	})
	if len(undecided) == 0 {
		return position, err
	}
	// Another shard may have applied its part already, and shown it to another client.
	poll, done := l.poll(ctx)
	defer done()
	if l.group.Await(poll, func(pebble.Reader) bool { return !slices.ContainsFunc(undecided, l.machine.isUndecided) }) != nil {
		return 0, wire.Unavailable("a change to a name in directory %d is undecided", ino)
	}
	return l.readInLine(ctx, ino, snapshot, look)
}

// preparedIn returns the undecided operations that change some of a directory's names.
func (m *Machine) preparedIn(dir uint64, asksFor func(name []byte) bool) (found []*pb.Prepared) {
	for _, prepared := range m.prepared {
		if slices.ContainsFunc(prepared.Part.Entries, func(edit *pb.Part_EntryEdit) bool { return edit.Dir == dir && asksFor(edit.Entry.Name) }) {
			found = append(found, prepared)
		}
	}
	return found
}

func (m *Machine) isUndecided(prepared *pb.Prepared) bool {
	return m.prepared[laneOf(prepared.Attempt)] == prepared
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
	if isLostPart(r, dir, at) {
		return nil, errLostPart
	} else if entry == nil && r.Peek(dir, at).GetLinks() == 0 {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return entry, nil
}

// stat returns an inode that a command must not change (see Peek).
func stat(r records.Reader, ino realm.Ino, at realm.Position) (*pb.Inode, error) {
	inode := r.Peek(ino, at)
	if (inode == nil || !ino.IsDir()) && isLostPart(r, ino, at) {
		return nil, errLostPart
	} else if inode == nil {
		return nil, wire.Refused(syscall.ESTALE)
	} else if r.MayBeOutdated(inode) {
		return nil, errBeingRestored(uint64(ino))
	}
	return inode, nil
}

// objects returns a page of a file's object map.
func objects(r records.Reader, file *pb.Inode, first uint64, count uint32, at realm.Position) []*pb.Object {
	end := objectCount(file.Size)
	if file.Allocated == 0 || first >= end {
		return nil
	}
	var page []*pb.Object
	for object := range r.Objects(realm.Ino(file.Ino), first, min(end, first+uint64(min(count, wire.MaxObjectsPerPage))), at) {
		if !records.Hidden(file, object) {
			object.Generation = 0
			page = append(page, object)
		}
	}
	return page
}

// nextObject returns an index before which a file has no object from the first on. It takes one step, however large the hole is.
func nextObject(r records.Reader, file *pb.Inode, first uint64, at realm.Position) uint64 {
	if file.Allocated > 0 {
		for index := range r.ObjectSteps(realm.Ino(file.Ino), first, objectCount(file.Size), at) {
			return index
		}
	}
	return objectCount(realm.MaxFileSize)
}

func (l *leader) lookup(ctx context.Context, request *pb.LookupRequest) (reply *pb.LookupReply, err error) {
	if reply = l.lookupInTerm(ctx, request); reply != nil {
		return reply, nil
	}
	reply = &pb.LookupReply{}
	dir, at := request.Place.GetDir(), realm.Position(request.Snapshot)
	asksFor := func(name []byte) bool {
		// A server that plans an operation meets the locks when it prepares.
		return request.Header.Session != 0 && bytes.Equal(name, request.Place.GetName())
	}
	var g grants
	var inLostDir bool
	reply.Position, err = l.readInTurn(ctx, dir, request.Snapshot, asksFor, func(r records.Reader) (err error) {
		s := scopeOf(ctx, r)
		reply.Crowded = l.readers.isLarge(dir)
		if reply.Entry, err = s.lookup(request.Place, at); err != nil {
			inLostDir = errors.Is(err, errLostPart)
			return err
		}
		if isReused(r, realm.Ino(dir), request.DirTag) {
			return errReused
		}
		g = l.beginGrants(request.Header, at)
		if g.answer != nil {
			reply.Dir, _ = s.stat(0, realm.Ino(dir), at) // The lookup has shown that it can be seen.
			g.dir(s, reply.Dir)
		}
		ino := realm.Ino(reply.Entry.GetIno())
		if request.Listings {
			reply.Listings = l.listingsFrom(s, g, at, realm.Ino(dir), ino)
		}
		if !l.machine.comesWithEntry(r, ino, at) {
			return nil
		}
		if reply.Inode, err = s.stat(0, ino, at); err != nil {
			return err
		}
		count := request.Objects
		reply.Mapped = (at != realm.Live || g.child(s, reply.Inode)) && wire.HasBriefMap(reply.Inode)
		if reply.Mapped {
			count = wire.MaxBriefMap
		}
		reply.Objects = objects(r, reply.Inode, 0, count, at)
		return l.guests.pin(ctx, request.Header, ino, at)
	})
	if inLostDir {
		return l.lookupLost(ctx, request)
	}
	reply.Leases, reply.Crowded = g.answer.Finish(), reply.Crowded || g.answer.Crowded()
	l.permit(ctx, reply.Objects)
	l.permitPages(ctx, reply.Listings...)
	return reply, err
}

func (l *leader) stat(ctx context.Context, request *pb.StatRequest) (reply *pb.StatReply, err error) {
	reply = &pb.StatReply{}
	ino, at := realm.Ino(request.Ino), realm.Position(request.Snapshot)
	var g grants
	reply.Position, err = l.readInTurn(ctx, request.Ino, request.Snapshot, nil, func(r records.Reader) (err error) {
		s := scopeOf(ctx, r)
		reply.Crowded = l.readers.isLarge(request.Ino)
		reply.Inode, err = s.stat(request.Header.Session, ino, at)
		if err != nil && at != realm.Live {
			reply.Inode = s.guardOf(ino, at)
		}
		if reply.Inode == nil {
			return err
		}
		g = l.beginGrants(request.Header, at)
		if ino.IsDir() {
			g.dir(s, reply.Inode)
		} else {
			g.child(s, reply.Inode)
		}
		if request.Listings {
			reply.Listings = l.listingsFrom(s, g, at, ino, 0)
		}
		g.busyDir(s, reply.Inode)
		reply.Objects = objects(r, reply.Inode, request.FirstObject, request.Objects, at)
		if request.Objects > 0 && len(reply.Objects) == 0 {
			reply.NextObject = nextObject(r, reply.Inode, request.FirstObject, at)
		}
		return l.guests.pin(ctx, request.Header, ino, at)
	})
	reply.Leases, reply.Crowded = g.answer.Finish(), reply.Crowded || g.answer.Crowded()
	l.permit(ctx, reply.Objects)
	l.permitPages(ctx, reply.Listings...)
	return reply, err
}

func (l *leader) list(ctx context.Context, request *pb.ListRequest) (reply *pb.ListReply, err error) {
	reply = &pb.ListReply{}
	dir, at := realm.Ino(request.Dir), realm.Position(request.Snapshot)
	if !dir.IsDir() {
		return nil, wire.Refused(syscall.ENOTDIR)
	}
	limit := int(min(request.Limit-1, maxListEntries-1)) + 1 // No limit means the largest.
	asksFor := func(name []byte) bool { return bytes.Compare(name, request.After) > 0 }
	var g grants
	var leased bool
	var resume []byte
	reply.Position, err = l.readInTurn(ctx, request.Dir, request.Snapshot, asksFor, func(r records.Reader) (err error) {
		s := scopeOf(ctx, r)
		if reply.Dir, err = s.stat(0, dir, at); err != nil {
			return err
		}
		g = l.beginGrants(request.Header, at)
		leased, reply.Partial = g.dir(s, reply.Dir), isLostPart(r, dir, at)
		if reply.Partial {
			return nil
		}
		if s.hasDir(dir, at) {
			resume = r.List(dir, request.After, at, limit, reply)
		} else {
			ways := s.waysOn(dir, request.After)
			reply.Entries, reply.More = ways[:min(len(ways), limit)], len(ways) > limit
		}
		return nil
	})
	if resume != nil {
		err = l.listOn(ctx, request, resume, limit, reply)
	}
	if err == nil && reply.Partial {
		err = l.listLost(ctx, request, limit, reply)
	}
	if err == nil && (request.Inodes || leased) {
		err = l.addInodes(ctx, request, g, reply)
	}
	reply.Leases = g.answer.Finish()
	return reply, err
}

// listOn completes a page of a snapshot in further Views, between which commits get their turn.
func (l *leader) listOn(ctx context.Context, request *pb.ListRequest, resume []byte, limit int, page *pb.ListReply) error {
	leave, err := l.listers.enter(ctx, request.Dir)
	if err != nil {
		return err
	}
	defer leave()
	for resume != nil && err == nil {
		_, err = l.view(request.Snapshot, func(r records.Reader) error {
			resume = r.List(realm.Ino(request.Dir), resume, realm.Position(request.Snapshot), limit, page)
			return cmp.Or(ctx.Err(), l.checkReign())
		})
	}
	return err
}

// addInodes gives a page the inodes that live here, and shortens it if they are too large.
func (l *leader) addInodes(ctx context.Context, request *pb.ListRequest, g grants, page *pb.ListReply) (err error) {
	leave, err := l.listers.enter(ctx, request.Dir)
	if err != nil {
		return err
	}
	defer leave()
	at, done, size := realm.Position(request.Snapshot), 0, 0
	for done < len(page.Entries) && size < maxListBytes && err == nil {
		l.group.View(func(state pebble.Reader) {
			if err = l.machine.checkSnapshot(at); err != nil {
				return
			}
			err = l.settled(l.machine.records.Read(state), request.Dir, at, func(r records.Reader) error {
				for end := min(done+inodesAtATime, len(page.Entries)); done < end && size < maxListBytes; done++ {
					size += l.addInode(scopeOf(ctx, r), g, realm.Ino(page.Entries[done].Ino), at, page)
				}
				return nil
			})
		})
	}
	page.Entries, page.More = page.Entries[:done], page.More || done < len(page.Entries)
	l.permitPages(ctx, page)
	return err
}

func (l *leader) permitPages(ctx context.Context, pages ...*pb.ListReply) {
	for _, page := range pages {
		for _, m := range page.Maps {
			l.permit(ctx, m.Objects)
		}
	}
}

// addInode returns how many bytes it has added. It leaves out an inode that has just gone.
func (l *leader) addInode(s scope, g grants, ino realm.Ino, at realm.Position, page *pb.ListReply) int {
	if !l.machine.comesWithEntry(s.Reader, ino, at) {
		return 0
	}
	inode, err := s.stat(0, ino, at)
	if err != nil {
		return 0
	}
	page.Inodes = append(page.Inodes, inode)
	cacheable := at != realm.Live || g.child(s, inode)
	if !cacheable || !wire.HasBriefMap(inode) || inode.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return proto.Size(inode)
	}
	objectMap := l.briefMap(s.Reader, inode, at)
	page.Maps = append(page.Maps, objectMap)
	return proto.Size(inode) + proto.Size(objectMap)
}

// maxSearchers is how many long reads one client credential may have running at a shard. Each takes
// time, and some take memory, in proportion to the cluster's snapshots.
const maxSearchers = 2

// awaitSearch waits for a turn at such a read.
func (l *leader) awaitSearch(ctx context.Context) (leave func(), err error) {
	caller := wire.Caller(ctx)
	if wire.Trusted(caller) {
		return func() {}, nil
	}
	return wire.BeginSearch(ctx, func() (func(), error) { return l.searchers.enter(ctx, caller.Serial) })
}

// search is read, for one of those. Only check runs in a View. The rest gets the same state frozen, so that commits go on meanwhile.
func (l *leader) search(ctx context.Context, snapshot uint64, check func(records.Reader) error, use func(records.Reader)) (uint64, error) {
	if err := l.awaitReadable(ctx, snapshot); err != nil {
		return 0, err
	}
	leave, err := l.awaitSearch(ctx)
	if err != nil {
		return 0, err
	}
	defer leave()
	if err := l.checkReign(); err != nil { // It may have ended during the wait.
		return 0, err
	}
	var frozen *kv.State
	var open func() records.Reader
	position, err := l.view(snapshot, func(r records.Reader) (err error) {
		if err = check(r); err == nil {
			open, frozen = l.catalog.Freeze(r)
		}
		return err
	})
	if err != nil {
		return position, err
	}
	use(open())
	return position, l.thaw(frozen)
}

const (
	// snapshotPageBytes is where a list of snapshots is cut. Nothing limits how many hold a directory.
	snapshotPageBytes = 256 << 10
	// snapshotsAtATime is how many are judged for a limited caller while commits wait. Each takes a climb through the tree.
	snapshotsAtATime = 64
)

func (l *leader) snapshots(ctx context.Context, request *pb.SnapshotsRequest) (_ *pb.SnapshotsReply, err error) {
	page := &snapshotsPage{request: request, reply: &pb.SnapshotsReply{}}
	fill := func(r records.Reader) error { return page.fill(scopeOf(ctx, r)) }
	if page.reply.Position, err = l.read(ctx, 0, fill); err != nil || !page.paused {
		return page.reply, err
	}
	leave, err := l.awaitSearch(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	for page.paused && err == nil {
		page.reply.Position, err = l.view(0, fill)
		err = cmp.Or(err, ctx.Err(), l.checkReign())
	}
	return page.reply, err
}

// snapshotsPage is a reply that may take several Views.
type snapshotsPage struct {
	request *pb.SnapshotsRequest // Its After moves on.
	reply   *pb.SnapshotsReply
	size    int
	paused  bool
}

func (p *snapshotsPage) fill(s scope) error {
	request, reply, dir := p.request, p.reply, realm.Ino(p.request.Dir)
	if request.For != nil && wire.Trusted(s.Holder) {
		s.Holder = wire.DecodeHolder(request.For)
	}
	// Nothing can leave the root, so there a directory that is not inside has been removed.
	outside := !s.seesDir(dir, realm.Live) && !slices.Contains(s.Subtrees, realm.Root)
	if outside && request.Sequence == 0 && len(request.Name) == 0 {
		return errHidden // The part that the caller may see would pass for the whole list.
	} else if !outside && isReused(s.Reader, dir, request.DirTag) {
		return errReused
	}
	p.paused = false
	held := realm.Ino(cmp.Or(request.Forerunner, request.Dir))
	isAskedFor := func(f *pb.Forerunner) bool { return f.Ino == request.Forerunner }
	if held != dir && !slices.ContainsFunc(s.Inode(dir, realm.Live).GetForerunners(), isAskedFor) {
		return nil
	}
	judged := 0
	for snapshot := range holdersAskedFor(s.Reader, request) {
		if p.paused = (!s.all() || request.BesidesIn != 0) && judged == snapshotsAtATime; p.paused {
			break
		}
		judged, request.After = judged+1, snapshot.Sequence
		at := realm.Position(snapshot.Sequence)
		showsDraft := snapshot.Hidden.GetDraft() && request.WithWithheld && s.hasDir(held, at)
		if snapshot.Hidden != nil && !showsDraft {
			continue
		}
		if !s.hasDir(held, at) {
			if !request.WithWithheld || !s.hasDir(dir, realm.Live) {
				continue
			}
			snapshot = &pb.Snapshot{Sequence: snapshot.Sequence}
		} else if request.BesidesIn != 0 && snapshot.Dir != request.Dir && uint64(s.Parent(held, at)) == request.BesidesIn {
			continue // Only here, or a caller could tell where a directory lay outside its subtrees.
		}
		if reply.More = p.size >= snapshotPageBytes || request.Limit != 0 && len(reply.Snapshots) == int(request.Limit); reply.More {
			break
		}
		reply.Snapshots, p.size = append(reply.Snapshots, snapshot), p.size+proto.Size(snapshot)
	}
	return nil
}

func holdersAskedFor(r records.Reader, request *pb.SnapshotsRequest) iter.Seq[*pb.Snapshot] {
	dir, after := realm.Ino(cmp.Or(request.Forerunner, request.Dir)), realm.Position(request.After)
	switch {
	case request.Sequence != 0:
		return func(yield func(*pb.Snapshot) bool) {
			if holder := r.Holder(dir, realm.Position(request.Sequence)); holder != nil {
				yield(holder)
			}
		}
	case len(request.Name) > 0:
		return slices.Values(r.HoldersNamed(dir, after, request.Name))
	}
	return r.Holders(dir, after, request.Own)
}

// judge is R8. It needs no barrier: a version that is released by what this node
// has applied stays released, and the other verdicts only keep it for now.
func (l *leader) judge(_ context.Context, request *pb.JudgeRequest) (*pb.JudgeReply, error) {
	m := l.machine
	if err := l.checkOwnPage(request.Versions); err != nil {
		return nil, err
	}
	if request.Sourceless {
		l.sourceless.Store(new(time.Now()))
	}
	l.coder.NoteBroken(request)
	reply := &pb.JudgeReply{}
	for versions := range slices.Chunk(request.Versions, trimBudget) { // Commits get their turn in between.
		l.group.View(func(state pebble.Reader) {
			reply.Position = m.totals.Position
			for _, version := range versions {
				verdict := m.verdict(state, version)
				if placement.IsColumn(version.Group) && (verdict == pb.JudgeReply_STAGED || verdict == pb.JudgeReply_RELEASED) {
					verdict = l.judgeLoosePiece(m.records.Read(state), version, reply)
				}
				reply.Verdicts = append(reply.Verdicts, verdict)
				if verdict == pb.JudgeReply_RELEASED && m.sessions[realm.Session(version.Session)] == nil {
					reply.EndedSessions = append(reply.EndedSessions, version.Session)
				}
			}
		})
	}
	slices.Sort(reply.EndedSessions)
	reply.EndedSessions = slices.Compact(reply.EndedSessions)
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
			ContextClones: m.totals.ContextClones, LateClones: m.totals.LateClones, GivenUp: r.Losses(),
			NeedlessClones: m.totals.NeedlessClones, ExpiredClones: m.totals.ExpiredClones,
			Leases: uint64(len(m.leases)), Undecided: uint64(len(m.prepared)), ReadLeases: uint64(l.readLeases.Held()),
		}
		status.TrimBacklog += uint64(len(m.cut) + len(m.ended))
		status.BackupBytes = l.backupBytes(r.BackupBytes())
		status.TrimBacklog += r.UnderExpiredBackups()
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
	status.Coding = l.coder.Status()
	if wire.Observers.Admit(wire.Caller(ctx)) == nil {
		status.Recalls = l.guests.longRecalls()
	}
	status.Uninformed = l.uninformed(ctx, time.Second)
	return status, nil
}
