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
	return ctx.Err()
}

// compareGroup tries again after a change of leader, or if a replica was absent that had seemed well.
func (f *fsck) compareGroup(ctx context.Context, network wire.Network, group uint32, patience time.Duration) (troubles []Trouble) {
	for deadline := time.Now().Add(patience); ; {
		s := f.newSurvey(network)
		reply, err := s.askToCompare(ctx, group)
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

func (s *survey) askToCompare(ctx context.Context, group uint32) (*pb.CompareReply, error) {
	if _, err := s.findSeated(ctx); err != nil {
		return nil, err
	}
	if int(group) >= len(s.Groups) || s.Groups[group].Leader == "" {
		return nil, wire.Unavailable("it has no leader")
	}
	return callAtLength(ctx, s, s.Groups[group].Leader, replica.Compare, &pb.CompareRequest{Group: group})
}
