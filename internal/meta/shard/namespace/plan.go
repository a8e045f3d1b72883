// Package namespace turns a step of a client's log into a plan: one part for each
// shard that it touches, and what the timeline must know. It holds the rules of
// POSIX for names, and keeps no state. The same plan serves a step on one shard,
// which reads its own records, and a step across shards, whose driver reads them
// from the other shards and has each check the preconditions of its part.
package namespace

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// View is the live tree. A refusal is a wire error with an errno.
type View interface {
	// Entry returns nil if the directory has no such name.
	Entry(place *pb.Place) (*pb.Entry, error)
	// Inode returns what the caller must not change.
	Inode(ino realm.Ino) (*pb.Inode, error)
}

// Plan is what a step will do.
type Plan struct {
	Parts   map[realm.Shard]*pb.Part
	Moves   []*pb.Decision_Move
	Reaches []*pb.Decision_Reach
	Made    *pb.Inode // Without its number.
	// Whereabouts are those of all parts.
	Whereabouts []*pb.Whereabouts

	time      int64
	receiving []*pb.Reservation
	dates     bool // See pb.Step.DatesPredecessors.
}

// Shards returns those that have a part, in order.
func (p *Plan) Shards() []realm.Shard { return slices.Sorted(maps.Keys(p.Parts)) }

// Local reports whether the step's home shard can carry out the plan alone.
func (p *Plan) Local() bool { return len(p.Parts) == 1 && len(p.Moves) == 0 }

// For plans a step that changes contents or names. The home shard always has a part.
func For(step *pb.Step, view View) (*Plan, error) {
	plan := &Plan{Parts: map[realm.Shard]*pb.Part{}, time: step.Time, receiving: step.Receiving, dates: step.DatesPredecessors}
	plan.part(wire.Home(step))
	var err error
	switch op := step.Op.(type) {
	case *pb.Step_Changes:
		plan.changes(op.Changes)
		plan.addTags(step)
		return plan, nil
	case *pb.Step_Make:
		err = plan.make(op.Make, view)
	case *pb.Step_Link:
		err = plan.link(op.Link, view)
	case *pb.Step_Remove:
		err = plan.remove(op.Remove, view)
	case *pb.Step_Rename:
		if err = plan.rename(op.Rename, view); err == nil {
			plan.expect(op.Rename.Source, op.Rename.From)
			plan.expect(op.Rename.Target, op.Rename.To)
		}
	default:
		return nil, wire.Refused(syscall.EINVAL)
	}
	plan.addTags(step)
	// It comes last, since an open with O_CREAT must still learn that its file exists.
	if err == nil && step.OverQuota {
		err = wire.Refused(syscall.EDQUOT)
	}
	return plan, err
}

func (p *Plan) addTags(step *pb.Step) {
	for _, tag := range Tags(step) {
		if part := p.Parts[realm.Ino(tag.Ino).Shard()]; part != nil {
			part.Tags = append(part.Tags, tag)
		}
	}
}

// Tags returns the tags that a step expects its inodes to have.
func Tags(step *pb.Step) (tags []*pb.Part_Tag) {
	for i, ino := range wire.NamedInodes(step) {
		if i < len(step.Tags) && step.Tags[i] != 0 {
			tags = append(tags, &pb.Part_Tag{Ino: ino, Tag: step.Tags[i]})
		}
	}
	return tags
}

func (p *Plan) part(shard realm.Shard) *pb.Part {
	if p.Parts[shard] == nil {
		p.Parts[shard] = &pb.Part{Time: p.time, Receiving: p.receiving, DatesPredecessors: p.dates}
	}
	return p.Parts[shard]
}

func (p *Plan) changes(all *pb.Changes) {
	on := func(shard realm.Shard) *pb.Changes {
		part := p.part(shard)
		if part.Changes == nil {
			part.Changes = &pb.Changes{Settled: all.Settled, Claims: all.Claims, Unfinished: all.Unfinished, Mark: all.Mark}
		}
		return part.Changes
	}
	for _, file := range all.Files {
		changes := on(realm.Ino(file.Ino).Shard())
		changes.Files = append(changes.Files, file)
	}
	for _, ino := range all.Releases {
		changes := on(realm.Ino(ino).Shard())
		changes.Releases = append(changes.Releases, ino)
	}
	for _, shard := range all.SettleOn {
		on(realm.Shard(shard))
	}
}

// setEntry makes a name, which led to `was`, lead to `to`. Either may be nil.
func (p *Plan) setEntry(place *pb.Place, was, to *pb.Entry) {
	part := p.part(realm.Ino(place.Dir).Shard())
	part.Entries = append(part.Entries, &pb.Part_EntryEdit{
		Dir: place.Dir, Was: was.GetIno(), Entry: &pb.Entry{Name: place.Name, Ino: to.GetIno(), Type: to.GetType(), Tag: to.GetTag()},
	})
}

