package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Take is what the cluster learns of one. It is declared by a file in its shot.
type Take struct {
	ID   uint64
	Name string
	// Inputs are the sequences of pins that this client holds, or that are kept for the take that it Fixes.
	Inputs []uint64 `json:",omitzero"`
	Fixes  uint64   `json:",omitzero"`
	// Links and Guards are kept with the Inputs, from level 5 on. The caller vouches for them.
	Links []TakeLink `json:",omitzero"`
	// Guards has, for each of the Inputs, the permissions of the directories above it that keep somebody out.
	Guards map[uint64][]acl.File `json:"-"`
}

// TakeLink is a symbolic link on the way to an input.
type TakeLink struct {
	Dir    uint64
	Name   []byte
	Target []byte // See LinkTo.
}

// LinkTo has only a digest of the target, so that many fit in a message.
func LinkTo(target string, dir uint64, name string) TakeLink {
	return TakeLink{dir, []byte(name), shortDigest([]byte(target))}
}

// digest is stored.
func (l TakeLink) digest() []byte {
	return shortDigest(fmt.Appendf(nil, "%d/%x/%x", l.Dir, l.Name, l.Target))
}

func shortDigest(text []byte) []byte {
	sum := sha256.Sum256(text)
	return sum[:16]
}

// ways returns nil if there is nothing to keep.
func (t Take) ways() *pb.TakeWays {
	ways, known := &pb.TakeWays{}, map[acl.File]*pb.TakeWays_Guard{}
	for _, sequence := range t.Inputs {
		for _, guard := range t.Guards[sequence] {
			if known[guard] == nil {
				known[guard] = &pb.TakeWays_Guard{Mode: guard.Mode, Uid: guard.UID, Gid: guard.GID, Acl: []byte(guard.List)}
				ways.Guards = append(ways.Guards, known[guard])
			}
			known[guard].Sequences = append(known[guard].Sequences, sequence)
		}
	}
	for _, link := range t.Links {
		ways.Links = append(ways.Links, link.digest())
	}
	if len(ways.Guards)+len(ways.Links) == 0 {
		return nil
	}
	return ways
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
	if roster.Level(c.router.Cluster()) < level.Five {
		take.Links, take.Guards = nil, nil
	}
	_, err := c.withTicket(ctx, shot, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		_, err := ask(ctx, c, wire.Take, realm.Timeline, &pb.TakeRequest{
			Ticket: ticket, Action: pb.TakeRequest_Action(deed), Dir: shot.Ino, Id: take.ID, Name: []byte(take.Name), Inputs: take.Inputs, Fixes: take.Fixes,
			Ways: take.ways(),
		})
		return nil, err
	})
	return err
}

// TakeInput is a directory that is pinned for a take.
type TakeInput struct {
	Pinned Node
	Guards []acl.File // See Take.
}

// Input gives ESTALE if the pin is no longer kept.
func (c *Client) Input(ctx context.Context, take, sequence uint64) (input TakeInput, _ error) {
	reply, err := ask(ctx, c, wire.Input, realm.Timeline, &pb.InputRequest{Take: take, Sequence: sequence})
	if err != nil {
		return input, err
	}
	c.conn.Heard(sequence) // No shard then answers before it has the pin.
	input.Pinned = Node{Snapshot: sequence, Ino: reply.Snapshot.GetDir()}
	for _, guard := range reply.Guards {
		input.Guards = append(input.Guards, acl.File{Mode: guard.Mode, UID: guard.Uid, GID: guard.Gid, List: acl.List(guard.Acl)})
	}
	c.expectReads(input.Pinned)
	return input, nil
}

// KeepsLink reports whether a link is among those that are kept for a take.
func (c *Client) KeepsLink(ctx context.Context, take uint64, link TakeLink) (bool, error) {
	_, err := ask(ctx, c, wire.Input, realm.Timeline, &pb.InputRequest{Take: take, Link: link.digest()})
	if Errno(err) == syscall.ESTALE {
		return false, nil
	}
	return err == nil, err
}

// HasLosses reports whether an operator has given up any data of a shard's files for lost. If not, nobody need ask File.GivenUp of each.
func (c *Client) HasLosses(ctx context.Context, shard realm.Shard) (bool, error) {
	if shard == realm.Timeline || uint32(shard) > c.router.Cluster().Shards {
		return false, syscall.EINVAL
	}
	status, err := conn.Ask(ctx, c.conn, wire.ShardStatus, shard, &pb.ShardStatusRequest{Header: &pb.Header{Shard: uint32(shard)}})
	return status.GetGivenUp() > 0, err
}
