package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/local"
)

func newDown() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "down",
		Short: "Unmount and stop the cluster on this machine, and keep its data",
		Long: `Unmount and stop a cluster that 'realmfs up' started, paused processes too.

The data stays, and 'realmfs up' carries on with it. To be rid of the cluster,
remove its directory afterwards.`,
		Example: "  realmfs down --dir /var/tmp/big",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := local.OpenPrivate(dir)
			if errors.Is(err, local.ErrNoCluster) {
				cmd.Printf("Nothing to stop: %v.\n", err)
				return nil
			} else if err != nil {
				return err
			}
			return down(cmd, cluster)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultDir(), "the cluster's `DIR`")
	return cmd
}

func down(cmd *cobra.Command, cluster *local.Cluster) error {
	if err := cluster.Down(); err != nil {
		return err
	}
	cmd.Printf("realmfs is down. Its data stays in %s.\n", cluster.Dir)
	return nil
}