// relink moves one link of an inode; either place may be nil. The inode's own
// shard always takes part, since it works out which snapshots hold the file (R4).
func (p *Plan) relink(ino uint64, from, to *pb.Place) {
	shard := realm.Ino(ino).Shard()
	part := p.part(shard)
	part.Links = append(part.Links, &pb.Part_LinkEdit{Ino: ino, From: from.GetDir(), To: to.GetDir(), Name: to.GetName()})
	if realm.Ino(ino).IsDir() {
		p.Moves = append(p.Moves, &pb.Decision_Move{Dir: ino, Parent: to.GetDir(), Name: to.GetName()})
	} else if to != nil && realm.Ino(to.Dir).Shard() != shard {
		p.Reaches = append(p.Reaches, &pb.Decision_Reach{Dir: to.Dir, Shard: uint32(shard)})
	}
}

// vacant checks that a name can be given.
func vacant(place *pb.Place, view View) error {
	entry, err := lookup(place, view)
	if entry != nil {
		return wire.Refused(syscall.EEXIST)
	}
	return err
}

// occupant returns what has a name that must exist.
func occupant(place *pb.Place, view View) (*pb.Entry, error) {
	entry, err := lookup(place, view)
	if entry == nil && err == nil {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return entry, err
}

func lookup(place *pb.Place, view View) (*pb.Entry, error) {
	if errno := realm.CheckName(place.GetName()); errno != 0 {
		return nil, wire.Refused(errno)
	}
	return view.Entry(place)
}

func (p *Plan) make(op *pb.Make, view View) error {
	if op.Uid == realm.NoOwner || op.Gid == realm.NoOwner {
		return wire.Refused(syscall.EINVAL)
	}
	parent, err := parentFor(op, view)
	if err != nil {
		return err
	}
	kind := op.Mode & syscall.S_IFMT
	p.Made = &pb.Inode{
		Mode: kind | op.Mode&0o7777, Uid: op.Uid, Gid: op.Gid, Links: 1, Parents: []uint64{op.Place.Dir},
		Atime: p.time, Mtime: p.time, Ctime: p.time, Name: op.Place.Name, Tag: op.Tag,
	}
	if parent.Mode&syscall.S_ISGID != 0 {
		p.Made.Gid = parent.Gid
	}
	if kind != syscall.S_IFLNK {
		inheritACLs(p.Made, parent, op.Umask)
	}
	switch kind {
	case syscall.S_IFREG, syscall.S_IFIFO, syscall.S_IFSOCK:
	case syscall.S_IFCHR, syscall.S_IFBLK:
		p.Made.Rdev = op.Rdev
	case syscall.S_IFLNK:
		if len(op.Target) > realm.MaxTarget {
			return wire.Refused(syscall.ENAMETOOLONG)
		}
		if len(op.Target) == 0 || bytes.IndexByte(op.Target, 0) >= 0 {
			return wire.Refused(syscall.EINVAL)
		}
		p.Made.Target, p.Made.Size = op.Target, uint64(len(op.Target))
	case syscall.S_IFDIR:
		p.Made.Links, p.Made.Mode = 2, p.Made.Mode|parent.Mode&syscall.S_ISGID
		p.Moves = []*pb.Decision_Move{{Parent: op.Place.Dir, Name: op.Place.Name}}
	default:
		return wire.Refused(syscall.EINVAL)
	}
	if op.Unnamed {
		p.Made.Links, p.Made.Parents, p.Made.Name = 0, nil, nil
	} else {
		p.setEntry(op.Place, nil, &pb.Entry{Type: kind})
	}
	return nil
}

// parentFor returns the directory in which something is to be made, if it can be.
func parentFor(op *pb.Make, view View) (*pb.Inode, error) {
	dir := realm.Ino(op.Place.GetDir())
	var err error
	switch {
	case !op.Unnamed:
		err = vacant(op.Place, view)
	case !dir.IsDir():
		err = wire.Refused(syscall.ENOTDIR)
	case op.Mode&syscall.S_IFMT != syscall.S_IFREG:
		err = wire.Refused(syscall.EINVAL)
	}
	if err != nil {
		return nil, err
	}
	parent, err := view.Inode(dir)
	if err == nil && op.Unnamed && parent.Links == 0 {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return parent, err
}

// inheritACLs applies a directory's default ACL to a new inode, or else the umask.
func inheritACLs(made, parent *pb.Inode, umask uint32) {
	inherited := acl.List(parent.DefaultAcl)
	made.Mode, made.AccessAcl = inherited.NewMode(made.Mode, umask), []byte(inherited.Stored())
	if made.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		made.DefaultAcl = []byte(inherited)
	}
}

func (p *Plan) link(op *pb.Link, view View) error {
	if err := vacant(op.Place, view); err != nil {
		return err
	}
	if realm.Ino(op.Ino).IsDir() {
		return wire.Refused(syscall.EPERM)
	}
	inode, err := view.Inode(realm.Ino(op.Ino))
	if err != nil {
		return err
	}
	p.setEntry(op.Place, nil, &pb.Entry{Ino: op.Ino, Type: inode.Mode & syscall.S_IFMT, Tag: inode.Tag})
	p.relink(op.Ino, nil, op.Place)
	return nil
}

func (p *Plan) remove(op *pb.Remove, view View) error {
	entry, err := occupant(op.Place, view)
	if err != nil {
		return err
	}
	if !wire.IsExpectedInode(op.Victim, entry.Ino) {
		return wire.Refused(wire.Unexpected)
	}
	if err := checkSticky(op.Remover, op.Place, entry, view); err != nil {
		return err
	}
	if err := sameSort(op.Dir, entry); err != nil {
		return err
	}
	p.setEntry(op.Place, entry, nil)
	p.relink(entry.Ino, op.Place, nil)
	p.expect(op.Victim, op.Place)
	return nil
}

// checkSticky judges what has a name now, which need not be what the user's kernel saw there.
// The victim may be nil. If it is gone by now, the shards will find the plan outdated.
func checkSticky(who *pb.Remover, place *pb.Place, victim *pb.Entry, view View) error {
	if who == nil || victim == nil || slices.Contains(who.Checked, victim.Ino) {
		return nil
	}
	inode, err := view.Inode(realm.Ino(place.Dir))
	if err == nil && inode.Mode&syscall.S_ISVTX != 0 && inode.Uid != who.Uid {
		if inode, err = view.Inode(realm.Ino(victim.Ino)); err == nil && inode.Uid != who.Uid {
			return wire.Refused(syscall.EPERM)
		}
	}
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// sameSort checks that the victim is a directory exactly if one is expected.
func sameSort(dir bool, victim *pb.Entry) error {
	switch is := realm.Ino(victim.Ino).IsDir(); {
	case dir && !is:
		return wire.Refused(syscall.ENOTDIR)
	case !dir && is:
		return wire.Refused(syscall.EISDIR)
	}
	return nil
}

func (p *Plan) rename(op *pb.Rename, view View) error {
	source, err := occupant(op.From, view)
	if err != nil {
		return err
	}
	target, err := lookup(op.To, view)
	switch {
	case err != nil:
		return err
	case op.Exchange && op.NoReplace:
		return wire.Refused(syscall.EINVAL)
	case op.Exchange && target == nil:
		return wire.Refused(syscall.ENOENT)
	case op.NoReplace && target != nil:
		return wire.Refused(syscall.EEXIST)
	case !wire.IsExpectedInode(op.Source, source.Ino) || !wire.IsExpectedInode(op.Target, target.GetIno()):
		return wire.Refused(wire.Unexpected)
	case source.Ino == target.GetIno():
		// Two names of one file: POSIX says to do nothing. But they were read one
		// after the other, so the shards must check that both are there at once.
		p.setEntry(op.From, source, source)
		p.setEntry(op.To, target, target)
		return nil
	case source.Ino == op.To.Dir:
		return wire.Refused(syscall.EINVAL) // The timeline finds the longer loops.
	}
	if err := checkSticky(op.Remover, op.From, source, view); err != nil {
		return err
	}
	if err := checkSticky(op.Remover, op.To, target, view); err != nil {
		return err
	}
	p.setEntry(op.To, target, source)
	p.relink(source.Ino, op.From, op.To)
	if op.Exchange {
		p.setEntry(op.From, source, target)
		p.relink(target.Ino, op.To, op.From)
		return nil
	}
	p.setEntry(op.From, source, nil)
	if target == nil {
		return nil
	}
	p.relink(target.Ino, op.To, nil)
	return sameSort(realm.Ino(source.Ino).IsDir(), target)
}

// Conflict reports whether two parts on one shard cannot both be under way: they
// edit the same name or the links of the same inode, or one removes a directory
// in which the other edits a name. Contents need no lock, since they have leases.
func Conflict(a, b *pb.Part) bool {
	for _, x := range a.Entries {
		for _, y := range b.Entries {
			if x.Dir == y.Dir && bytes.Equal(x.Entry.GetName(), y.Entry.GetName()) {
				return true
			}
		}
	}
	for _, x := range a.Links {
		if slices.ContainsFunc(b.Links, func(y *pb.Part_LinkEdit) bool { return x.Ino == y.Ino }) {
			return true
		}
	}
	return removesDirOf(a, b) || removesDirOf(b, a)
}

func removesDirOf(a, b *pb.Part) bool {
	return slices.ContainsFunc(a.Links, func(link *pb.Part_LinkEdit) bool {
		return link.To == 0 && slices.ContainsFunc(b.Entries, func(edit *pb.Part_EntryEdit) bool { return edit.Dir == link.Ino })
	})
}
