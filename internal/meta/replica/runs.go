package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A run that has been given up for dead may only be cut off or paused, while another takes its
// address. It then lacks what its seat has promised since, and has no reason to poll. So the runs
// of a seat are ranked, and only the latest is heard (journal/one-voter-for-a-seat.md):
//
//  1. A run begins to take part only after a sufficient poll in which nobody knew of a higher rank
//     for its seat. Those who answered have stored its rank.
//  2. Every poll, answer and batch has the latest run that its sender knows of each seat. The receiver
//     merges that first, and forgets the promises that it has counted if anything was news (link.go).
//  3. It ignores what comes from any other run. A run that hears of a later one of its own seat starts again.

// ErrSuperseded ends Run when another process has had the node's seat meanwhile. The caller closes
// the host, and opens another, which catches up as after any start.
var ErrSuperseded = fmt.Errorf("%w: another process has had it meanwhile", ErrReseated)

// seatRuns has at most one run for each tenure. It is never changed in place.
type seatRuns []*pb.SeatRun

func (runs seatRuns) of(tenure uint64) *pb.SeatRun {
	for _, run := range runs {
		if run.Tenure == tenure {
			return run
		}
	}
	return nil
}

func (runs seatRuns) with(run *pb.SeatRun) seatRuns {
	others := slices.DeleteFunc(slices.Clone(runs), func(other *pb.SeatRun) bool { return other.Tenure == run.Tenure })
	return append(others, run)
}

// within leaves out the runs of tenures that have ended.
func (runs seatRuns) within(crew *pb.Crew) (kept seatRuns) {
	for _, seat := range crew.GetSeats() {
		if run := runs.of(seat.Tenure); run != nil {
			kept = append(kept, run)
		}
	}
	return kept
}

// digest is equal for two members if they know the same runs.
func (runs seatRuns) digest() (sum uint64) {
	for _, run := range runs {
		sum += run.Run
	}
	return sum
}

func outranks(a, b *pb.SeatRun) bool {
	return cmp.Or(cmp.Compare(a.GetRank(), b.GetRank()), cmp.Compare(a.GetRun(), b.GetRun())) > 0
}

func (h *Host) knownRuns() seatRuns { return *h.runs.Load() }

func (h *Host) ownRun() *pb.SeatRun { return h.knownRuns().of(h.identity().Tenure) }

// claimSeat ranks this run above all of its seat among some runs, and makes those the known ones.
// The clock only spares a second poll.
func (h *Host) claimSeat(runs seatRuns) {
	tenure := h.identity().Tenure
	rank := max(runs.of(tenure).GetRank()+1, uint64(max(time.Now().UnixMicro(), 0)))
	h.runs.Store(new(runs.with(&pb.SeatRun{Tenure: tenure, Rank: rank, Run: h.run}).within(h.crew.Load())))
}

// mergeRuns is step 2 above, and runs in the loop.
func (h *Host) mergeRuns(theirs seatRuns) {
	runs, news := h.knownRuns(), false
	for _, seat := range h.crew.Load().GetSeats() {
		if run := theirs.of(seat.Tenure); outranks(run, runs.of(seat.Tenure)) && run.Rank < maxCounter {
			runs, news = runs.with(run), true
		}
	}
	if !news {
		return
	}
	superseded := runs.of(h.identity().Tenure).GetRun() != h.run
	if superseded && !h.started { // It has promised nothing yet.
		h.claimSeat(runs)
		return
	}
	if superseded {
		h.log.Warn("another process has had this node's seat meanwhile, so this one starts again")
		h.stop(ErrSuperseded)
	}
	h.runs.Store(new(runs.within(h.crew.Load())))
	h.forgetPromises()
}

// isLatest reports whether a run may speak for its seat. What it knows must have been merged.
// A release before level 3 tells of no runs, and is heard as it always was.
func (h *Host) isLatest(tenure, run uint64, told seatRuns) bool {
	return len(told) == 0 || h.knownRuns().of(tenure).GetRun() == run
}

// noteRuns is for changeIdentity.
func (h *Host) noteRuns(id *pb.MetaIdentity) error {
	if roster.Level(id.Roster) >= level.Three && h.seats > 1 {
		id.Runs = h.knownRuns()
	}
	return nil
}

// awaitOwnAddress keeps this run from claiming its seat while the seat's address leads to another process. It could
// hear nobody, and the two would replace each other for ever. Silence is no objection: not every network lets a node call itself.
func (h *Host) awaitOwnAddress() {
	for h.seats > 1 {
		if reply := askIdentity(h.life, h.config.Node, h.Roster(), h.config.Self); reply.GetIdentity().GetAddress() != h.config.Self || reply.Run == h.run {
			return
		}
		h.report(func() {
			h.noteAwaits("the end of another meta node, to which its address " + h.config.Self + " leads: stop one of the two")
		})
		if wire.Sleep(h.life, pollTimeout) != nil {
			return
		}
	}
}
