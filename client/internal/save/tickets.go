package save

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// WithTicket has a function send a request about a live directory to the timeline, to be carried out exactly once, when the log
// before it is committed. Its caller waits, so what is logged meanwhile may fall on either side.
// It gives ErrAgain if the session has ended before the timeline began a rollback or a clone.
func (c *Committer) WithTicket(ctx context.Context, by Caller, dir uint64, send func(*pb.Ticket) (*pb.SnapshotReply, error)) (*pb.SnapshotReply, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.admitAfterLog(ctx, by)
	if err != nil {
		return nil, err
	}
	if s.lastTicket >= wire.MaxTickets && s.tickets[s.lastTicket+1-wire.MaxTickets] {
		return nil, syscall.EBUSY // The timeline keeps every answer since that of the oldest.
	}
	s.lastTicket++
	ticket := s.Ticket(s.lastTicket)
	for number := range s.tickets {
		ticket.Oldest = min(ticket.Oldest, number)
	}
	s.tickets[ticket.Number] = true
	defer delete(s.tickets, ticket.Number)

	c.mu.Unlock()
	reply, err := send(ticket)
	c.mu.Lock()
	c.tree.Doubt(c.inode(dir))
	if wire.Is(err, pb.Failure_FENCED) {
		s.LoseLocked(err)
		return nil, errUnknown
	} else if reply.GetNeverBegan() {
		s.LoseLocked(wire.Ended(s.id))
		return nil, ErrAgain
	}
	return reply, err
}

// Ticket names the session to the timeline, in a request with the given number that has no older one beside it.
func (s *Session) Ticket(number uint64) *pb.Ticket {
	return &pb.Ticket{Session: uint64(s.id), Pass: s.pass, Number: number, Oldest: number}
}

// admitAfterLog returns a session whose log so far has been committed.
func (c *Committer) admitAfterLog(ctx context.Context, by Caller) (*Session, error) {
	for {
		s, err := c.AdmitLocked(ctx, by)
		if err == nil {
			err = c.BarrierLocked(ctx)
		}
		if err != nil || !s.ended {
			return s, err
		}
	}
}
