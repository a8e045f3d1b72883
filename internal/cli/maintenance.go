package cli

import (
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
)

func newMaintenance(f *storesFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "maintenance",
		Short: "Announce that stores will be away, so that their data is not copied elsewhere",
		Long: `Announce that stores will be away, so that their data is not copied elsewhere.

Their data has two copies while they are away, so work on one failure domain at a
time. A replica group that loses a second store is repaired after a minute all the same.

A maintenance ends by itself, so that a forgotten one cannot hide a dead disk. To
extend it, begin it again. 'realmfs status' shows which stores are in maintenance.`,
		Example: `  realmfs stores maintenance begin --domain rack3 --for 2h --metas meta1:7100
  realmfs stores maintenance end --domain rack3 --metas meta1:7100
  realmfs stores maintenance begin store.2     # of the cluster that 'realmfs up' started`,
	}
	var length time.Duration
	begin := f.change("begin", "Let stores be silent for a while", "Began the maintenance of", func(cmd *cobra.Command, stores *admin.Stores) error {
		until, err := stores.BeginMaintenance(cmd.Context(), length)
		if err == nil {
			cmd.Printf("The maintenance lasts until %s.\n", until.Local().Format(time.DateTime))
		}
		return err
	})
	begin.Flags().DurationVar(&length, "for", time.Hour, "end the maintenance after this long, at most 24h")
	end := f.change("end", "Let the silence of stores count again", "Ended the maintenance of", func(cmd *cobra.Command, stores *admin.Stores) error {
		return stores.EndMaintenance(cmd.Context())
	})
	cmd.AddCommand(begin, end)
	return cmd
}

func printMaintenance(say func(string, ...any), stores []admin.StoreReport, limit int) {
	byEnd := map[string][]string{}
	for _, store := range stores {
		if !store.MaintenanceUntil.IsZero() {
			end := store.MaintenanceUntil.Local().Format(time.DateTime)
			byEnd[end] = append(byEnd[end], store.Name)
		}
	}
	for _, end := range slices.Sorted(maps.Keys(byEnd))[:min(limit, len(byEnd))] {
		say("In maintenance until %s: %s.", end, admin.Abridge(byEnd[end]))
	}
	if len(byEnd) > limit {
		say("More stores are in maintenance (--all shows them).")
	}
}
