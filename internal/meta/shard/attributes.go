package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// Extended attributes live in the inode, so that a snapshot keeps them and a
	// cached stat serves them. This bounds all of a file's together.
	maxXattrBytes = 128 << 10
	// maxLocks bounds the advisory locks on one file.
	maxLocks = 16384
)

// amend changes an inode's attributes.
func (u *update) amend(ino uint64, time int64, change func(*pb.Inode)) (*pb.Outcome, error) {
	if len(u.restores) > 0 && u.frozen(u.Inode(realm.Ino(ino), realm.Live)) {
		return nil, syscall.EBUSY
	}
	inode := u.Edit(realm.Ino(ino))
	if inode == nil {
		return nil, syscall.ESTALE
	}
	change(inode)
	inode.Ctime = time
	u.putInode(inode)
	return &pb.Outcome{Inodes: []*pb.Inode{inode}}, nil
}

func (u *update) setAttr(op *pb.SetAttr, time int64) (*pb.Outcome, error) {
	if op.GetUid() == realm.NoOwner || op.GetGid() == realm.NoOwner {
		return nil, syscall.EINVAL
	}
	if op.Owner != nil || setsACL(op) || op.Provenance != nil {
		if err := checkSetAttr(u.Inode(realm.Ino(op.Ino), realm.Live), op); err != nil {
			return nil, err
		}
	}
	return u.amend(op.Ino, time, func(inode *pb.Inode) {
		inode.Mode = wire.ModeAfter(op.Drop, inode.Mode, inode.Gid)
		if op.Mode != nil {
			inode.Mode = inode.Mode&syscall.S_IFMT | *op.Mode&0o7777
		}
		setACLs(inode, op)
		assign(&inode.Uid, op.Uid)
		assign(&inode.Gid, op.Gid)
		assign(&inode.Atime, op.Atime)
		if op.Mtime != nil {
			u.noteTouch(inode)
			inode.Mtime = *op.Mtime
		}
		if inode.Mode&syscall.S_IFMT == syscall.S_IFREG {
			assign(&inode.Abandoned, op.Abandoned)
			u.setHistory(inode, op.History)
			setProvenance(inode, op.Provenance)
		} else if op.History.GetRemovedTime() != 0 {
			u.setHistory(inode, op.History)
		}
	})
}

