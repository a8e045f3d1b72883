package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Two followers say nothing to each other, so a broken link between them shows only once their leader has gone.

// link is the way from one member of a crew to another.
type link struct{ from, to MetaReport }

// findBrokenLinks has each meta that is up pass a call on to each of its fellows.
func findBrokenLinks(ctx context.Context, node *wire.Node, metas []MetaReport) []link {
	var links []link
	for _, from := range metas {
		for _, to := range metas {
			if from != to && from.Crew >= 0 && from.Crew == to.Crew && from.State == Up && to.State == Up {
				links = append(links, link{from, to})
			}
		}
	}
	fanOut(links, func(i int, l link) {
		ctx, cancel := context.WithTimeout(ctx, askLimit)
		defer cancel()
		for backoff := (wire.Backoff{}); ctx.Err() == nil; _ = backoff.Wait(ctx) {
			_, err := call(ctx, node.Through(l.from.Address), l.to.Address, wire.Hello, &pb.Empty{}, askLimit)
			if err == nil || ctx.Err() == nil && !wire.Passing(err) { // A refusal is an answer too.
				links[i] = link{}
				return
			}
		}
	})
	return slices.DeleteFunc(links, func(l link) bool { return l == link{} })
}

func (s *survey) explainLinks() {
	var lines []string
	for _, l := range s.broken {
		lines = append(lines, l.String())
	}
	if len(lines) > 0 {
		s.Ill(Trouble{
			What:     Abridge(lines),
			Response: "a crew works while one of its metas reaches most of it",
			Advice:   "check the network and the firewalls between them",
		})
	}
}

func (l link) String() string { return fmt.Sprintf("%s cannot reach %s", l.from.Name, l.to.Name) }

// mostInTouch returns how many of some metas the best connected of them could lead, itself included.
func (r *Report) mostInTouch(metas []MetaReport) (most int) {
	for _, leader := range metas {
		reached := slices.DeleteFunc(slices.Clone(metas), func(other MetaReport) bool {
			return slices.Contains(r.broken, link{leader, other}) || slices.Contains(r.broken, link{other, leader})
		})
		most = max(most, len(reached))
	}
	return most
}
