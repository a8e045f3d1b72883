package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// describeDisagreement is for a replica whose state differs from that of others.
func (s *survey) describeDisagreement(address string, group uint32, d *pb.Disagreement) Trouble {
	var others []string
	for _, other := range d.Others {
		others = append(others, s.name(other, other))
	}
	what := fmt.Sprintf("%s disagrees with %s about the records of %s",
		s.name(address, "meta "+address), strings.Join(others, " and "), GroupName(realm.Shard(group)))
	if d.Outvoted {
		return Trouble{
			What:     what,
			Response: "it is outvoted, so it no longer leads or answers for that group; its data is kept",
			Advice: "check its memory, and that it runs the same program as the others; " +
				"then, while they are up, stop it, move its data directory away and start it empty",
		}
	}
	if d.Undecided {
		return Trouble{
			What:     what,
			Response: "no majority has said which is right, so it answers nobody for that group",
			Advice: "start every meta node with its own data, and they decide by themselves; " +
				"if they cannot, choose one with 'realmfs metas prefer': see docs/disagreements.md",
		}
	}
	return Trouble{
		What:     what,
		Response: "no majority has said which is right, so the group goes on, and its answers may depend on who leads",
		Advice:   "start every meta node with its own data, and run 'realmfs fsck'; if this stays, see docs/disagreements.md",
	}
}

// disagreements returns those that the meta nodes have recorded.
func (s *survey) disagreements(answers []answer[pb.MetaStatus]) (troubles []Trouble) {
	for _, a := range answers {
		for _, group := range a.reply.GetGroups() {
			if group.Disagreement != nil {
				troubles = append(troubles, s.describeDisagreement(a.reply.Address, group.Group, group.Disagreement))
			}
		}
	}
	return troubles
}

// compareReplicas has each group's replicas compared, and reports that with what was known before.
// A crew takes one group at a time.
func (f *fsck) compareReplicas(ctx context.Context, network wire.Network, patience time.Duration) error {
	crews := f.router.Cluster().Crews
	found := make([][]Trouble, len(crews))
	if !f.quick {
		fanOut(crews, func(i int, crew *pb.Crew) {
			for _, group := range crew.Groups {
				found[i] = append(found[i], f.compareGroup(ctx, network, group, patience)...)
			}
		})
	}
	s := f.newSurvey(network)
	_, answers, err := s.findMetas(ctx)
	if err != nil {
		return err
	}
	for _, trouble := range append(slices.Concat(found...), s.disagreements(answers)...) {
		s.Ill(trouble) // This drops repeats.
	}
	for _, trouble := range s.Troubles {
		f.problem("%v", trouble)
	}
	f.groupHasStopped = slices.ContainsFunc(answers, func(a answer[pb.MetaStatus]) bool {
		return slices.ContainsFunc(a.reply.GetGroups(), func(g *pb.MetaStatus_Group) bool { return g.Disagreement.GetUndecided() })
	})
	return ctx.Err()
}

// PreferMeta decides for a meta node's records wherever replicas differ and no majority agrees.
// The others are then outvoted. It returns the names of the groups that it has decided.
func PreferMeta(ctx context.Context, network wire.Network, metas []string, address string) (decided []string, err error) {
	newSurvey := func() *survey { return &survey{target: Target{Metas: metas}, node: wire.NewNode(network)} }
	s := newSurvey()
	if seated, err := s.findSeated(ctx); err != nil {
		return nil, err
	} else if !slices.Contains(seated, address) {
		return nil, fmt.Errorf("%q is not one of the meta nodes that have a seat: %s", address, Abridge(seated))
	}
	status, err := s.hearMeta(ctx, address)
	if err != nil {
		return nil, err
	}
	for _, group := range status.Groups {
		if !group.Disagreement.GetUndecided() {
			continue
		}
		name, request := GroupName(realm.Shard(group.Group)), &pb.PreferRequest{Group: group.Group, Address: address}
		reply, err := askToCompare(ctx, newSurvey(), group.Group, replica.Prefer, request)
		// A leader that is outvoted leaves the rest to the next.
		for deadline := time.Now().Add(DefaultPatience); wire.Passing(err) && time.Now().Before(deadline) && wire.Sleep(ctx, progressEvery) == nil; {
			reply, err = askToCompare(ctx, newSurvey(), group.Group, replica.Prefer, request)
		}
		switch {
		case err != nil:
			return decided, fmt.Errorf("comparing the replicas of %s: %w", name, err)
		case slices.Contains(reply.Absent, address):
			return decided, fmt.Errorf("%s did not take part in the comparison of %s: ask again when it is well", address, name)
		case slices.ContainsFunc(reply.Findings, func(f *pb.CompareReply_Finding) bool { return f.Address == address }):
			return decided, fmt.Errorf("the records of %s were not taken for %s: see 'realmfs status'", address, name)
		}
		decided = append(decided, name)
	}
	if len(decided) == 0 {
		return nil, fmt.Errorf("%s has no records that await a decision", address)
	}
	return decided, nil
}

// compareGroup tries again after a change of leader, or if a replica was absent that had seemed well.
func (f *fsck) compareGroup(ctx context.Context, network wire.Network, group uint32, patience time.Duration) (troubles []Trouble) {
	for deadline := time.Now().Add(patience); ; {
		s := f.newSurvey(network)
		reply, err := askToCompare(ctx, s, group, replica.Compare, &pb.CompareRequest{Group: group})
		for _, finding := range reply.GetFindings() {
			troubles = append(troubles, s.describeDisagreement(finding.Address, group, finding.Disagreement))
		}
		if len(reply.GetAbsent()) > 0 {
			err = fmt.Errorf("%s did not take part", Abridge(reply.Absent))
		}
		if err == nil || len(troubles) > 0 || f.metaIsIll { // An ill node explains the failure, and has been reported.
			return troubles
		}
		if !time.Now().Before(deadline) || wire.Sleep(ctx, progressEvery) != nil {
			return []Trouble{{What: fmt.Sprintf("the replicas of %s could not be compared: %v", GroupName(realm.Shard(group)), err)}}
		}
	}
}

func askToCompare[Q any](ctx context.Context, s *survey, group uint32, method wire.Method[Q, pb.CompareReply], request *Q) (*pb.CompareReply, error) {
	if _, err := s.findSeated(ctx); err != nil {
		return nil, err
	}
	if int(group) >= len(s.Groups) || s.Groups[group].Leader == "" {
		return nil, wire.Unavailable("it has no leader")
	}
	return callAtLength(ctx, s, s.Groups[group].Leader, method, request)
}
