package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
)

// screenful is how many lines of one kind status prints without --all.
const screenful = 20

func newStatus() *cobra.Command {
	var target targetFlags
	var asJSON, all bool
	var stopping []string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show whether a cluster is healthy, and what it is waiting for if not",
		Long: `Ask every server how it is doing.

A cluster is healthy when every server is up and caught up, and everything has three
copies or all its coded pieces. One that is not healthy usually still works. The exit
code is 0 either way, and 1 only if no meta node answers.

With --wait it returns as soon as the cluster is healthy, and exits with 1 if it is
not by then. Run that between the steps of a rolling restart.

With --safe-to-stop it says only whether the named servers can be stopped together
now, and exits with 1 if not. That takes a working majority left in each meta's crew,
and two stores that have caught up in each replica group. --wait then waits for that.`,
		Example: `  realmfs status
  realmfs status --metas meta1:7100 --json | jq .healthy
  systemctl restart realmfs-meta && realmfs status --metas meta1:7100,meta2:7100 --wait 10m
  realmfs status --metas meta1:7100 --safe-to-stop rack3,meta3:7100 --wait 10m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("safe-to-stop") {
				return safeToStop(cmd, &target, stopping, wait, asJSON)
			}
			cluster, err := target.local()
			if err != nil {
				return err
			}
			report, err := target.status(cmd.Context(), wait)
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(cmd, report)
			} else {
				err = printStatus(cmd.OutOrStdout(), report, cluster, all)
			}
			if err == nil && wait > 0 && !report.Healthy {
				err = fmt.Errorf("the cluster is still not healthy after %v", wait)
			}
			return err
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&all, "all", false, "list every store and every problem, however many there are")
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait at most this long for the cluster to be healthy, and fail if it is not")
	cmd.Flags().StringSliceVar(&stopping, "safe-to-stop", nil, "fail unless all stays available without these `NODES`: metas, stores or failure domains")
	return cmd
}

func (f *targetFlags) status(ctx context.Context, wait time.Duration) (*admin.Report, error) {
	return f.statusUntil(ctx, wait, func(report *admin.Report) bool { return report.Healthy })
}

func (f *targetFlags) statusUntil(ctx context.Context, wait time.Duration, done func(*admin.Report) bool) (report *admin.Report, _ error) {
	cluster, err := f.local()
	if err != nil {
		return nil, err
	} else if cluster != nil {
		return admin.Await(ctx, wait, cluster.Status, done)
	}
	err = f.run(func(network wire.Network, metas []string) (err error) {
		report, err = admin.Await(ctx, wait, func(ctx context.Context) (*admin.Report, error) {
			return admin.Status(ctx, network, admin.Target{Metas: metas})
		}, done)
		return err
	})
	return report, err
}

func printTroubles(say func(string, ...any), r *admin.Report, limit int) {
	switch {
	case !r.Healthy:
		say("Not healthy:")
	case r.Erasure.Stripes > 0:
		say("Healthy: every server is up and caught up, and everything has three copies or all of its coded pieces.")
	default:
		say("Healthy: every server is up and caught up, and everything has three copies.")
	}
	for _, trouble := range r.Troubles[:min(limit, len(r.Troubles))] {
		say("  - %s", trouble.What)
		if trouble.Response != "" {
			say("      Meanwhile: %s", trouble.Response)
		}
		if trouble.Advice != "" {
			say("      To do:     %s", trouble.Advice)
		}
	}
	if len(r.Troubles) > limit {
		say("  - and %d more (--all shows them)", len(r.Troubles)-limit)
	}
	for _, c := range r.Expiring {
		say("The credential %s (%s) is in use, and expires at %s. Put a new one in its file on each node.",
			c.Name, c.Serial, c.Expires.Local().Format(time.DateTime))
	}
	if r.Healthy && r.Recovery != nil && !r.Recovery.Accepted {
		say("Backup %d has been restored. The stores free no space until you run 'realmfs accept-recovery'.", r.Recovery.Backup)
	}
	if r.Recovery != nil && r.Recovery.AwaitsBackup {
		say("A recovery has been accepted. %s", awaitsBackup)
	}
	if line := describeUpgrade(r.Upgrade); line != "" {
		say("%s", line)
	}
	printMaintenance(say, r.Stores, limit)
	var full, drained []string
	for _, store := range r.Stores {
		if store.Drained() {
			drained = append(drained, store.Name)
		} else if store.Full {
			full = append(full, store.Name)
		}
	}
	if len(full) > 0 {
		say("Full, so new data goes elsewhere: %s. Add stores, or delete files or snapshots.", admin.Abridge(full))
	}
	if len(drained) > 0 {
		say("Drained, and ready for 'realmfs stores remove': %s.", admin.Abridge(drained))
	}
}

func printStatus(out io.Writer, r *admin.Report, cluster *local.Cluster, all bool) error {
	say, flush := newTable(out)
	limit := screenful
	if all {
		limit = len(r.Troubles) + len(r.Stores) + len(r.Restores) + len(r.KeptFiles)
	}
	printTroubles(say, r, limit)

	snapshots, clients, least := "unknown", "unknown", ""
	if r.Snapshots != nil {
		snapshots, clients = fmt.Sprint(*r.Snapshots), fmt.Sprint(r.Clients)
	}
	if r.Partial {
		least = "at least "
	}
	say("\nCluster\t%s", cmp.Or(r.Cluster, "not founded yet"))
	if r.Pins > 0 {
		snapshots += fmt.Sprintf(", and %d hidden for tasks ('realmfs pins')", r.Pins)
	}
	say("Snapshots\t%s", snapshots)
	say("Clients\t%s", clients)
	say("Inodes\t%s%d, and %d old records for snapshots", least, r.Inodes, r.OldRecords)
	say("Shards\t%s", shardShares(r))
	say("Stored\t%s%s with all copies, in %s of disk", least, formatBytes(r.StoredBytes), formatBytes(r.DiskBytes))
	if e := r.Erasure; e.Enabled || e.Stripes > 0 {
		say("Coded\t%s%s in %s of stripes, and %s to go",
			least, formatBytes(e.CodedBytes), formatBytes(e.CodedBytes+e.ParityBytes+e.DeadBytes), formatBytes(r.CodingBacklog))
	}
	say("Trash\t%s%s that no file has, kept for a week or until room is short", least, formatBytes(r.TrashBytes))
	say("Backup\t%s", describeLastBackup(r))
	say("Clones\t%s%d made by stores, and %d skipped because their snapshot was gone", least, r.ContextClones, r.ExpiredClones)
	say("Corrections\t%s%d clones made late by shards, and %d needless ones released", least, r.LateClones, r.NeedlessClones)
	say("To trim\t%s%d", least, r.TrimBacklog)
	say("Repair\t%s%d copies to go, %d done, %d found damaged", least, r.MissingCopies, r.Repaired, r.Damaged)

	printRestores(say, r.Restores[:min(limit, len(r.Restores))])
	printKeptFiles(say, r.KeptFiles[:min(limit, len(r.KeptFiles))])

	say("\nMETA\tADDRESS\tSTATE\tCREW\tLEADS")
	for _, meta := range r.Metas {
		say("%s\t%s\t%s\t%s\t%s", meta.Name, meta.Address, meta.State, seat(meta), leads(meta.Address, r.Groups))
	}
	if say(""); len(r.Stores) > limit {
		printDomains(say, r.Stores)
	} else if len(r.Stores) > 0 {
		printStores(say, r.Stores)
	}
	if cluster != nil && cluster.Layout.Mounts > 0 {
		say("")
		for _, node := range cluster.Nodes(local.Mount) {
			say("%s", cmp.Or(cluster.Trouble(node), fmt.Sprintf("%s is at %s", node, cluster.MountPath(node.Index))))
		}
	}
	return flush()
}

// shardShares says how evenly the inodes are spread.
func shardShares(r *admin.Report) string {
	var shares []string
	for _, shard := range r.Groups[min(1, len(r.Groups)):] {
		shares = append(shares, fmt.Sprintf("%d%%", 100*shard.Inodes/max(1, r.Inodes)))
	}
	if r.Partial || r.Inodes == 0 {
		return fmt.Sprint(len(shares))
	}
	return fmt.Sprintf("%d, with %s of the inodes", len(shares), strings.Join(shares, ", "))
}

func seat(meta admin.MetaReport) string {
	switch {
	case meta.Crew < 0 && meta.Draining:
		return "drained"
	case meta.Crew < 0:
		return "spare"
	case meta.Draining:
		return fmt.Sprint(meta.Crew, ", draining")
	}
	return fmt.Sprint(meta.Crew)
}

func leads(address string, groups []admin.GroupReport) string {
	var names []string
	for _, group := range groups {
		if group.Leader == address {
			names = append(names, admin.GroupName(group.Group))
		}
	}
	if len(names) > 5 {
		return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
	}
	return cmp.Or(strings.Join(names, ", "), "-")
}

func printKeptFiles(say func(string, ...any), files []admin.KeptFile) {
	if len(files) > 0 {
		say("\nWANTED INODE\tFOR\tKEPT BY SESSION\tCLIENT")
	}
	for _, file := range files {
		say("%d\t%v\t%d\t%s", file.Inode, time.Duration(file.Seconds)*time.Second, file.Session, printable(file.Client))
	}
}
