package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Between freezing its target and taking its undo snapshot, a rollback voids the leases
// in the target. Any number of files may be open there, and each inode has to be rewritten,
// so the leader does that in commands of limited weight. No further file can be opened
// for writing in a frozen tree, so one pass finds them all.

func (l *leader) void(ctx context.Context, request *pb.VoidRequest) (*pb.VoidReply, error) {
	poll, done := l.poll(ctx)
	defer done()
	var files []realm.Ino
	l.group.View(func(pebble.Reader) { files = l.machine.openFiles() })
	slices.Sort(files)
	first, _ := slices.BinarySearch(files, realm.Ino(request.From))
	files = slices.Compact(files[first:])
	for len(files) > 0 {
		var command *pb.ShardCommand_Void
		l.group.View(func(state pebble.Reader) { command, files = l.machine.nextVoid(state, request.Restore, files) })
		if err := l.voidAll(command); err != nil {
			return nil, err
		}
		if len(files) > 0 && poll.Err() != nil {
			return &pb.VoidReply{Next: uint64(files[0])}, nil
		}
	}
	return &pb.VoidReply{}, nil
}

// voidAll leaves the log to the clients for as long as each command took.
func (l *leader) voidAll(command *pb.ShardCommand_Void) error {
	for len(command.Files) > 0 {
		start := time.Now()
		rest, err := propose[pb.ShardCommand_Void](l.ctx, l, &pb.ShardCommand{What: &pb.ShardCommand_Void_{Void: command}})
		if err != nil {
			return err
		}
		if command = rest; len(rest.Files) > 0 {
			_ = wire.Sleep(l.ctx, min(time.Since(start), tick)) // The next proposal fails in its place.
		}
	}
	return nil
}

// openFiles returns the files that have a lease or a mark, in no order and perhaps twice.
func (m *Machine) openFiles() []realm.Ino {
	files := slices.Collect(maps.Keys(m.leases))
	for _, marked := range m.marks {
		files = slices.AppendSeq(files, maps.Keys(marked))
	}
	return files
}

// nextVoid makes a command for those of the first few files that are in a rollback's target,
// and returns the files that it has not looked at. Commands wait while it looks.
func (m *Machine) nextVoid(state pebble.Reader, restore uint64, files []realm.Ino) (_ *pb.ShardCommand_Void, rest []realm.Ino) {
	command, job, r := &pb.ShardCommand_Void{Restore: restore}, m.restores[restore], m.records.Read(state)
	if job.GetUndo() == nil { // The rollback has been aborted, or is over.
		return command, nil
	}
	below, weight := r.Below(realm.Ino(job.Occupant)), 0
	for i, ino := range files {
		if weight > maxCommandWeight {
			return command, files[i:]
		}
		inode := r.Inode(ino, realm.Live)
		weight += wire.InodeWeight(inode)
		if uint64(ino) == job.Occupant || below(inode.GetParents()) {
			command.Files = append(command.Files, uint64(ino))
		}
	}
	return command, nil
}

// voidLeases stops the handles that have a lease or a mark from writing on. A void lease
// stays with its holder, whose log may have writes to the file ahead of others. To refuse
// those would break the log (P2). So they go to this inode, which the rollback replaces.
// It returns the command for the files that it has not got to.
func (u *update) voidLeases(command *pb.ShardCommand_Void) *pb.ShardCommand_Void {
	if u.restores[command.Restore].GetUndo() == nil {
		return &pb.ShardCommand_Void{}
	}
	for i, ino := range command.Files {
		if u.Work() >= sweepWeight {
			return &pb.ShardCommand_Void{Restore: command.Restore, Files: command.Files[i:]}
		}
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
	return &pb.ShardCommand_Void{}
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
