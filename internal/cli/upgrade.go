package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

type upgradeFlags struct {
	target    targetFlags
	json, all bool
}

func newUpgrade() *cobra.Command {
	var flags upgradeFlags
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Follow and finish an upgrade to a new release, with the farm running",
		Long: `Follow and finish an upgrade to a new release, with the farm running.

Install the release, and restart one meta or one failure domain at a time. The cluster
keeps the old release's format level, so any server can go back until you finish.
Mounts can keep the old release after that, until the next upgrade.`,
		Example: `  realmfs upgrade status --metas meta1:7100
  realmfs upgrade finish --metas meta1:7100
  realmfs upgrade finish --mounts --metas meta1:7100`,
		Args: cobra.NoArgs,
		RunE: flags.run(admin.UpgradeStatus),
	}
	flags.target.register(cmd)
	cmd.PersistentFlags().BoolVar(&flags.json, "json", false, "print JSON")
	cmd.PersistentFlags().BoolVar(&flags.all, "all", false, "give each server a line of its own")

	var mounts bool
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's format level, after which no server can go back",
		Long: `Raise the cluster's format level to the new release's. No server can go back after that.

It changes nothing while some server runs the old release, or is silent. A spare that
is silent and a store that is out do not count. If it is interrupted, run it again.

With --mounts it also raises the mount floor, once no mount runs the old release. The
cluster then refuses such mounts for good, so first update the images of your nodes.`,
		Args: cobra.NoArgs,
		RunE: flags.run(func(ctx context.Context, network wire.Network, target admin.Target) (*admin.UpgradeReport, error) {
			report, err := admin.FinishUpgrade(ctx, network, target, mounts)
			if err != nil {
				return nil, err
			}
			if err := backup.AwaitLevels(ctx, network, target.Metas, &pb.Levels{Servers: int32(report.Level), Mounts: int32(report.MountFloor)}); err != nil {
				return nil, fmt.Errorf("the upgrade is finished, but a restore or a forced recovery could undo that: %w; once they are up or removed, run this again", err)
			}
			return report, nil
		}),
	}
	finish.Flags().BoolVar(&mounts, "mounts", false, "also refuse mounts of the old release from now on")
	cmd.AddCommand(finish, &cobra.Command{
		Use: "status", Short: "Show what the servers run, and what the upgrade waits for", Args: cobra.NoArgs, RunE: cmd.RunE,
	})
	return cmd
}

type upgradeCall func(context.Context, wire.Network, admin.Target) (*admin.UpgradeReport, error)

func (f *upgradeFlags) run(call upgradeCall) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		return f.target.run(func(network wire.Network, metas []string) error {
			target := admin.Target{Metas: metas}
			if cluster, _ := f.target.local(); cluster != nil { // An error has been reported by now.
				target = cluster.Target()
			}
			report, err := call(cmd.Context(), network, target)
			if err != nil {
				return err
			}
			if f.json {
				return printJSON(cmd, report)
			}
			return f.print(cmd, report)
		})
	}
}

func (f *upgradeFlags) print(cmd *cobra.Command, r *admin.UpgradeReport) error {
	say, flush := newTable(cmd.OutOrStdout())
	say("The cluster is at format level %d, and admits mounts from level %d.", r.Level, r.MountFloor)
	say("%s", cmp.Or(describeUpgrade(r), "There is nothing to finish."))
	byProgram := map[string][]string{}
	for _, server := range r.Servers {
		program := "silent\t-"
		if server.Level != 0 {
			program = fmt.Sprintf("%s\t%d", harmless(server.Release), server.Level)
		}
		if f.all {
			server.Name += "\t" + server.Address
		}
		byProgram[program] = append(byProgram[program], server.Name)
	}
	say("\nRELEASE\tLEVEL\tSERVERS")
	for _, program := range slices.Sorted(maps.Keys(byProgram)) {
		lines := byProgram[program]
		if !f.all {
			lines = []string{admin.Abridge(lines)}
		}
		for _, line := range lines {
			say("%s\t%s", program, line)
		}
	}
	return flush()
}

// describeUpgrade returns "" if none is under way.
func describeUpgrade(r *admin.UpgradeReport) string {
	if r == nil || r.NextStep() == "" {
		return ""
	}
	return "An upgrade is under way: " + harmless(r.NextStep()) + "."
}
