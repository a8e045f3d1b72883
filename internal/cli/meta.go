package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/cli/monitor"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/meta"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/process/overdue"
	"github.com/realmfs/realmfs/internal/process/tuning"
	"github.com/realmfs/realmfs/internal/realm"
)

func newMeta() *cobra.Command {
	var flags serverFlags
	var config meta.Config
	cmd := &cobra.Command{
		Use:   "meta",
		Short: "Run a metadata server: replicas of the timeline and of shards",
		Long: `Run a metadata server, which keeps replicas of the timeline and of shards.

Run three, or five in production, on separate machines. Ten or more form several crews
of five, which share out the shards. Those left over are spares. Give all the founders
the same --metas, --shards and --seats. Later nodes take --join: see 'realmfs metas'
and 'realmfs shards'.

A new cluster forms only on request, since metas that have all lost their directories
look just like new ones. Create the empty file FOUND in the data directory of the first
of --metas, once, before or after they start. It is removed when the cluster has formed.

Beyond loopback it needs a server's --credential (see 'realmfs init'), or --insecure.`,
		Example: `  realmfs meta --data /var/lib/realmfs/meta --listen :7100 --advertise meta1:7100 \
      --metas meta1:7100,meta2:7100,meta3:7100 --credential /etc/realmfs/server.pem
  touch /var/lib/realmfs/meta/FOUND    # on meta1, only for a new cluster`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !config.Join && !slices.Contains(flags.metas, flags.advertise) {
				return fmt.Errorf("--metas must list every meta node, and lacks this one, %s. "+
					"If it is there under another name, give that with --advertise; to add it to a running cluster, give --join", flags.advertise)
			}
			if config.Shards < 1 || config.Shards > realm.MaxShards {
				return fmt.Errorf("--shards must be from 1 to %d", realm.MaxShards)
			}
			if err := placement.CheckOutAfter(config.OutAfter); err != nil {
				return fmt.Errorf("--out-after: %w", err)
			}
			network, err := flags.network()
			if err != nil {
				return err
			}
			network.Self = flags.advertise
			defer network.Close()
			return flags.run(cmd, monitor.Meta(network, &network.Served, flags.advertise), func(log *slog.Logger) error {
				config.Network, config.FS, config.Dir, config.Log = network, vfs.Default, flags.data, log
				config.Listen, config.Advertise, config.Metas = flags.listen, flags.advertise, flags.metas
				network.Overdue = overdue.NewWatch(log)
				config.HandOverLimit = meta.DefaultHandOverLimit
				config.Restart = restarter(log)
				defer tuning.SteerProcessors(cmd.Context(), tuning.MetaProcessors)()
				defer tuning.SteerGarbage(cmd.Context(), tuning.MetaGarbage)()
				err := meta.Run(cmd.Context(), config)
				if errors.Is(err, meta.ErrRemoved) {
					log.Info("stopping", "reason", err)
					return nil
				}
				return err
			})
		},
	}
	flags.register(cmd, "the advertised `HOST:PORT,...` of all the meta nodes, this one too")
	cmd.Flags().IntVar(&config.Shards, "shards", local.DefaultShards, "how many shards the metadata is spread over at first")
	cmd.Flags().IntVar(&config.Seats, "seats", 0, "how many meta nodes hold each shard (default 5, or 3 with fewer than five)")
	cmd.Flags().BoolVar(&config.Join, "join", false, "join a running cluster as a spare; --metas are then any of its nodes")
	cmd.Flags().DurationVar(&config.ReplaceAfter, "replace-after", meta.DefaultReplaceAfter, "give a spare the seat of a node that is silent for this long")
	cmd.Flags().DurationVar(&config.OutAfter, "out-after", placement.DefaultOutAfter, "copy a store's data elsewhere once it is silent for this long; give all metas the same")
	return cmd
}

// restartedVariable is in the environment of a process that has begun itself anew.
const restartedVariable = "REALMFS_RESTARTED"

// restarter returns what replaces this process with a new run of its command. To the
// cluster that is a crash and a start; to whoever runs it, nothing has happened.
func restarter(log *slog.Logger) func(reason error) {
	began, again := time.Now(), os.Getenv(restartedVariable) != ""
	return func(reason error) {
		if again && time.Since(began) < meta.RefillAtMostEvery {
			return // A disk that fails again at once is an operator's business.
		}
		log.Error("starting anew, to recover from the other meta nodes", "reason", reason)
		program, err := os.Executable()
		if err = errors.Join(err, os.Setenv(restartedVariable, "1")); err == nil {
			err = syscall.Exec(program, os.Args, os.Environ())
		}
		log.Error("cannot start anew", "error", err)
	}
}
