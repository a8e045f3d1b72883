package sim

import (
	"context"
	"fmt"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ReplicasAgree waits until all the replicas of each group have been compared, and fails if any two differ.
func (c *Cluster) ReplicasAgree(ctx context.Context) error {
	for group := range c.Router.Cluster().Shards + 1 {
		var reply *pb.CompareReply
		err := Await(ctx, func(ctx context.Context) (err error) {
			reply, err = replica.Compare.Ask(ctx, c.Router, realm.Shard(group), &pb.CompareRequest{Group: group})
			if len(reply.GetAbsent()) > 0 && len(reply.Findings) == 0 {
				return fmt.Errorf("%v did not take part", reply.Absent)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("comparing the replicas of group %d: %w", group, err)
		}
		if len(reply.Findings) > 0 {
			return fmt.Errorf("the replicas of group %d disagree: %v", group, reply.Findings)
		}
	}
	return nil
}
