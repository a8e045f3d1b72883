package timeline

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The timeline keeps the list of backups whose file data must stay on the stores. Each
// change to the list is an event. The event that adds a backup is its cut: every group
// freezes its state there, and every shard retains the versions that it names there.
// Package backup writes and restores the files.

const maxDestination = 200

// Backup implements replica.BackedUp.
func (m *Machine) Backup() uint64 { return wire.IncompleteBackup(m.totals.Backups) }

// backupsFor hides where the backups are from all but administrators, since they hold secrets.
func (m *Machine) backupsFor(caller credential.Holder) *pb.Backups {
	list := proto.CloneOf(m.totals.Backups)
	if wire.Inspectors.Admit(caller) != nil {
		for _, backup := range list.GetKept() {
			backup.Destination = ""
		}
	}
	return list
}

// keptBackups returns a copy to change, because replies share the list.
func (u update) keptBackups() []*pb.Backup { return proto.CloneOf(u.totals.Backups).GetKept() }

func (u update) setBackups(kept []*pb.Backup) {
	u.totals.Backups = &pb.Backups{Position: u.next(), Kept: kept}
	u.emit(&pb.Event{What: &pb.Event_Backups{Backups: u.totals.Backups}})
}

func (u update) changeBackups(request *pb.BackupRequest) any {
	switch what := request.What.(type) {
	case *pb.BackupRequest_Begin_:
		if err := u.beginBackup(what.Begin); err != nil {
			return err
		}
	case *pb.BackupRequest_Complete:
		if wire.KeptBackup(u.totals.Backups, what.Complete) == nil {
			return errBackupExpired(what.Complete)
		}
		if u.Backup() == what.Complete {
			kept := u.keptBackups()
			kept[len(kept)-1].Complete = true
			u.setBackups(kept)
			u.endWaitForBackup()
		}
	case *pb.BackupRequest_Expire:
		u.expireBackup(what.Expire)
	case *pb.BackupRequest_Abandon:
		if u.Backup() == what.Abandon {
			u.expireBackup(what.Abandon)
		}
	}
	if u.totals.Backups == nil {
		return &pb.Backups{}
	}
	return u.totals.Backups
}

func (u update) beginBackup(request *pb.BackupRequest_Begin) error {
	if wire.KeptBackup(u.totals.Backups, u.Backup()).GetNonce() == request.Nonce {
		return nil
	}
	kept := slices.DeleteFunc(u.keptBackups(), func(backup *pb.Backup) bool { return !backup.Complete })
	switch {
	case request.After != u.totals.Backups.GetPosition():
		return wire.Denied(syscall.EBUSY, "another command has just changed the list of backups: try again")
	case u.roster.Open != u.roster.Shards:
		return wire.Denied(syscall.EBUSY, "shard %d is being added: try again when it is ready", u.roster.Shards)
	case len(kept) >= wire.MaxBackups:
		return wire.Denied(syscall.ENOSPC, "the stores keep the data of %d backups, which is the limit: see 'realmfs backup expire'", wire.MaxBackups)
	case u.lacksAlert(u.openShards()):
		return wire.Unavailable("a shard does not answer: see 'realmfs status'")
	}
	u.setBackups(append(kept, &pb.Backup{
		Position: u.next(), Time: u.time, Destination: request.Destination, Nonce: request.Nonce, Shards: u.roster.Shards,
	}))
	return nil
}

func (u update) expireBackup(position uint64) {
	if wire.KeptBackup(u.totals.Backups, position) != nil {
		u.setBackups(slices.DeleteFunc(u.keptBackups(), func(backup *pb.Backup) bool { return backup.Position == position }))
	}
}

// keepOnlyBackup runs as an era begins, and expires all but the backup that was restored,
// if any. The lost history may have expired the others, or a shard may have forgotten
// them. They stay usable until the recovery is accepted, since the stores delete nothing and repair all.
func (u update) keepOnlyBackup(restored uint64) {
	if u.totals.Backups == nil {
		return
	}
	list := &pb.Backups{Position: u.totals.Position}
	if backup := proto.CloneOf(wire.KeptBackup(u.totals.Backups, restored)); backup != nil {
		backup.Complete = true // The cut was made before it was.
		list.Kept = []*pb.Backup{backup}
	}
	u.totals.Backups = list
}

// endWaitForBackup lets the stores delete, if a recovery has been accepted on the condition of a new backup.
func (u update) endWaitForBackup() {
	if u.totals.Recovery.GetAwaitsBackup() {
		recovery := proto.CloneOf(u.totals.Recovery) // Replies share it.
		recovery.Pending, recovery.AwaitsBackup, u.totals.Recovery = false, false, recovery
	}
}

func errBackupExpired(position uint64) error {
	return wire.Denied(syscall.ESTALE, "backup %d expired before it was complete: another has begun, "+
		"an operator has expired it, it made no progress for %v, or the cluster has had to recover", position, wire.BackupPatience)
}

// backupWriter is what the leader has heard from whoever writes the incomplete backup.
type backupWriter struct {
	backup uint64
	silent time.Duration
}

func (l *leader) changeBackups(ctx context.Context, request *pb.BackupRequest) (*pb.Backups, error) {
	switch what := request.What.(type) {
	case *pb.BackupRequest_Renew:
		return l.renewBackup(ctx, what.Renew)
	case *pb.BackupRequest_Begin_:
		if what.Begin.GetNonce() == 0 {
			return nil, wire.Malformed("a backup needs a nonce")
		}
		what.Begin.Destination = shorten(what.Begin.Destination, maxDestination)
	case *pb.BackupRequest_Expire:
		l.log.Info("expiring a backup", "backup", what.Expire, "credential", wire.Caller(ctx).Name)
	case nil:
		return nil, wire.Malformed("the request asks for nothing")
	}
	return propose[pb.Backups](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Backup{Backup: request}})
}

func (l *leader) renewBackup(ctx context.Context, backup uint64) (list *pb.Backups, err error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	l.group.View(func(pebble.Reader) { list = l.machine.totals.Backups })
	if wire.KeptBackup(list, backup) == nil {
		return nil, errBackupExpired(backup)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.backup.backup == backup {
		l.backup.silent = 0
	}
	return list, nil
}

// abandonSilentBackup expires an incomplete backup whose writer has fallen silent.
func (l *leader) abandonSilentBackup() {
	var backup uint64
	l.group.View(func(pebble.Reader) { backup = l.machine.Backup() })
	l.mu.Lock()
	if l.backup.backup != backup {
		l.backup = backupWriter{backup: backup}
	}
	l.backup.silent += tick
	expired := backup != 0 && l.backup.silent > wire.BackupPatience
	l.mu.Unlock()
	if expired {
		l.log.Warn("expiring a backup that is no longer being written", "backup", backup)
		request := &pb.BackupRequest{What: &pb.BackupRequest_Abandon{Abandon: backup}}
		_, _ = l.changeBackups(l.ctx, request) // A failure is tried again at the next tick.
	}
}
