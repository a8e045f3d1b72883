package timeline

import (
	"context"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A ticket's answer goes with its session. But a rollback or a clone can outlast a fence, and
// whoever asked for it must learn whether it happened: to repeat it blindly would take back later
// work. So the answers to the latest are also kept apart from the sessions.

// maxReceipts is how many restores may end while a fenced client is away.
const maxReceipts = 4096

func (u update) keepReceipt(receipt *pb.Receipt) {
	key := receiptKeys.Uint(u.totals.Receipts % maxReceipts)
	if oldest := kv.Get[pb.Receipt](u.state, key); oldest != nil {
		u.totals.ReceiptsFrom = oldest.Milestone.Position
	}
	kv.Put(u.state, key, receipt)
	u.totals.Receipts++
}

// receiptOf returns nil for one from before a recovery, which may have undone the restore.
func (m *Machine) receiptOf(state pebble.Reader, ticket *pb.Ticket) *pb.Receipt {
	for _, value := range kv.Under(state, receiptKeys) {
		receipt := kv.Decode[pb.Receipt](value)
		if receipt.Session == ticket.GetSession() && receipt.Ticket == ticket.GetNumber() && receipt.Milestone.Position >= m.era() {
			return receipt
		}
	}
	return nil
}

// answerEnded answers a request whose session is known to have ended, so that it cannot begin any more.
func (l *leader) answerEnded(ctx context.Context, request *pb.RestoreRequest) (*pb.SnapshotReply, error) {
	var running, remembered bool
	var receipt *pb.Receipt
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		running, receipt = m.restoreOf(request.Ticket) != 0, m.receiptOf(state, request.Ticket)
		remembered = request.Since >= m.totals.ReceiptsFrom && request.Ticket.GetSession() >= m.era()
	})
	switch {
	case running:
		return &pb.SnapshotReply{Pending: true}, nil
	case receipt == nil && remembered:
		return &pb.SnapshotReply{NeverBegan: true}, nil
	case receipt == nil:
		return nil, wire.Ended(realm.Session(request.Ticket.GetSession()))
	}
	if _, err := l.reach(ctx, receipt.Milestone); err != nil {
		return nil, err
	} else if receipt.Errno != 0 {
		return nil, wire.Refused(syscall.Errno(receipt.Errno))
	}
	return &pb.SnapshotReply{Position: receipt.Milestone.Position, Snapshot: receipt.Undo}, nil
}
