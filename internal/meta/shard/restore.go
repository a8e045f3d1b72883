package shard

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/readlease"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard's share of a rollback or a clone (R16). The timeline's events freeze the
// target, close it to readers and open it again, and none of them waits for anything.
// In between, the edits come as ordinary commands. See package restore.

// editBudget is how many edits, or objects of a copy, one command deals with.
const editBudget = 2 * trimBudget

func budgetOf(request *pb.EditsRequest) int {
	if request.Switching {
		return wire.SwitchEdits
	}
	return editBudget
}

// maxEditRest keeps a wait for read leases from counting as work.
const maxEditRest = 50 * time.Millisecond

func (m *Machine) loadRestores(state pebble.Reader) {
	m.restores = map[uint64]*pb.Restore{}
	for key, value := range kv.Under(state, m.keys.restores) {
		m.restores[key.LastUint()] = kv.Decode[pb.Restore](value)
	}
}

// restoring applies an event. A shard that was added meanwhile has missed the first,
// which is no loss: nothing of it can be in a frozen tree.
func (u *update) restoring(news *pb.Restoring) {
	for _, move := range news.Moves {
		u.moveDir(move)
		u.forgetDepartures(move)
	}
	if trace := news.Departure; trace != nil {
		u.traceDeparture(trace)
	}
	job := news.Restore
	if job == nil {
		return
	}
	key := u.keys.restores.Uint(job.Number)
	u.totals.LastRestore = max(u.totals.LastRestore, job.Number)
	u.totals.StoppedRestore = u.totals.StoppedRestore || u.totals.Lost // Its edits do not come again.
	u.trace(job, news.Edits)
	if job.Stage == pb.Restore_OVER {
		delete(u.restores, job.Number)
		kv.Delete(u.state, key)
		return
	}
	known := u.restores[job.Number]
	job.Applied, job.NextObject = known.GetApplied(), known.GetNextObject()
	u.restores[job.Number] = job
	kv.Put(u.state, key, job)
	if u.Level < level.One && known == nil && job.Undo != nil {
		u.voidAtOnce(job)
	}
}

// within reports whether an inode is what a restore replaces, or has a name below that,
// or is one of its copies. Those are out of sight, but their numbers are easy to guess.
func within(r records.Reader, job *pb.Restore, ino realm.Ino, parents []uint64) bool {
	if ino.IsCopyOf(job.Number) {
		return true
	}
	top := realm.Ino(job.Occupant)
	if ino.IsDir() {
		return r.Under(ino, top) && top != 0
	}
	return ino == top || top.IsDir() && r.AnyUnder(parents, top)
}

// frozen reports whether an inode, which may be nil, must not change.
func (u *update) frozen(inode *pb.Inode) bool {
	for _, job := range u.restores {
		if inode != nil && within(u.Reader, job, realm.Ino(inode.Ino), inode.Parents) || isTakenAway(job, inode) {
			return true
		}
	}
	return false
}

// checkRestored refuses a lease on a frozen or reserved file, and a request from before a
// rollback. The repeat of one that was granted passes, or the lease would be nobody's to give up.
func (u *update) checkRestored(request *pb.ShardCommand_Acquire) error {
	switch inode := u.Inode(realm.Ino(request.Ino), realm.Live); {
	case inode.GetWriter() == request.Session:
	case inode.GetVoided() > request.Position && (inode.Links > 0 || !u.frozen(inode)):
		return wire.Refused(syscall.ESTALE)
	case u.frozen(inode), u.keptFrom(request.Receiving, realm.Ino(request.Ino)):
		return wire.Refused(syscall.EBUSY)
	}
	return nil
}

// touchesFrozen leaves out contents, which only a void lease can change.
func (u *update) touchesFrozen(part *pb.Part) bool {
	for _, job := range u.restores {
		for _, edit := range part.GetEntries() {
			if edit.Dir == job.Target.Dir && bytes.Equal(edit.Entry.GetName(), job.Target.Name) || within(u.Reader, job, realm.Ino(edit.Dir), nil) {
				return true
			}
		}
		for _, edit := range part.GetLinks() {
			// The target's directory may move, as its ancestors may, but not go.
			ino := realm.Ino(edit.Ino)
			inode := u.Inode(ino, realm.Live)
			if own := edit.Ino == job.Target.Dir; own && edit.To == 0 || !own && within(u.Reader, job, ino, inode.GetParents()) || isTakenAway(job, inode) {
				return true
			}
		}
	}
	return false
}

