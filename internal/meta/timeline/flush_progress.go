package timeline

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A long wait for writers is committed as it goes, so that a new leader does not begin it again. A stored
// deadline would compare two machines' clocks, and would run out in an outage, when no writer can commit.

const (
	flushProgressEvery = time.Second
	// maxFlushesNoted bounds a session's record. A wait that is pushed out of it begins again under a new leader.
	maxFlushesNoted = 64
)

func (m *Machine) waitedFor(session, ticket uint64) time.Duration {
	for _, progress := range m.sessions[realm.Session(session)].GetFlushes() {
		if progress.Ticket == ticket {
			return time.Duration(progress.Nanoseconds)
		}
	}
	return 0
}

func (u update) noteFlushing(progress *pb.FlushProgress) {
	session := u.sessions[realm.Session(progress.Session)]
	if session == nil {
		return
	}
	others := slices.DeleteFunc(session.Flushes, func(other *pb.FlushProgress) bool {
		return other.Ticket == progress.Ticket || other.Ticket < session.OldestTicket
	})
	session.Flushes = append(others[max(0, len(others)+1-maxFlushesNoted):], progress)
	u.putSession(session)
}

// keepNotingFlush returns when the context ends.
func (l *leader) keepNotingFlush(ctx context.Context, ticket *pb.Ticket, began time.Time) {
	for wire.Sleep(ctx, flushProgressEvery) == nil {
		progress := &pb.FlushProgress{Session: ticket.GetSession(), Ticket: ticket.GetNumber(), Nanoseconds: int64(time.Since(began))}
		_, _ = propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Flushing{Flushing: progress}}) // A failure only lengthens the wait.
	}
}
