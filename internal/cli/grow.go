package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

func newShards() *cobra.Command {
	var target targetFlags
	cmd := &cobra.Command{Use: "shards", Short: "Add metadata shards to a running cluster"}
	target.register(cmd)
	cmd.AddCommand(&cobra.Command{
		Use:   "add",
		Short: "Add one shard",
		Long: `Add one shard. It gets its share of the shows, sequences and shots that are made
from then on; nothing moves to it.

If enough spares are up, they form a new crew for it. Otherwise it goes to the crew
that has the fewest. Start spares with 'realmfs meta --join'.`,
		Example: "  realmfs shards add --metas meta1:7100",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return target.run(func(network wire.Network, metas []string) error {
				shard, crew, err := admin.AddShard(cmd.Context(), network, metas)
				if err == nil {
					cmd.Printf("Added shard %d, on %s.\n", shard, strings.Join(crew, ", "))
				}
				return err
			})
		},
	})
	return cmd
}

func newMetas() *cobra.Command {
	var target targetFlags
	drain := func(remove bool, done string) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, args []string) error {
			return target.run(func(network wire.Network, metas []string) error {
				err := admin.DrainMeta(cmd.Context(), network, metas, args[0], remove)
				if err == nil {
					cmd.Printf("%s %s.\n", done, args[0])
				}
				return err
			})
		}
	}
	cmd := &cobra.Command{
		Use:   "metas",
		Short: "Drain and remove meta nodes",
		Long: `Drain and remove meta nodes. 'realmfs meta --join' adds one, as a spare, and
'realmfs status' lists them.

A spare copies a running node's data before it takes over. It replaces a dead one by
copying from the rest of the crew, which until then survives one failure fewer.`,
		Example: `  realmfs meta --join --metas meta1:7100 --data /var/lib/realmfs/meta --listen meta4:7100
  realmfs metas remove meta2:7100 --metas meta1:7100`,
	}
	target.register(cmd)
	cmd.AddCommand(
		&cobra.Command{
			Use: "drain HOST:PORT", Short: "Give a node's seat to a spare, and wait until that has caught up",
			Args: cobra.ExactArgs(1), RunE: drain(false, "Drained"),
		},
		&cobra.Command{
			Use: "remove HOST:PORT", Short: "Drain a node, dead or alive, and forget it; if it is running, it exits",
			Args: cobra.ExactArgs(1), RunE: drain(true, "Removed"),
		},
		&cobra.Command{
			Use: "prefer HOST:PORT", Short: "Go on with a node's records, where replicas differ and no majority agrees",
			Args: cobra.ExactArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error {
				return target.run(func(network wire.Network, metas []string) error {
					decided, err := admin.PreferMeta(cmd.Context(), network, metas, args[0])
					for _, group := range decided {
						cmd.Printf("The records of %s count for %s. 'realmfs status' names the nodes to refill.\n", args[0], group)
					}
					return err
				})
			},
		},
	)
	return cmd
}