// checkSettled has a reader of the live tree try again while it could see half of a
// restore.
func (m *Machine) checkSettled(r records.Reader, ino uint64, at realm.Position) error {
	for _, job := range m.restores {
		if at != realm.Live || job.Stage != pb.Restore_SWITCHING {
			continue
		}
		if inode := r.Inode(realm.Ino(ino), at); ino == job.Target.Dir || within(r, job, realm.Ino(ino), inode.GetParents()) || isTakenAway(job, inode) {
			return errBeingRestored(ino)
		}
	}
	return nil
}

func errBeingRestored(ino uint64) error {
	return wire.Unavailable("inode %d is being restored from a snapshot", ino)
}

// edits applies one command's worth, and then leaves the log to the clients for as
// long as that took, unless readers and snapshots are waiting for the restore.
func (l *leader) edits(ctx context.Context, request *pb.EditsRequest) (*pb.EditsReply, error) {
	if slices.ContainsFunc(request.Edits, func(edit *pb.Edit) bool { return !soundEdit(edit, l.machine.id) }) {
		return nil, wire.Malformed("an edit makes no sense at shard %d", l.machine.id)
	}
	start := time.Now()
	command := &pb.ShardCommand{What: &pb.ShardCommand_Edits{Edits: request}}
	reply, err := proposeChange[pb.EditsReply](ctx, l, readlease.Changer{}, command, func(r records.Reader) []wire.ReadLease {
		return brokenByEdits(r, nextEdits(l.machine.restores[request.Restore], request))
	})
	if err != nil || request.Switching {
		return reply, err
	}
	return reply, wire.Sleep(ctx, min(time.Since(start), maxEditRest))
}

func soundEdit(edit *pb.Edit, shard realm.Shard) bool {
	here := func(ino uint64) bool { return realm.Ino(ino).Shard() == shard }
	switch what := edit.GetWhat().(type) {
	case *pb.Edit_Copy_:
		return here(what.Copy.GetFrom()) && here(what.Copy.To)
	case *pb.Edit_Name_:
		return here(what.Name.GetDir()) && realm.CheckName(what.Name.Entry.GetName()) == 0
	case *pb.Edit_Link_:
		return here(what.Link.GetIno())
	}
	return here(edit.GetAttributes())
}

func (u *update) applyEdits(request *pb.EditsRequest) any {
	job := u.restores[request.Restore]
	if job == nil {
		return wire.Refused(syscall.ESRCH)
	} else if job.Aborted {
		return wire.Refused(syscall.ECANCELED)
	} else if request.First > job.Applied {
		return wire.Malformed("edit %d comes before edit %d", request.First, job.Applied)
	}
	if err := u.checkRecalled(brokenByEdits(u.Reader, nextEdits(job, request))); err != nil {
		return err
	}
	relinked, rewritten := map[uint64]*pb.Inode{}, map[uint64]bool{}
	for budget := budgetOf(request); budget > 0 && !u.spent() && job.Applied-request.First < uint64(len(request.Edits)); budget-- {
		switch what := request.Edits[job.Applied-request.First].What.(type) {
		case *pb.Edit_Copy_:
			budget -= u.copyInode(job, what.Copy, budget)
		case *pb.Edit_Name_:
			u.dropVacancy(job, what.Name)
			if dir := what.Name.Dir; rewritten[dir] && !what.Name.Touch { // Once for each command is enough for the directory's inode.
				u.SetEntry(realm.Ino(dir), what.Name.Entry)
			} else {
				rewritten[dir] = u.restoreName(job, what.Name) && request.Switching && !what.Name.Touch
			}
		case *pb.Edit_Link_:
			u.restoreLink(job, what.Link, relinked)
		case *pb.Edit_Attributes:
			if ino := realm.Ino(what.Attributes); job.RestoresRecords && !ino.IsDir() {
				u.restoreRecords(job, ino, relinked)
			} else {
				u.restoreAttributes(job, ino)
			}
		}
		if job.NextObject == 0 {
			job.Applied++
		}
	}
	for _, ino := range slices.Sorted(maps.Keys(relinked)) {
		u.putInode(relinked[ino])
	}
	kv.Put(u.state, u.keys.restores.Uint(job.Number), job)
	return &pb.EditsReply{Applied: job.Applied}
}

