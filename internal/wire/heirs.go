package wire

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// One of a crowd must probe rarely (restraint.go), and would be slow to find a silent leader's heir. So the heir tells it.
// A caller that a leader keeps waiting leaves a question with each other member of the crew, which answers once it has taken a group over.
// The question outlasts the wait, so a busy leader causes one in AwaitLeadFor, however many calls it delays. An idle caller leaves none.

// AwaitLead is held until the node serves a group that the request does not list, or for up to AwaitLeadFor. Every meta node serves it, from level 4 on.
var AwaitLead = Method[pb.LedGroups, pb.LedGroups]{ID: 3950, Who: Everyone.andCaches(), Work: glanceWork}

const (
	// AwaitLeadFor is the longest that AwaitLead is held.
	AwaitLeadFor = 30 * time.Second
	// In a crowd of fewer than about 50, probes are not held back for long enough to matter.
	minAskingCrowd = 50 * gapPerCaller
	// askAgainAfter spaces out the questions to a node that fails them.
	askAgainAfter = 2 * time.Second
)

// question is a call of AwaitLead that is under way, or the pause after one that has failed.
type question struct {
	cancel context.CancelFunc
	until  time.Time // No other is put before.
}

// awaitHeir makes sure that the rest of a route's crew has a question. It needs mu held.
func (r *Router) awaitHeir(from *route) {
	if r.crowd < minAskingCrowd {
		return
	}
	for _, seat := range roster.CrewOf(r.Cluster(), from.group).GetSeats() {
		if seat.Address != from.address && time.Now().After(r.questions[seat.Address].until) {
			r.putQuestion(seat.Address)
		}
	}
}

// putQuestion starts a goroutine that ends with the network, or soon after AwaitLeadFor. It needs mu held.
func (r *Router) putQuestion(address string) {
	crew, _ := roster.Seat(r.Cluster(), address)
	known := &pb.LedGroups{}
	for _, group := range crew.GetGroups() {
		if r.route(realm.Shard(group)).address == address {
			known.Groups = append(known.Groups, group)
		}
	}
	limit := AwaitLeadFor + attemptLimit
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	r.questions[address] = question{cancel, time.Now().Add(limit)}
	go func() {
		defer cancel()
		led, err := AwaitLead.Call(ctx, r.Node, address, known)
		r.mu.Lock()
		defer r.mu.Unlock()
		if ctx.Err() == nil {
			r.takeAnswer(address, led, err)
		}
	}()
}

// takeAnswer needs mu held. A wrong answer costs time and nothing else, since a node that does not lead refuses calls.
func (r *Router) takeAnswer(address string, led *pb.LedGroups, err error) {
	crew, _ := roster.Seat(r.Cluster(), address)
	isNews := false
	for _, group := range crew.GetGroups() {
		if from := r.route(realm.Shard(group)); from.address != address && slices.Contains(led.GetGroups(), group) {
			r.replaceLocked(from, address, "")
			isNews = true
		}
	}
	switch delete(r.questions, address); {
	case isNews: // The lost leader's other groups are about to follow.
		r.putQuestion(address)
	case Passing(err):
		r.questions[address] = question{until: time.Now().Add(jittered(askAgainAfter))}
	case err != nil: // It is of an earlier release.
		r.questions[address] = question{until: time.Now().Add(AwaitLeadFor)}
	}
}

// dropQuestion is for a node that has lost a group, since its question does not ask about that one. It needs mu held.
func (r *Router) dropQuestion(address string) {
	if q := r.questions[address]; q.cancel != nil {
		q.cancel()
		delete(r.questions, address)
	}
}
