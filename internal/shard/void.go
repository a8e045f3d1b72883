package shard

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Between freezing its target and taking its undo snapshot, a rollback voids the leases
// in the target. Any number of files may be open there, and each inode has to be rewritten,
// so the leader does that in commands of limited weight. No further file can be opened
// for writing in a frozen tree, so one pass finds them all.

// filesPerLook is how many open files the leader looks at while it keeps commands waiting.
const filesPerLook = 1024

func (l *leader) void(ctx context.Context, request *pb.VoidRequest) (*pb.VoidReply, error) {
	poll, done := l.poll(ctx)
	defer done()
	var files []realm.Ino
	l.group.View(func(pebble.Reader) { files = l.machine.openFiles() })
	slices.Sort(files)
	first, _ := slices.BinarySearch(files, realm.Ino(request.From))
	files = slices.Compact(files[first:])
	for len(files) > 0 && poll.Err() == nil {
		var command *pb.ShardCommand_Void
		l.group.View(func(state pebble.Reader) { command, files = l.machine.nextVoid(state, request.Restore, files) })
		if len(command.Files) == 0 {
			continue
		}
		if err := l.paced(&pb.ShardCommand{What: &pb.ShardCommand_Void_{Void: command}}, 1); err != nil {
			return nil, err
		}
	}
	if len(files) > 0 {
		return &pb.VoidReply{Next: uint64(files[0])}, nil
	}
	return &pb.VoidReply{}, nil
}

// openFiles returns the files that have a lease or a mark, in no order and perhaps twice.
func (m *Machine) openFiles() []realm.Ino {
	files := slices.Collect(maps.Keys(m.leases))
	for _, marked := range m.marks {
		files = slices.AppendSeq(files, maps.Keys(marked))
	}
	return files
}

// nextVoid makes a command for the first few of some files, and returns the others.
func (m *Machine) nextVoid(state pebble.Reader, restore uint64, files []realm.Ino) (_ *pb.ShardCommand_Void, rest []realm.Ino) {
	command, job, s := &pb.ShardCommand_Void{Restore: restore}, m.restores[restore], m.newScale(state)
	if job.GetUndo() == nil { // The rollback has been aborted, or is over.
		return command, nil
	}
	for i, ino := range files {
		if i == filesPerLook || s.weight > sweepWeight {
			return command, files[i:]
		}
		inode := s.addInode(uint64(ino))
		if inode != nil && within(s.Reader, job, ino, inode.Parents) {
			command.Files = append(command.Files, uint64(ino))
		}
	}
	return command, nil
}

// voidLeases stops the handles that have a lease or a mark from writing on. A void lease
// stays with its holder, whose log may have writes to the file ahead of others. To refuse
// those would break the log (P2). So they go to this inode, which the rollback replaces.
func (u *update) voidLeases(command *pb.ShardCommand_Void) {
	if u.restores[command.Restore].GetUndo() == nil {
		return
	}
	for _, ino := range command.Files {
		inode := u.Inode(realm.Ino(ino), realm.Live)
		if inode.GetWriter() == 0 && len(inode.GetOpenIn()) == 0 {
			continue // It has been closed meanwhile.
		}
		inode = u.Edit(realm.Ino(ino))
		if inode.Writer != 0 {
			inode.LeaseVoid, u.totals.Voided = true, max(u.totals.Voided+1, uint64(u.Now))
		}
		inode.Voided = max(inode.Voided, uint64(u.Now))
		u.putInode(inode)
	}
}

// overtaken returns the files that a part changes under a void lease.
func (u *update) overtaken(part *pb.Part) (files []uint64) {
	for _, file := range part.GetChanges().GetFiles() {
		if u.leases[realm.Ino(file.Ino)].void {
			files = append(files, file.Ino)
		}
	}
	return files
}