// copyInode names the original's data versions again. It looks at so many objects at most, those of
// other times included, and returns how many, plus as many as a large inode is worth.
// The snapshot cannot be deleted meanwhile, so no version has been released.
func (u *update) copyInode(job *pb.Restore, edit *pb.Edit_Copy, budget int) (steps int) {
	from, at, first := realm.Ino(edit.From), realm.Position(job.Snapshot.Sequence), job.NextObject
	original := u.Inode(from, at)
	if job.NextObject = 0; original == nil {
		return 0
	}
	inode := u.Edit(realm.Ino(edit.To))
	if inode == nil {
		inode = proto.CloneOf(original)
		inode.Ino, inode.Ctime, inode.Parents, inode.Name = edit.To, job.Time, nil, nil
		// The snapshot holds the copy's data, so the first write to each object must clone it.
		inode.Context = &pb.Context{Realm: job.Snapshot.Dir, Sequence: job.Snapshot.Sequence}
		inode.Writer, inode.Voided, inode.Revision, inode.Allocated, inode.OpenIn, inode.Announced = 0, 0, 0, 0, nil, 0
		inode.LeaseVoid, inode.Cuts, inode.Superseded, inode.Readers, inode.Abandoned = false, nil, nil, nil, wire.Unfinished(original)
		if inode.LockedAs = u.displacedLocks(job, edit, original); inode.LockedAs == 0 && u.Level >= level.Three && u.replacesLockedFile(job, original) {
			inode.LockedAs = lockedAs(original)
		}
		if u.Level == level.Disk5 {
			inode.Context = nil
		}
		if job.Undo == nil { // A clone has had no path before.
			inode.Forerunners = nil
			addForerunners(inode, 0, edit.Forerunners...)
		} else if job.ListsForerunners && from.IsDir() && u.Inode(from, realm.Live).GetLinks() == 0 {
			addForerunners(inode, 0, &pb.Forerunner{Ino: edit.From})
		}
		if inode.Tag != 0 { // Two copies of one original must differ too.
			inode.Tag = realm.CopyTag(inode.Tag, job.Time)
		}
		u.totals.Inodes++
	}
	for index, object := range u.ObjectSteps(from, first, objectCount(inode.Size), at) {
		if object == nil && u.Level < level.One {
			continue
		}
		if steps == budget {
			job.NextObject = index
			break
		}
		if object != nil && !records.Hidden(original, object) {
			u.SetObject(inode, object)
		}
		steps++
	}
	u.Put(inode)
	if u.Level < level.One {
		return steps
	}
	return steps + wire.InodeWeight(original)/(maxCommandWeight/editBudget)
}

func lockedAs(file *pb.Inode) uint64 { return cmp.Or(file.GetLockedAs(), file.GetIno()) }

// displacedLocks returns the lockedAs of the file whose path a copy takes, or 0 if that or another copy may keep those locks under a name.
func (u *update) displacedLocks(job *pb.Restore, edit *pb.Edit_Copy, original *pb.Inode) uint64 {
	if edit.Displaces == 0 || u.Level < level.Three {
		return 0
	}
	file := u.Inode(realm.Ino(edit.Displaces), realm.Live)
	isOld := func(ino uint64) bool { return u.Inode(realm.Ino(ino), realm.Position(job.Snapshot.Sequence)) != nil }
	if len(file.GetParents()) != 1 || isOld(file.Ino) || lockedAs(file) != lockedAs(original) && isOld(lockedAs(file)) {
		return 0
	}
	return lockedAs(file)
}

// replacesLockedFile reports whether a restore is a rollback that takes the last names of a snapshot's file, or of the copy that an
// earlier one put in its place. The new copy is then the same file to those who lock it. So no two files with names share locks.
func (u *update) replacesLockedFile(job *pb.Restore, original *pb.Inode) bool {
	if job.Undo == nil || realm.Ino(original.Ino).IsDir() || len(original.Parents) == 0 {
		return false
	}
	inPlace := u.Entry(realm.Ino(original.Parents[0]), original.Name, realm.Live).GetIno()
	return slices.ContainsFunc([]uint64{original.Ino, inPlace}, func(ino uint64) bool {
		file := u.Inode(realm.Ino(ino), realm.Live)
		return lockedAs(file) == lockedAs(original) && u.hasNamesOnlyWithin(job, file)
	})
}