func checkSetAttr(inode *pb.Inode, op *pb.SetAttr) error {
	switch {
	case inode == nil:
		return nil // amend refuses that.
	case op.Owner != nil && inode.Uid != *op.Owner:
		return syscall.EPERM
	}
	return cmp.Or(checkProvenance(inode, op.Provenance), checkACLs(inode, op))
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func (u *update) setXattr(op *pb.SetXattr, time int64) (*pb.Outcome, error) {
	inode := u.Inode(realm.Ino(op.Ino), realm.Live)
	name, xattrs := op.Xattr.GetName(), inode.GetXattrs()
	i, found := slices.BinarySearchFunc(xattrs, name, func(x *pb.Xattr, name []byte) int { return bytes.Compare(x.Name, name) })
	switch {
	case inode == nil:
		return nil, syscall.ESTALE
	case len(name) == 0 || len(name) > realm.MaxXattrName:
		return nil, syscall.ERANGE
	case len(op.Xattr.Value) > realm.MaxXattrValue:
		return nil, syscall.E2BIG
	case found && op.MustBeNew:
		return nil, syscall.EEXIST
	case !found && (op.MustExist || op.Remove):
		return nil, syscall.ENODATA
	case !found && u.level() >= level.Three && bytes.IndexByte(name, 0) >= 0:
		return nil, syscall.EINVAL
	case !found && u.level() >= level.Three && listedBytes(xattrs)+len(name)+1 > realm.MaxXattrNames:
		return nil, syscall.ENOSPC
	case op.Remove:
		xattrs = slices.Delete(xattrs, i, i+1)
	case found:
		xattrs[i] = op.Xattr
	default:
		xattrs = slices.Insert(xattrs, i, op.Xattr)
	}
	if proto.Size(&pb.Inode{Xattrs: xattrs}) > maxXattrBytes {
		return nil, syscall.ENOSPC
	}
	return u.amend(op.Ino, time, func(inode *pb.Inode) { inode.Xattrs = xattrs })
}

// listedBytes returns how much the names take in the answer to listxattr(2).
func listedBytes(xattrs []*pb.Xattr) (size int) {
	for _, xattr := range xattrs {
		size += len(xattr.Name) + 1
	}
	return size
}

func (u *update) setLock(session realm.Session, op *pb.SetLock) (*pb.Outcome, error) {
	want := op.Lock
	if want == nil || want.Start > want.End {
		return nil, syscall.EINVAL
	}
	want.Session = uint64(session)
	file := op.Ino
	if u.Level >= level.Three {
		want.Copy = 0
		if original := u.Inode(realm.Ino(op.Ino), realm.Live).GetLockedAs(); original != 0 {
			file, want.Copy = original, op.Ino
		}
	}
	held := kv.Get[pb.Locks](u.state, u.keys.locks.Uint(file)).GetLocks()
	if i := slices.IndexFunc(held, func(lock *pb.Lock) bool { return excludes(lock, want) }); i >= 0 {
		return &pb.Outcome{Errno: uint32(syscall.EAGAIN), Conflict: held[i]}, nil
	}
	if !op.Test {
		had, locked := slices.ContainsFunc(held, heldBy(session)), &u.sessions[session].LockedFiles
		held = withLock(held, want)
		switch has := slices.ContainsFunc(held, heldBy(session)); {
		case len(held) > maxLocks, has && !had && !u.mayLockMore(session):
			return nil, syscall.ENOLCK
		case has && !had:
			*locked++
		case had && !has:
			*locked--
		}
		u.lockers.Note(session, u.credentialOf(session), int(*locked))
		u.putLocks(session, file, held)
	}
	return &pb.Outcome{}, nil
}

func sameOwner(a, b *pb.Lock) bool {
	return a.Session == b.Session && a.Owner == b.Owner && a.Flock == b.Flock
}

func overlap(a, b *pb.Lock) bool { return a.Start <= b.End && b.Start <= a.End }

func excludes(held, want *pb.Lock) bool {
	return want.Kind != pb.Lock_UNLOCKED && held.Flock == want.Flock && !sameOwner(held, want) && overlap(held, want) &&
		(held.Kind == pb.Lock_EXCLUSIVE || want.Kind == pb.Lock_EXCLUSIVE)
}

// withLock replaces what the owner held in a range, and joins its neighbours of
// the same kind, as fcntl does.
func withLock(held []*pb.Lock, want *pb.Lock) (locks []*pb.Lock) {
	joined := proto.CloneOf(want)
	reach := &pb.Lock{Start: max(want.Start, 1) - 1, End: min(want.End, math.MaxUint64-1) + 1}
	for _, lock := range held {
		switch {
		case lock.Copy != want.Copy: // Its owner's client takes that for another file, and unlocks it by itself.
			locks = append(locks, lock)
		case sameOwner(lock, want) && lock.Kind == want.Kind && overlap(lock, reach):
			joined.Start, joined.End = min(joined.Start, lock.Start), max(joined.End, lock.End)
		case sameOwner(lock, want) && overlap(lock, want):
			if lock.Start < want.Start {
				before := proto.CloneOf(lock)
				before.End = want.Start - 1
				locks = append(locks, before)
			}
			if lock.End > want.End {
				lock.Start = want.End + 1
				locks = append(locks, lock)
			}
		default:
			locks = append(locks, lock)
		}
	}
	if want.Kind != pb.Lock_UNLOCKED {
		locks = append(locks, joined)
	}
	return locks
}

// putLocks stores a file's locks after one session's have changed.
func (u *update) putLocks(session realm.Session, ino uint64, locks []*pb.Lock) {
	if key := u.keys.locks.Uint(ino); len(locks) == 0 {
		kv.Delete(u.state, key)
	} else {
		kv.Put(u.state, key, &pb.Locks{Locks: locks})
	}
	if key := u.keys.lockers.Uint(uint64(session)).Uint(ino); slices.ContainsFunc(locks, heldBy(session)) {
		kv.Set(u.state, key, nil)
	} else {
		kv.Delete(u.state, key)
	}
}

// dropLocks reports whether it has dropped all of a session's locks before the command reached the limit.
func (u *update) dropLocks(session realm.Session, limit int) bool {
	for key := range kv.Under(u.state, u.keys.lockers.Uint(uint64(session))) {
		if u.freed >= limit {
			return false
		}
		held := kv.Get[pb.Locks](u.state, u.keys.locks.Uint(key.LastUint())).GetLocks()
		u.freed += wire.RecordWeight + wire.ElementWeight*len(held)
		u.putLocks(session, key.LastUint(), slices.DeleteFunc(held, heldBy(session)))
	}
	return true
}

func heldBy(session realm.Session) func(*pb.Lock) bool {
	return func(lock *pb.Lock) bool { return realm.Session(lock.Session) == session }
}
