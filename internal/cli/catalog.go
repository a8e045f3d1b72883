package cli

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func newSnapshotListAll(asJSON *bool) *cobra.Command {
	var target targetFlags
	cmd := &cobra.Command{
		Use:   "list-all",
		Short: "List all of a cluster's snapshots, those that hold the most space first",
		Long: `List all of a cluster's snapshots, those that hold the most space first. Paths start
at the root of the file system. 'realmfs snapshot list --help' explains FREES.`,
		Example: "  realmfs snapshot list-all --metas meta1:7000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var reports []snapshotReport
			err := target.run(func(network wire.Network, metas []string) (err error) {
				reports, err = allSnapshots(cmd.Context(), network, metas)
				return err
			})
			if err != nil {
				return fmt.Errorf("cannot list the cluster's snapshots: %w", err)
			}
			slices.SortStableFunc(reports, func(a, b snapshotReport) int { return cmp.Compare(*b.Frees, *a.Frees) })
			if *asJSON {
				return printJSON(cmd, reports)
			}
			for i := range reports {
				reports[i].Name = reports[i].Path
			}
			return printSnapshots(cmd, "The cluster", reports)
		},
	}
	target.register(cmd)
	return cmd
}

func allSnapshots(ctx context.Context, network wire.Network, metas []string) ([]snapshotReport, error) {
	router, err := wire.Discover(ctx, wire.NewNode(network), metas)
	if err != nil {
		return nil, err
	}
	reports := []snapshotReport{}
	request := &pb.CatalogRequest{}
	for more := true; more; more = len(request.Resume) > 0 {
		reply, err := wire.Catalog.Ask(ctx, router, realm.Timeline, request)
		if err != nil {
			return nil, err
		}
		for _, found := range reply.Realms {
			for _, s := range found.Snapshots {
				reports = append(reports, snapshotReport{
					Name: string(s.Name), Path: path.Join(string(found.Path), realm.SnapDir, string(s.Name)), Sequence: s.Sequence,
					Created: time.Unix(0, s.Created), UID: s.Uid, Held: s.Hold != nil, Scheduled: s.Schedule != 0,
				})
			}
		}
		request.Resume = reply.Resume
	}
	return reports, measure(ctx, client.Config{Metas: metas, Network: network, Name: "snapshot list-all"}, reports)
}

// measure fills in what deleting each snapshot would free.
func measure(ctx context.Context, config client.Config, reports []snapshotReport) error {
	const pageSize = 256
	c, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = c.Close(ctx) }() // It has written nothing that could be lost.
	for page := range slices.Chunk(reports, pageSize) {
		var sequences []uint64
		for _, report := range page {
			sequences = append(sequences, report.Sequence)
		}
		frees, err := c.Exclusive(ctx, sequences)
		if err != nil {
			return err
		}
		for i := range page {
			page[i].Frees = &frees[i]
		}
	}
	return nil
}
