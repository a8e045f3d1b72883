package shard

import (
	"bytes"
	"context"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxAncestors bounds what an orphan remembers of where it was.
const maxAncestors = 64

// errHidden is also the answer for an inode that is gone. So it tells nothing, and
// a kernel that has cached what has since been moved out looks the name up again.
var errHidden = wire.Refused(syscall.ESTALE)

// scope is the tree as a caller may see it: all that is inside its subtrees, and the
// directories on the way to them, in which it sees only the way and changes nothing.
// Every shard has the whole tree with its history, and so asks nobody (R1).
type scope struct {
	records.Reader
	credential.Holder
}

func scopeOf(ctx context.Context, r records.Reader) scope { return newScope(r, wire.Caller(ctx)) }

func (s scope) all() bool { return len(s.Subtrees) == 0 }

// limitsOf returns what a commit's command must know of its caller, or nil.
func limitsOf(ctx context.Context) *pb.Holder {
	if caller := wire.Caller(ctx); caller.ReadOnly || len(caller.Subtrees) > 0 {
		return wire.EncodeHolder(credential.Holder{Subtrees: caller.Subtrees, ReadOnly: caller.ReadOnly})
	}
	return nil
}

// hasDir reports whether a directory is inside now, or was in a live snapshot. A
// directory's own snapshots go wherever it goes; those of an ancestor show only what
// was inside then. A pin stays with those who could read its directory when it was taken.
func (s scope) hasDir(dir realm.Ino, at realm.Position) bool {
	if s.all() {
		return true
	}
	for ; dir != 0; dir = s.Parent(dir, at) {
		if slices.Contains(s.Subtrees, dir) {
			return true
		}
		if snapshot := s.Snapshot(at); uint64(dir) == snapshot.GetDir() {
			if s.hasAny(snapshot.Hidden.GetWithin()) {
				return true
			} else if wire.HasAllAbove(snapshot) {
				return false
			}
			at = realm.Live
		}
	}
	return false
}

// hasAny reports whether one of some directories is the top of a subtree.
func (s scope) hasAny(dirs []uint64) bool {
	return slices.ContainsFunc(dirs, func(dir uint64) bool { return slices.Contains(s.Subtrees, realm.Ino(dir)) })
}

// has reports whether an inode, which may be nil, is inside. One link is enough.
func (s scope) has(inode *pb.Inode, at realm.Position) bool {
	switch ino := realm.Ino(inode.GetIno()); {
	case s.all():
		return true
	case at == realm.Live && s.hasAny(inode.GetAncestors()):
		return true
	case ino.IsDir():
		return s.hasDir(ino, at)
	case at == realm.Live:
		return s.AnyUnder(inode.GetParents(), s.Subtrees...)
	}
	return slices.ContainsFunc(inode.GetParents(), func(dir uint64) bool { return s.hasDir(realm.Ino(dir), at) })
}

// hasOrWrites also keeps a file that was moved out while the session had its lease,
// so that the writes which were accepted are not lost.
func (s scope) hasOrWrites(session uint64, inode *pb.Inode, at realm.Position) bool {
	return s.has(inode, at) || at == realm.Live && session != 0 && inode.GetWriter() == session
}

// seesDir reports whether a directory is inside, or on the way.
func (s scope) seesDir(dir realm.Ino, at realm.Position) bool {
	return s.hasDir(dir, at) || at == realm.Live && slices.ContainsFunc(s.Subtrees, func(top realm.Ino) bool { return s.Under(top, dir) })
}

// lookup is function lookup, for this caller.
func (s scope) lookup(place *pb.Place, at realm.Position) (*pb.Entry, error) {
	dir := realm.Ino(place.GetDir())
	if !s.seesDir(dir, at) {
		return nil, errHidden
	}
	entry, err := lookup(s.Reader, place, at)
	if entry != nil && !s.hasDir(dir, at) && !s.seesDir(realm.Ino(entry.Ino), at) {
		return nil, nil
	}
	return entry, err
}

// stat is function stat, for this caller.
func (s scope) stat(session uint64, ino realm.Ino, at realm.Position) (*pb.Inode, error) {
	inode, err := stat(s.Reader, ino, at)
	switch {
	case err != nil || s.all():
		return inode, err
	case s.hasOrWrites(session, inode, at):
		return s.shown(inode, at), nil
	case s.seesDir(ino, at):
		inode.Xattrs, inode.DefaultAcl = inherited(inode.Xattrs), nil
		return inode, nil
	}
	return nil, errHidden
}

// inherited returns those of a directory's attributes that apply to all below it, and so to a subtree.
func inherited(xattrs []*pb.Xattr) (rules []*pb.Xattr) {
	for _, xattr := range xattrs {
		if name := string(xattr.Name); name == realm.FrameRangeXattr || name == realm.FrameIgnoreXattr {
			rules = append(rules, xattr)
		}
	}
	return rules
}

// guardOf returns what a mount must know to tell which users may pass a directory, if that
// was on the way from a snapshot's directory to a subtree. Otherwise it returns nil.
func (s scope) guardOf(dir realm.Ino, at realm.Position) *pb.Inode {
	top := realm.Ino(s.Snapshot(at).GetDir())
	for _, subtree := range s.Subtrees {
		way := slices.Collect(s.Above(at, uint64(subtree)))
		if inode := s.Inode(dir, at); inode != nil && slices.Contains(way[:slices.Index(way, top)+1], dir) {
			return &pb.Inode{
				Ino: inode.Ino, Mode: inode.Mode, Uid: inode.Uid, Gid: inode.Gid, AccessAcl: inode.AccessAcl,
				Links: 1, Parents: inode.Parents, Revision: 1, Xattrs: inherited(inode.Xattrs),
			}
		}
	}
	return nil
}

// shown returns an inode, which may be nil, without a name that may be a hidden link's.
// Even a file's only link can be hidden, if the file was moved out under its writer.
func (s scope) shown(inode *pb.Inode, at realm.Position) *pb.Inode {
	if inode = s.withoutHiddenWays(inode); s.all() || len(inode.GetName()) == 0 {
		return inode
	}
	ino := realm.Ino(inode.Ino)
	if ino.IsDir() && s.seesDir(ino, at) || len(inode.Parents) == 1 && s.hasDir(realm.Ino(inode.Parents[0]), at) {
		return inode
	}
	inode = proto.CloneOf(inode)
	inode.Name = nil
	return inode
}

// shownOutcomes leaves the outcomes themselves as they are, since the machine may still use their inodes.
func (s scope) shownOutcomes(outcomes []*pb.Outcome) (shown []*pb.Outcome) {
	if s.all() {
		return outcomes
	}
	for _, outcome := range outcomes {
		outcome = proto.CloneOf(outcome)
		for i, inode := range outcome.Inodes {
			outcome.Inodes[i] = s.shown(inode, realm.Live)
		}
		shown = append(shown, outcome)
	}
	return shown
}

// waysOn lists a directory that is on the way, without reading its hidden entries.
func (s scope) waysOn(dir realm.Ino, after []byte) (entries []*pb.Entry) {
	for _, top := range s.Subtrees {
		for child := top; child != 0; child = s.Parent(child, realm.Live) {
			if name := s.NameOf(child); s.Parent(child, realm.Live) == dir && bytes.Compare(name, after) > 0 {
				entries = append(entries, &pb.Entry{Name: name, Ino: uint64(child), Type: syscall.S_IFDIR})
			}
		}
	}
	slices.SortFunc(entries, func(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b *pb.Entry) bool { return a.Ino == b.Ino })
}

// subjectOf returns the inode that a step names by number, or 0. Contents are left
// out, for which the lease is the authority, and so is giving up a lock.
func subjectOf(step *pb.Step) realm.Ino {
	if lock := step.GetSetLock(); lock.GetLock().GetKind() != pb.Lock_UNLOCKED {
		return realm.Ino(lock.Ino)
	}
	return wire.InodeOf(step)
}

// allow judges a step before it is planned, so that no other errno tells of what is
// hidden. The subject is the inode that subjectOf names, or nil if there is none.
func (s scope) allow(step *pb.Step, subject *pb.Inode) error {
	if s.ReadOnly && step.GetSetLock() == nil && step.GetChanges() == nil {
		return wire.Refused(syscall.EROFS)
	}
	outside := func(dir realm.Ino) error {
		if s.seesDir(dir, realm.Live) {
			return wire.Refused(syscall.EACCES)
		}
		return errHidden
	}
	for _, place := range wire.PlacesOf(step) {
		if s.Level == level.Disk5 && s.hidesTrail(place) {
			return errHidden
		}
		if place != nil && !s.hasDir(realm.Ino(place.Dir), realm.Live) {
			return outside(realm.Ino(place.Dir))
		}
	}
	if ino := subjectOf(step); ino != 0 && !s.has(subject, realm.Live) {
		return outside(ino)
	}
	return nil
}

// allow runs as the commit is applied, so that a refusal is remembered like any other.
func (u *update) allow(step *pb.Step) error {
	if u.limits == nil {
		return nil
	}
	ino := subjectOf(step)
	if ino != 0 && ino.Shard() != u.id {
		return errAcross
	}
	return newScope(u.Reader, wire.DecodeHolder(u.limits)).allow(step, u.Peek(ino, realm.Live))
}

// allowAcross is allow for a step that this leader drives.
func (l *leader) allowAcross(ctx context.Context, step *pb.Step, view *remoteView) (err error) {
	if limitsOf(ctx) == nil {
		return nil
	}
	var subject *pb.Inode
	if ino := subjectOf(step); ino != 0 {
		if subject, err = view.Inode(ino); err == nil {
			err = l.catchUp(view.ctx, view.position) // Its directory may be news here.
		}
	}
	if err == nil {
		l.group.View(func(state pebble.Reader) { err = scopeOf(ctx, l.machine.records.Read(state)).allow(step, subject) })
	}
	return err
}

// allowLease comes before the recall, with which a stranger could harass a writer.
func (l *leader) allowLease(ctx context.Context, request *pb.AcquireRequest) (err error) {
	if len(wire.Caller(ctx).Subtrees) == 0 {
		return nil
	}
	check := func(r records.Reader) error {
		if !scopeOf(ctx, r).hasOrWrites(request.Header.Session, r.Inode(realm.Ino(request.Ino), realm.Live), realm.Live) {
			return errHidden
		}
		return nil
	}
	// Only a refusal is worth a barrier: the grant goes through the log anyway.
	if l.group.View(func(state pebble.Reader) { err = check(l.machine.records.Read(state)) }); err != nil {
		_, err = l.read(ctx, 0, check)
	}
	return err
}

// allowPins drops from a report of open files the inodes that are hidden, and those that
// do not exist, with which a client could fill the leader's memory.
func (l *leader) allowPins(ctx context.Context, request *pb.AttendRequest) error {
	var allowed []uint64
	doubtful := request.Open
	if len(wire.Caller(ctx).Subtrees) == 0 {
		allowed, doubtful = l.guests.splitPinned(realm.Session(request.Header.Session), request.Open)
	}
	err := l.eachVisible(ctx, request.Header.Session, doubtful, func(inode *pb.Inode) { allowed = append(allowed, inode.Ino) })
	request.Open = allowed
	return err
}

// ancestorsOf returns a directory and those above it, or the topmost of them.
func ancestorsOf(r records.Reader, dir realm.Ino) (ancestors []uint64) {
	for ; dir != 0; dir = r.Parent(dir, realm.Live) {
		ancestors = append(ancestors, uint64(dir))
	}
	return ancestors[max(0, len(ancestors)-maxAncestors):]
}
