package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/local"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// screenful is how many lines of one kind status prints without --all.
const screenful = 20

func newStatus() *cobra.Command {
	var target targetFlags
	var asJSON, all bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show whether a cluster is healthy, and what it is waiting for if not",
		Long: `Ask every server how it is doing.

A cluster is healthy when every server is up and caught up, and everything has three
copies. One that is not healthy usually still works. The exit code is 0 either way,
and 1 only if no meta node answers.`,
		Example: `  realmfs status
  realmfs status --metas meta1:7100 --json | jq .healthy`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := target.local()
			if err != nil {
				return err
			}
			var report *admin.Report
			if cluster != nil {
				report, err = cluster.Status(cmd.Context())
			} else {
				network := transport.New()
				defer network.Close()
				report, err = admin.Status(cmd.Context(), network, admin.Target{Metas: target.metas})
			}
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd, report)
			}
			return printStatus(cmd.OutOrStdout(), report, cluster, all)
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&all, "all", false, "list every store and every problem, however many there are")
	return cmd
}

func printStatus(out io.Writer, r *admin.Report, cluster *local.Cluster, all bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	say := func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }
	limit := screenful
	if all {
		limit = len(r.Problems) + len(r.Stores)
	}
	if r.Healthy {
		say("Healthy: every server is up and caught up, and everything has three copies.")
	} else {
		say("Not healthy:")
	}
	for _, problem := range r.Problems[:min(limit, len(r.Problems))] {
		say("  - %s", problem)
	}
	if len(r.Problems) > limit {
		say("  - and %d more (--all shows them)", len(r.Problems)-limit)
	}

	snapshots, clients, least := "unknown", "unknown", ""
	if r.Snapshots != nil {
		snapshots, clients = fmt.Sprint(*r.Snapshots), fmt.Sprint(r.Clients)
	}
	if r.Partial {
		least = "at least "
	}
	say("\nSnapshots\t%s", snapshots)
	say("Clients\t%s", clients)
	say("Inodes\t%s%d, and %d old records for snapshots", least, r.Inodes, r.OldRecords)
	say("Stored\t%s%s with all copies, in %s of disk", least, formatBytes(r.StoredBytes), formatBytes(r.DiskBytes))
	say("Clones\t%s%d made from a write's context, %d made late by a shard", least, r.ContextClones, r.LateClones)
	say("To trim\t%s%d", least, r.TrimBacklog)
	say("Repair\t%s%d copies to go, %d done, %d found damaged", least, r.MissingCopies, r.Repaired, r.Damaged)

	say("\nMETA\tADDRESS\tSTATE\tCREW\tLEADS")
	for _, meta := range r.Metas {
		say("%s\t%s\t%s\t%s\t%s", meta.Name, meta.Address, meta.State, seat(meta), leads(meta.Address, r.Groups))
	}
	printStores(say, r.Stores, limit)
	if cluster != nil && cluster.Layout.Mounts > 0 {
		say("")
		for _, node := range cluster.Nodes(local.Mount) {
			say("%s", cmp.Or(cluster.Trouble(node), fmt.Sprintf("%s is at %s", node, cluster.MountPath(node.Index))))
		}
	}
	return table.Flush()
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

// printStores lists, of very many stores, only those that need a look.
func printStores(say func(string, ...any), stores []admin.StoreReport, limit int) {
	shown := stores
	if len(stores) > limit {
		shown = slices.DeleteFunc(slices.Clone(stores), func(s admin.StoreReport) bool { return s.State == admin.Up && !s.Full })
		say("\n%d of %d stores are up and have room (--all lists them).", len(stores)-len(shown), len(stores))
	}
	if len(shown) > 0 {
		say("\nSTORE\tADDRESS\tSTATE\tSTORED\tFREE\tVERSIONS\tMISSING")
	}
	for _, s := range shown[:min(limit, len(shown))] {
		if s.Full {
			s.State += ", full"
		}
		if s.State == admin.Silent {
			say("%s\t%s\t%s\t-\t-\t-\t-", s.Name, s.Address, s.State)
		} else {
			say("%s\t%s\t%s\t%s\t%s\t%d\t%d", s.Name, s.Address, s.State, formatBytes(s.StoredBytes), formatBytes(s.FreeBytes), s.Versions, s.MissingCopies)
		}
	}
}
