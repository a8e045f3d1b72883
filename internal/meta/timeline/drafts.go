package timeline

import (
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A draft is a pin that no task shares. Its session can check it, and then make it an ordinary snapshot by giving
// it a name. So a name never stands for a snapshot that has failed its check, and nobody needs the right to delete one.

// nameDraft gives ESTALE if the session does not hold that draft.
func (u update) nameDraft(request *pb.CreateSnapshotRequest) *pb.SnapshotOutcome {
	snapshot, draft := request.Snapshot, u.pins.snapshots[request.Draft]
	held := u.pins.holds[realm.Session(request.Ticket.Session)].GetSequences()
	if !draft.GetHidden().GetDraft() || draft.Dir != snapshot.Dir || !slices.Contains(held, draft.Sequence) {
		return refusal(syscall.ESTALE)
	}
	if refused := u.checkName(snapshot); refused != nil {
		return refused
	}
	snapshot.Sequence, snapshot.Created, snapshot.Shards = draft.Sequence, draft.Created, draft.Shards
	u.forgetPin(draft)
	u.storeSnapshot(snapshot)
	u.emit(&pb.Event{What: &pb.Event_Held{Held: snapshot}})
	return &pb.SnapshotOutcome{Snapshot: snapshot, Milestone: &pb.Milestone{Position: u.totals.Position, Shards: u.presentShards(u.state, snapshot.Dir)}}
}

// dropDrafts follows the end of a session. They get no grace, since mirrors wait for them.
func (u update) dropDrafts(session realm.Session) {
	for _, sequence := range u.pins.holds[session].GetSequences() {
		if pin := u.pins.snapshots[sequence]; pin.GetHidden().GetDraft() {
			u.deletePin(pin)
		}
	}
}
