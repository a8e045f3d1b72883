package shard

import (
	"errors"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/namespace"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var errReplan = errors.New("the step was planned on what is no longer so")

// check makes sure that carryOut cannot fail on a part. An errno is final.
func (u *update) check(session realm.Session, part *pb.Part) error {
	for _, other := range u.prepared {
		// Prepared changes rely on their session's leases and unsettled versions, which only its changes give up.
		bothChange := laneOf(other.Attempt).session == session && part.GetChanges() != nil && other.Part.Changes != nil
		if bothChange || namespace.Conflict(part, other.Part) {
			return errLocked
		}
	}
	if u.anyReused(part.GetTags()) {
		return syscall.ESTALE
	}
	if u.touchesFrozen(part) || u.touchesReserved(part) {
		return syscall.EBUSY
	}
	for _, edit := range part.GetEntries() {
		dir := realm.Ino(edit.Dir)
		if edit.Entry == nil || realm.CheckName(edit.Entry.Name) != 0 {
			return syscall.EINVAL
		}
		if !dir.IsDir() || u.Peek(dir, realm.Live).GetLinks() == 0 || u.Entry(dir, edit.Entry.Name, realm.Live).GetIno() != edit.Was {
			return errReplan
		}
	}
	if !u.areAsExpected(part.GetWhereabouts()) {
		return wire.Unexpected
	}
	for _, edit := range part.GetLinks() {
		if err := u.checkLink(edit); err != nil {
			return err
		}
	}
	if changes := part.GetChanges(); changes != nil {
		return u.checkChanges(session, changes)
	}
	return nil
}

func (u *update) checkLink(edit *pb.Part_LinkEdit) error {
	ino := realm.Ino(edit.Ino)
	inode := u.Peek(ino, realm.Live)
	parents := inode.GetParents()
	switch {
	case edit.From != 0 && !slices.Contains(parents, edit.From):
		return errReplan
	case inode == nil || len(parents) == 0 && inode.UnnamedSince == nil:
		return syscall.ENOENT
	case !wire.IsAsExpected(edit.Expected, inode):
		return wire.Unexpected
	case edit.From == 0 && len(parents) >= realm.MaxLinks:
		return syscall.EMLINK
	case edit.To == 0 && ino.IsDir():
		for range u.Entries(ino, nil, realm.Live) {
			return syscall.ENOTEMPTY
		}
	}
	return nil
}

// checkChanges is R13 and R10: the lease is held, the base is as the client
// thinks, and two stores that count hold each version, in two failure domains if there are three.
func (u *update) checkChanges(session realm.Session, changes *pb.Changes) error {
	files, numbers := map[uint64]bool{}, map[uint64]bool{}
	durable := true
	for _, file := range changes.Files {
		ino := realm.Ino(file.Ino)
		inode := u.Peek(ino, realm.Live)
		if u.leases[ino].session != session || inode.Generation != file.Base {
			return syscall.ESTALE
		}
		if !soundHoles(file) || !soundStamp(file.Stamp) {
			return syscall.EINVAL
		}
		if len(inode.Cuts)+len(removedBy(file, inode.Size)) > maxCuts {
			return errManyCuts
		}
		if files[file.Ino] || file.Size > realm.MaxFileSize {
			return syscall.EINVAL
		}
		files[file.Ino] = true
		for _, staged := range file.Objects {
			object, version := staged.Object, staged.Object.GetVersion()
			if realm.Session(version.GetSession()) != session || realm.Shard(version.Shard) != u.id ||
				version.Number < u.sessions[session].Settled || numbers[version.Number] ||
				object.Length == 0 || object.Length > realm.ObjectSize ||
				object.Index >= objectCount(file.Size) || object.Index*realm.ObjectSize+uint64(object.Length) > file.Size {
				return syscall.EINVAL
			}
			numbers[version.Number] = true
			durable = durable && (u.cluster.Dispersed(staged) || u.Level < level.Three && u.cluster.Durable(staged))
		}
	}
	if !durable {
		return syscall.EAGAIN
	}
	return u.settle(session, changes)
}

// carryOut applies a part that has passed check, and has been locked since.
func (u *update) carryOut(session realm.Session, part *pb.Part, made *pb.Inode) *pb.Outcome {
	outcome := &pb.Outcome{}
	note := func(inode *pb.Inode) {
		if inode == nil {
			return
		}
		if i := slices.IndexFunc(outcome.Inodes, func(other *pb.Inode) bool { return other.Ino == inode.Ino }); i >= 0 {
			outcome.Inodes[i] = inode
		} else {
			outcome.Inodes = append(outcome.Inodes, inode)
		}
	}
	if note(made); made != nil && realm.Ino(made.Ino).Shard() == u.id {
		u.enterName(made, part)
		u.putInode(made)
		u.totals.Inodes++
	}
	for _, edit := range part.Entries {
		u.leaveName(edit, part)
		note(u.editEntry(edit, made, part.Time))
	}
	for _, edit := range part.Links {
		note(u.editLink(edit, part))
	}
	if changes := part.Changes; changes != nil {
		for _, file := range changes.Files {
			note(u.changeFile(file, part))
		}
		for _, ino := range changes.Releases {
			note(u.release(session, realm.Ino(ino), changes))
		}
		outcome.Inodes = firstThatFit(outcome.Inodes)
		if changes.Claims != nil {
			key := u.keys.claims.Uint(uint64(session))
			kv.Put(u.state, key, bothClaims(kv.Get[pb.Claims](u.state, key), changes.Claims))
		}
		u.sessions[session].Settled = max(u.sessions[session].Settled, changes.Settled)
	}
	return outcome
}

// firstThatFit keeps the answer to a change of many large inodes within a message. The
// client does without the rest, as it does without those of other shards.
func firstThatFit(inodes []*pb.Inode) []*pb.Inode {
	size := 0
	for i := 1; i < len(inodes); i++ {
		size += proto.Size(inodes[i])
		if size > maxOutcomeBytes {
			return inodes[:i]
		}
	}
	return inodes
}

// editEntry returns the directory, or nil if the entry was only to be checked.
func (u *update) editEntry(edit *pb.Part_EntryEdit, made *pb.Inode, time int64) *pb.Inode {
	entry := edit.Entry
	if edit.Was != 0 && edit.Was == entry.Ino {
		return nil
	}
	if entry.Type != 0 && entry.Ino == 0 {
		entry = &pb.Entry{Name: entry.Name, Ino: made.GetIno(), Type: entry.Type, Tag: made.GetTag()}
	}
	u.SetEntry(realm.Ino(edit.Dir), entry)
	dir := u.Edit(realm.Ino(edit.Dir))
	dir.Mtime, dir.Ctime = time, time
	if realm.Ino(edit.Was).IsDir() {
		dir.Links--
	}
	if realm.Ino(entry.Ino).IsDir() {
		dir.Links++
	}
	u.Put(dir)
	return dir
}

func (u *update) editLink(edit *pb.Part_LinkEdit, part *pb.Part) *pb.Inode {
	inode := u.Edit(realm.Ino(edit.Ino))
	u.noteNewLink(inode, edit, part)
	u.changeLink(inode, edit, part.Time)
	if inode.Links == 0 && edit.Expected.GetContents() != nil {
		// Its remover took it for unused. Whoever has it open would otherwise write into nothing, and never know.
		inode.Voided = uint64(realm.Forever)
	}
	u.enterName(inode, part)
	if realm.Ino(edit.Ino).IsDir() && edit.To != 0 && u.level() >= level.Three {
		u.noteMove(inode, edit)
	}
	follow(u.level(), inode, edit.Follows, part.Time)
	u.putInode(inode)
	return inode
}

// changeLink takes an inode from Edit, and leaves it to the caller to store it.
func (u *update) changeLink(inode *pb.Inode, edit *pb.Part_LinkEdit, time int64) {
	inode.Ctime, inode.Name = time, edit.Name
	if i := slices.Index(inode.Parents, edit.From); i >= 0 {
		inode.Parents = slices.Delete(inode.Parents, i, i+1)
	}
	if edit.To != 0 {
		inode.Parents = append(inode.Parents, edit.To)
		u.adopt(inode)
	}
	if !realm.Ino(inode.Ino).IsDir() || len(inode.Parents) == 0 {
		inode.Links = uint32(len(inode.Parents))
	}
	if inode.Links == 0 {
		inode.Ancestors = ancestorsOf(u.Reader, realm.Ino(edit.From))
		u.noteOrphan(inode)
	}
}

// noteOrphan lists an inode that has lost its last link, for reap.
func (u *update) noteOrphan(inode *pb.Inode) {
	kv.Put(u.state, u.keys.orphans.Uint(u.totals.Index).Uint(inode.Ino), &pb.Remains{})
	u.totals.Orphans++
}

func (u *update) changeFile(change *pb.FileChange, part *pb.Part) *pb.Inode {
	all, time := part.Changes, part.Time
	file := u.Edit(realm.Ino(change.Ino))
	file.Generation++
	u.noteChange(file, change, part)
	takeOver(file, change)
	file.Stamp, file.Acceptance = change.Stamp, nil
	u.changeObjects(file, change)
	if u.level() >= level.Two {
		time = wire.CtimeAfter(file.Ctime, change.Mtime)
	}
	file.GapEnd = wire.GapEndAfter(file.GapEnd, keptBy(change), change.GapEnd)
	file.Size, file.Mtime, file.Ctime = change.Size, change.Mtime, time
	file.Mode = wire.ModeAfter(change.Drop, file.Mode, file.Gid)
	if slices.Contains(all.Releases, file.Ino) {
		u.endLease(file, all)
	}
	u.putInode(file)
	return file
}

func (u *update) changeObjects(file *pb.Inode, change *pb.FileChange) {
	if u.Level == level.Disk5 {
		u.changeObjectsAtOnce(file, change)
		return
	}
	// Objects are put before the rest is cut, so that one that is replaced leaves
	// no shortened record behind, and its clone is counted as what it is.
	for _, staged := range change.Objects {
		u.putObject(file, staged.Object)
	}
	for _, hole := range removedBy(change, file.Size) {
		u.punch(file, hole)
	}
}