func (u *update) hasNamesOnlyWithin(job *pb.Restore, file *pb.Inode) bool {
	return file.Ino == job.Occupant && len(file.Parents) == 1 ||
		len(file.Parents) > 0 && !slices.ContainsFunc(file.Parents, func(dir uint64) bool { return !within(u.Reader, job, realm.Ino(dir), nil) })
}

// restoreName reports whether the directory exists.
func (u *update) restoreName(job *pb.Restore, edit *pb.Edit_Name) bool {
	dir := realm.Ino(edit.Dir)
	inode := u.Inode(dir, realm.Live)
	if inode == nil {
		return false
	}
	if !edit.Touch {
		u.SetEntry(dir, edit.Entry)
		if job.Undo != nil && inode.RolledBack != job.Number && u.Level >= level.One {
			inode = u.Edit(dir)
			inode.RolledBack = job.Number
			u.Put(inode)
		} else if u.DirHolder(dir, realm.Span{Died: u.Now}) != 0 {
			u.Put(u.Edit(dir)) // A diff looks for entries only in the directories whose inodes were rewritten.
		}
		return true
	}
	was := u.Entry(dir, edit.Entry.Name, realm.Live).GetIno()
	u.editEntry(&pb.Part_EntryEdit{Dir: edit.Dir, Was: was, Entry: edit.Entry}, nil, job.Time)
	return true
}

// restoreLink leaves a file in `relinked`, to be stored once, at the end of the command. Its record
// lists all its links, and thousands of them may change. Only restoreRecords follows these for a file.
func (u *update) restoreLink(job *pb.Restore, edit *pb.Edit_Link, relinked map[uint64]*pb.Inode) {
	inode := relinked[edit.Ino]
	if inode == nil {
		if inode = u.Edit(realm.Ino(edit.Ino)); inode == nil {
			return
		}
	}
	u.changeLink(inode, &pb.Part_LinkEdit{From: edit.From, To: edit.To, Name: edit.Name}, job.Time)
	if inode.Links == 0 {
		if u.Level < level.One {
			inode.Revision++ // It was stored twice.
		}
		// Whoever has it open would otherwise write into nothing, and never know.
		inode.Voided = uint64(realm.Forever)
	}
	if realm.Ino(edit.Ino).IsDir() || u.Level < level.One {
		u.putInode(inode)
	} else {
		relinked[edit.Ino] = inode
	}
}

func (u *update) restoreAttributes(job *pb.Restore, ino realm.Ino) {
	was := u.Inode(ino, realm.Position(job.Snapshot.Sequence))
	if was == nil || u.Inode(ino, realm.Live) == nil {
		return
	}
	dir := u.Edit(ino)
	dir.Mode, dir.Uid, dir.Gid, dir.Links, dir.Xattrs = was.Mode, was.Uid, was.Gid, was.Links, was.Xattrs
	dir.AccessAcl, dir.DefaultAcl = was.AccessAcl, was.DefaultAcl
	dir.Atime, dir.Mtime, dir.Ctime = was.Atime, was.Mtime, job.Time
	if job.RestoresRecords && uint64(ino) != job.Target.Dir { // The target keeps its present name, and so that name's past.
		restoreHistory(dir, was)
	}
	u.Put(dir)
}

// restoreRecords is for a file that has the contents that it had. It leaves that in `relinked`, as restoreLink does.
func (u *update) restoreRecords(job *pb.Restore, ino realm.Ino, relinked map[uint64]*pb.Inode) {
	was := u.Inode(ino, realm.Position(job.Snapshot.Sequence))
	if was == nil || u.Inode(ino, realm.Live) == nil {
		return
	}
	file := relinked[uint64(ino)]
	if file == nil {
		file = u.Edit(ino)
	}
	own := wire.HistoryOf(file).Displaced
	restoreHistory(file, was)
	if !u.hasNamesOnlyWithin(job, file) { // A name outside keeps its past.
		file.Displaced = max(file.Displaced, own)
	}
	file.Abandoned, file.Ctime = wire.Unfinished(was), job.Time
	relinked[uint64(ino)] = file
}

func restoreHistory(inode, was *pb.Inode) {
	old := proto.CloneOf(was)
	if history := wire.HistoryOf(old); history.Saves != 0 {
		old.Displaced = history.WithoutSaves(old.Mtime, old.Ctime).Displaced
	}
	foldCounts(old)
	foldCounts(inode)
	inode.Displaced, inode.Reused, inode.Patches, inode.WrittenMtime = old.Displaced, old.Reused, old.Patches, old.WrittenMtime
}
