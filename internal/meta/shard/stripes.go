package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/shard/coding"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A stripe is made as a save is. Its pieces are staged at the stores, and count once a
// command has sealed it. Package coding chooses the stripes, and package records keeps them.

func (u *update) changeStripes(command *pb.StripeCommand) any {
	switch what := command.What.(type) {
	case *pb.StripeCommand_Seal_:
		if !u.seal(what.Seal) {
			return wire.Unavailable("stripe %d was not sealed", what.Seal.Id)
		}
	case *pb.StripeCommand_Relabel_:
		for _, record := range what.Relabel.Records {
			u.Relabel(record)
		}
	case *pb.StripeCommand_Drop:
		u.ReviewStripe(what.Drop)
	case *pb.StripeCommand_Describe:
		u.keepInColumns(u.Describe(what.Describe)) // The stores make them, as they repair them.
	}
	return &pb.Empty{}
}

// seal counts acknowledgements as a commit does (R11), but needs them all.
func (u *update) seal(request *pb.StripeCommand_Seal) bool {
	stripe := request.Encoded.GetStripe()
	if !u.UseStripeID(request.Id) || stripe == nil || stripe.Id != request.Id || !u.cluster.HoldsAll(stripe, request.Encoded.Holders) {
		return false
	}
	for _, entry := range stripe.Entries {
		// Its session could name it again after it has left the stripe, and count on copies that are gone.
		entry.Dead = u.committable(entry.Version)
	}
	u.Seal(stripe)
	u.keepInColumns(placement.Contents(stripe))
	return true
}

func (u *update) keepInColumns(names []*pb.Version) {
	for _, name := range names {
		u.notify(name, false, func(n *pb.Notices) { n.Keep = append(n.Keep, name) })
	}
}

// judgeLoosePiece is for a piece that no stripe names. If the shard has lost commands, that may be all
// that is left of a version. So the store is told under which name the bytes are needed.
func (l *leader) judgeLoosePiece(r records.Reader, piece *pb.Version, reply *pb.JudgeReply) pb.JudgeReply_Verdict {
	if stripe := placement.StripeOf(piece); stripe >= r.StripeTotals().Next {
		l.coder.NoteStaged(stripe)
		return pb.JudgeReply_STAGED
	}
	version := r.VersionOf(piece)
	if version == nil {
		return pb.JudgeReply_RELEASED
	}
	reply.Successors = append(reply.Successors, r.Stored(version))
	return pb.JudgeReply_SPARE
}

func (l *leader) findStripe(ctx context.Context, request *pb.FindStripeRequest) (reply *pb.FindStripeReply, err error) {
	reply = &pb.FindStripeReply{}
	reply.Position, err = l.read(ctx, 0, func(r records.Reader) error {
		sought := r.Stored(request.Version)
		stripe := r.Stripe(placement.StripeOf(sought))
		for slot, piece := range placement.Pieces(stripe) {
			if proto.Equal(piece, sought) || placement.IsDescription(sought) && proto.Equal(placement.Description(stripe, slot), sought) {
				reply.Stripe, reply.Slot = stripe, uint32(slot)
			}
			if r.IsGivenUp(piece) {
				reply.GivenUp++
			}
		}
		return nil
	})
	return reply, err
}

// codingHost implements coding.Shard.
type codingHost struct{ *leader }

func (h codingHost) View(use func(coding.State)) {
	h.group.View(func(state pebble.Reader) {
		m := h.machine
		use(coding.State{
			Reader: m.records.Read(state), Cluster: m.cluster, Index: m.totals.Index, Committable: m.committable,
			Serving: m.totals.Position > 0 && !m.lost.Load() && !m.mending.Load() && !m.outdated.Load(),
		})
	})
}

func (h codingHost) Propose(ctx context.Context, command *pb.StripeCommand) error {
	return h.run(ctx, &pb.ShardCommand{What: &pb.ShardCommand_Stripes{Stripes: command}})
}

func (h codingHost) GiveUp(ctx context.Context, pieces []*pb.Version) error {
	return h.run(ctx, &pb.ShardCommand{What: &pb.ShardCommand_GiveUp{GiveUp: &pb.LossRequest{Versions: pieces}}})
}
