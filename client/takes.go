package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Take is what the cluster learns of one. It is declared by a file in its shot.
type Take struct {
	ID   uint64
	Name string
	// Inputs are the sequences of pins that this client holds, or that are kept for the take that it Fixes.
	Inputs []uint64 `json:",omitzero"`
	Fixes  uint64   `json:",omitzero"`
}

// TakeDeed is what is done to a take. The audit records each.
type TakeDeed int32

const (
	// BeginTake keeps the Inputs until wire.InputsKept after the last call of Input. The error is ESTALE if one has gone.
	BeginTake = TakeDeed(pb.TakeRequest_BEGIN)
	// CancelTake releases them.
	CancelTake = TakeDeed(pb.TakeRequest_CANCEL)
	// AcceptByHand is only recorded.
	AcceptByHand = TakeDeed(pb.TakeRequest_ACCEPT_BY_HAND)
)

// ChangeTake needs only the right to write in the shot.
func (c *Client) ChangeTake(ctx context.Context, shot Node, deed TakeDeed, take Take) error {
	_, err := c.withTicket(ctx, shot, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		_, err := ask(ctx, c, wire.Take, realm.Timeline, &pb.TakeRequest{
			Ticket: ticket, Action: pb.TakeRequest_Action(deed), Dir: shot.Ino, Id: take.ID, Name: []byte(take.Name), Inputs: take.Inputs, Fixes: take.Fixes,
		})
		return nil, err
	})
	return err
}

// Input returns a directory that is pinned for a take, and the inode of the parent that it had then, or 0.
// The error is ESTALE if it is no longer kept.
func (c *Client) Input(ctx context.Context, take, sequence uint64) (pinned Node, parent uint64, _ error) {
	reply, err := ask(ctx, c, wire.Input, realm.Timeline, &pb.InputRequest{Take: take, Sequence: sequence})
	if err != nil {
		return Node{}, 0, err
	}
	c.conn.Heard(sequence) // No shard then answers before it has the pin.
	pinned = Node{Snapshot: sequence, Ino: reply.Snapshot.GetDir()}
	if within := reply.Snapshot.GetHidden().GetWithin(); len(within) > 1 && within[0] == pinned.Ino {
		parent = within[1]
	}
	c.expectReads(pinned)
	return pinned, parent, nil
}

// HasLosses reports whether an operator has given up any data of a shard's files for lost. If not, nobody need ask File.GivenUp of each.
func (c *Client) HasLosses(ctx context.Context, shard realm.Shard) (bool, error) {
	if shard == realm.Timeline || uint32(shard) > c.router.Cluster().Shards {
		return false, syscall.EINVAL
	}
	status, err := conn.Ask(ctx, c.conn, wire.ShardStatus, shard, &pb.ShardStatusRequest{Header: &pb.Header{Shard: uint32(shard)}})
	return status.GetGivenUp() > 0, err
}
