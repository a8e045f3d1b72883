package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// recoveryRounds are in the deck only when they are named. They are meant for several
// crews (Config.Metas), but work with one.
func recoveryRounds() []round {
	return []round{
		{"crew-outage", 1, 10 * time.Second, (*play).crewOutage},
		{"forced-recovery", 2, 20 * time.Second, (*play).forcedRecovery},
	}
}

// pickCrew returns the members of one crew, in a random order.
func (p *play) pickCrew() (members []local.Node) {
	p.await(p.ctx, recovery, healLimit, func(ctx context.Context) error {
		status, err := p.Status(ctx)
		if err != nil {
			return err
		}
		crew := pick(p.random, status.Groups).Crew
		members = slices.DeleteFunc(p.Nodes(local.Meta), func(node local.Node) bool {
			return !slices.ContainsFunc(status.Metas, func(m admin.MetaReport) bool { return m.Address == p.Address(node) && m.Crew == crew })
		})
		return nil
	})
	return shuffled(p.random, members)
}

// crewOutage cuts the power of a whole crew, while the others go on.
func (p *play) crewOutage() {
	crew := p.pickCrew()
	defer p.begin("power cut of a crew", "", crew...)()
	p.each(crew, p.Kill)
	p.each(crew, p.disks.cutPower)
	for _, node := range crew {
		p.lane(func(random *rand.Rand) {
			sleep(p.ctx, time.Duration(random.Int64N(int64(6*time.Second))))
			p.revive(p.ctx, node)
		})
	}
	p.lanes.Wait()
}

// forcedRecovery cuts the power of a crew, brings back a bare majority, and forces that to
// recover. A majority holds every confirmed change, so the judge may demand all of them.
// The only thing that it is told to allow is that the operator has fenced every mount.
func (p *play) forcedRecovery() {
	crew := p.pickCrew()
	if len(crew) < 3 {
		return // It waits for nobody, so it cannot be forced.
	}
	kept, abandoned := crew[:len(crew)/2+1], crew[len(crew)/2+1:]
	defer p.begin(history.ForcedRecovery, fmt.Sprint("it keeps ", kept), crew...)()
	p.each(crew, p.Kill)
	p.each(crew, p.disks.cutPower)
	sleep(p.ctx, time.Duration(p.random.Int64N(int64(3*time.Second))))
	p.each(kept, p.Start)

	defer p.begin(history.OperatorFence, "by a forced recovery", p.Nodes(local.Mount)...)()
	defer p.begin("new era of the stores", "", p.Nodes(local.Store)...)()
	if !p.await(p.ctx, "O22", healLimit, func(ctx context.Context) error { return p.force(ctx, kept[0]) }) ||
		!p.await(p.ctx, "O22", healLimit, p.recoveredWithoutLoss) {
		return
	}
	p.each(abandoned, p.Start) // They set their data aside.
	p.await(p.ctx, "O22", healLimit, func(ctx context.Context) error { return p.command(ctx, "accept-recovery", "--expire-backups") })
}

func (r *rig) force(ctx context.Context, node local.Node) error {
	network, err := r.Network()
	if err != nil {
		return err
	}
	defer network.Close()
	_, err = admin.ForceRecovery(ctx, network, r.Address(node), true)
	return err
}

// recoveredWithoutLoss passes once a recovery is over, and waits for an operator to accept it.
func (r *rig) recoveredWithoutLoss(ctx context.Context) error {
	status, err := r.Status(ctx)
	if err != nil {
		return err
	}
	report := status.Recovery
	if report == nil || !report.Over || report.Accepted || !strings.Contains(strings.Join(status.Problems, ""), "accept-recovery") {
		return fmt.Errorf("no recovery waits to be accepted: %s", strings.Join(status.Problems, "; "))
	}
	if r.say("recovered (%s)", report.Changes()); report.RemovedNames+report.FoundInodes > 0 {
		r.alarm("P4", "a recovery from a majority had to change the namespace (%s)", report.Changes())
	}
	return nil
}
