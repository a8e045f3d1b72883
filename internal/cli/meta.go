package cli

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/lab/local"
	"github.com/realmfs/realmfs/internal/meta"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func newMeta() *cobra.Command {
	var flags serverFlags
	var shards int
	cmd := &cobra.Command{
		Use:   "meta",
		Short: "Run a metadata server: a replica of the timeline and of each shard",
		Long: `Run a metadata server, which keeps a replica of the timeline and of each shard.

Run three, or five in production, on separate machines. Give them all the same
--metas and --shards, neither of which can change later. A new cluster forms once
they have all started. Traffic is neither encrypted nor authenticated, so listen
only on a network that you trust.`,
		Example: `  realmfs meta --data /var/lib/realmfs/meta --listen :7100 --advertise meta1:7100 \
      --metas meta1:7100,meta2:7100,meta3:7100`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !slices.Contains(flags.metas, flags.advertise) {
				return fmt.Errorf("--metas must list every meta node, and lacks this one, %s", flags.advertise)
			}
			if shards < 1 || shards > realm.MaxShards {
				return fmt.Errorf("--shards must be from 1 to %d", realm.MaxShards)
			}
			network := transport.New()
			defer network.Close()
			return flags.run(cmd, func(log *slog.Logger) error {
				return meta.Run(cmd.Context(), meta.Config{
					Network: network, FS: vfs.Default, Dir: flags.data, Log: log,
					Listen: flags.listen, Advertise: flags.advertise, Metas: flags.metas, Shards: shards,
				})
			})
		},
	}
	flags.register(cmd, "the advertised `HOST:PORT,...` of all the meta nodes, this one too")
	cmd.Flags().IntVar(&shards, "shards", local.DefaultShards, "how many shards the metadata is spread over")
	return cmd
}
