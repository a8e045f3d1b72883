package timeline

import (
	"context"
	"iter"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// Secret returns the cluster's, if this node's replica has it at hand. It need not lead.
func (s *Service) Secret() (secret []byte) {
	if s.group != nil {
		s.group.TryView(func(pebble.Reader) { secret = s.machine.secret })
	}
	return secret
}

// adoptSecret gives a new cluster its secret, before anybody is served.
func (l *leader) adoptSecret() error {
	stored := func() (secret []byte) {
		l.group.View(func(pebble.Reader) { secret = l.machine.secret })
		return secret
	}
	if stored() == nil {
		if _, err := propose[pb.Empty](l.ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Secret{Secret: warrant.NewSecret()}}); err != nil {
			return err
		}
	}
	l.secret = stored()
	l.key = warrant.NewKey(l.secret)
	return nil
}

// guardSession keeps a caller from acting in another's session.
func (l *leader) guardSession(ctx context.Context, session uint64, pass []byte) error {
	if caller := wire.Caller(ctx); !wire.Trusted(caller) && !l.key.Owns(caller.FirstSerial(), session, pass) {
		return wire.ErrNotYours
	}
	return nil
}

// guardTicket covers every request that has a ticket, whatever its method.
func (l *leader) guardTicket(ctx context.Context, request any) error {
	ticketed, ok := request.(interface{ GetTicket() *pb.Ticket })
	if !ok {
		return nil
	}
	ticket := ticketed.GetTicket()
	// The answers to all tickets from the oldest on are kept.
	if number := ticket.GetNumber(); number-min(ticket.GetOldest(), number) >= wire.MaxTickets {
		return wire.Malformed("ticket %d is %d or more ahead of its session's oldest", number, wire.MaxTickets)
	}
	return l.guardSession(ctx, ticket.GetSession(), ticket.GetPass())
}

// askerOf returns the serial of a caller's credential if that is limited to subtrees, and otherwise 0.
func askerOf(ctx context.Context) uint64 {
	if caller := wire.Caller(ctx); len(caller.Subtrees) > 0 {
		return caller.Serial
	}
	return 0
}

// isFullFor reports whether a table that the whole cluster shares has no place for an asker.
// A limited credential never has more places than it leaves free.
func isFullFor[T interface{ GetAsker() uint64 }](asker uint64, table iter.Seq[T], places int) bool {
	own, free := 0, places
	for entry := range table {
		if free--; asker != 0 && entry.GetAsker() == asker {
			own++
		}
	}
	return own >= free
}

// asked returns what a client may say of a new snapshot. A hold, or a schedule's
// mark, which would make that schedule's own snapshots expire early, it may not.
func asked(snapshot *pb.Snapshot) *pb.Snapshot {
	return &pb.Snapshot{Dir: snapshot.Dir, Name: snapshot.Name, Created: snapshot.Created, Uid: snapshot.Uid, Origin: snapshot.Origin}
}

// inside reports whether a directory is in a holder's subtrees.
func inside(state pebble.Reader, holder credential.Holder, dir uint64) bool {
	if len(holder.Subtrees) == 0 {
		return true
	}
	for ; dir != 0; dir = readDir(state, dir).GetParent() {
		if slices.Contains(holder.Subtrees, realm.Ino(dir)) {
			return true
		}
	}
	return false
}

// insideSince reports whether a directory has been in one of a holder's subtrees ever since a position.
func insideSince(state pebble.Reader, holder credential.Holder, ino, position uint64) bool {
	if len(holder.Subtrees) == 0 {
		return true
	}
	for way := []*pb.TimelineDir_Move(nil); ino != 0; {
		if slices.Contains(holder.Subtrees, realm.Ino(ino)) && arrivalBy(way, ino) <= position {
			return true
		}
		dir := readDir(state, ino)
		way, ino = append(way, dir.GetMoved()), dir.GetParent()
	}
	return false
}

// outside is judged as the command is applied, so that a refusal is remembered. It
// comes first, so that no other errno tells of what is hidden.
func (u update) outside(dir uint64) bool { return !inside(u.state, wire.DecodeHolder(u.caller), dir) }

func (u update) sessionOf(ticket *pb.Ticket) *pb.Session {
	return u.sessions[realm.Session(ticket.Session)].GetSession()
}

// guardRestore asks the shards what the timeline cannot know: whether the source was
// inside the caller's subtrees in that snapshot, and whether the inode that would be
// frozen is really the target. A ticket that has been seen does nothing again.
func (l *leader) guardRestore(ctx context.Context, request *pb.RestoreRequest) error {
	caller, job, ticket := wire.Caller(ctx), request.Restore, request.Ticket
	if len(caller.Subtrees) == 0 {
		return nil
	}
	var position uint64
	var repeat, allowed bool
	l.group.View(func(state pebble.Reader) {
		position, allowed = l.machine.totals.Position, inside(state, caller, job.Source.Dir) && inside(state, caller, job.Target.Dir)
		repeat = l.machine.sessions[realm.Session(ticket.Session)] == nil ||
			kv.Get[pb.SnapshotOutcome](state, ticketKeys.Uint(ticket.Session).Uint(ticket.Number)) != nil
	})
	if repeat {
		return nil
	} else if !allowed {
		return wire.Refused(syscall.EACCES)
	}
	shard := realm.Ino(job.Source.Dir).Shard()
	holders, err := wire.Snapshots.Ask(ctx, l.router, shard,
		&pb.SnapshotsRequest{
			Header: &pb.Header{Shard: uint32(shard), Position: position},
			Dir:    job.Source.Dir, Sequence: job.Snapshot.Sequence, For: wire.EncodeHolder(caller),
		})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(holders.Snapshots, func(s *pb.Snapshot) bool { return s.Sequence == job.Snapshot.Sequence }) {
		return wire.Refused(syscall.ENOENT)
	}
	if job.Undo == nil || len(job.Target.Name) == 0 {
		return nil
	}
	occupant, err := compare.NewTree(l.router, position, 0).Find(ctx, job.Target.Dir, job.Target.Name)
	if err == nil && occupant.Ino != job.Occupant {
		return wire.Refused(syscall.ESTALE)
	}
	return err
}

// askedRestore returns what a client may say of a restore that has passed checkRestore.
func askedRestore(job *pb.Restore) *pb.Restore {
	plain := &pb.Restore{
		Snapshot: &pb.Snapshot{Sequence: job.Snapshot.Sequence, Dir: job.Snapshot.Dir}, Occupant: job.Occupant, Id: job.Id,
		Source: &pb.Place{Dir: job.Source.Dir, Name: job.Source.Name}, Target: &pb.Place{Dir: job.Target.Dir, Name: job.Target.Name},
	}
	if job.Undo != nil {
		plain.Undo, plain.User, plain.Expected = asked(job.Undo), job.User, job.Expected
	}
	return plain
}
