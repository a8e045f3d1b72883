package client

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// draftPrefix and its sequence are what a draft is called in .snap, by the client that has taken it.
const draftPrefix = "_draft-"

// DraftSnapshot takes a snapshot that no .snap lists, so that the caller can check it before it gets a name (see
// SnapshotOptions.Draft). Until then it is found only under the Name of the result. It goes with
// release, or with the session. Of the options only Flush counts.
func (c *Client) DraftSnapshot(ctx context.Context, dir Node, options SnapshotOptions) (_ Snapshot, release func(), _ error) {
	c.committer.AwaitFinished(ctx)
	_, err := c.withTicket(ctx, dir, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		return ask(ctx, c, wire.CreateSnapshot, realm.Timeline, &pb.CreateSnapshotRequest{
			Ticket: ticket, Snapshot: &pb.Snapshot{Dir: dir.Ino}, FlushNanoseconds: int64(options.Flush), OnlyFlush: true,
		})
	})
	for err == nil {
		var sequence uint64
		if sequence, release, err = c.takeDraft(ctx, dir.Ino); err == nil {
			return describeDraft(sequence, dir.Ino), release, nil
		} else if errors.Is(err, syscall.EAGAIN) {
			err = wire.Sleep(ctx, pinRetry)
		}
	}
	return Snapshot{}, nil, err
}

// takeDraft takes Client.mu.
func (c *Client) takeDraft(ctx context.Context, dir uint64) (sequence uint64, release func(), _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for sequence == 0 {
		s, err := c.committer.AdmitLocked(ctx, callerOf(ctx))
		if err == nil && c.pins.sending {
			err = c.await(ctx, c.pins.sent.Next())
		} else if err == nil {
			sequence, err = c.sendPinsLocked(ctx, s, &pb.PinChoice{Dir: dir, Draft: true})
		}
		if err != nil {
			return 0, nil, err
		}
	}
	c.conn.Heard(sequence) // No shard then answers before it has the draft.
	pin := c.pins.bySequence[sequence]
	*pin = heldPin{draftOf: dir, users: 1}
	return sequence, sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		pin.draftOf, pin.users, pin.lastUsed = 0, 0, time.Time{}
	}), nil
}

func describeDraft(sequence, dir uint64) Snapshot {
	return Snapshot{Name: draftPrefix + strconv.FormatUint(sequence, 10), Sequence: sequence, Dir: dir, Draft: true}
}

// ownDraft finds a draft that this client holds of a directory. It takes Client.mu.
func (c *Client) ownDraft(dir Node, sequence uint64) (_ Snapshot, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pin := c.pins.bySequence[sequence]
	return describeDraft(sequence, dir.Ino), pin != nil && pin.draftOf == dir.Ino && dir.Snapshot == 0
}

// draftNamed returns the sequence for which a name in .snap stands, or 0 if that is no draft's.
func draftNamed(name string) uint64 {
	if number, isDraft := strings.CutPrefix(name, draftPrefix); isDraft {
		if sequence, err := strconv.ParseUint(number, 10, 64); err == nil {
			return sequence
		}
	}
	return 0
}
