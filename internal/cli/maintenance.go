package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
)

func newMaintenance(f *storesFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "maintenance",
		Short: "Announce that stores will be away, so that their data is not copied elsewhere",
		Long: `Announce that stores will be away, so that their data is not copied elsewhere.

Their data has two copies while they are away, so work on one failure domain at a
time. A maintenance ends by itself, so that a forgotten one cannot hide a dead disk.
To extend it, begin it again. 'realmfs status' shows which stores are in maintenance.`,
		Example: `  realmfs stores maintenance begin --domain store7 --for 30m --metas meta1:7100
  ssh store7 reboot
  realmfs status --wait 30m --metas meta1:7100
  realmfs stores maintenance end --domain store7 --metas meta1:7100`,
	}
	var length time.Duration
	begin := f.change("begin", "Let stores be silent for a while", "Began the maintenance of", func(cmd *cobra.Command, stores *admin.Stores) error {
		until, err := stores.BeginMaintenance(cmd.Context(), length)
		if err == nil {
			cmd.Printf("The maintenance ends at %s.\n", until.Format(time.RFC3339))
		}
		return err
	})
	begin.Flags().DurationVar(&length, "for", time.Hour, "end the maintenance after this long, at most 168h")
	end := f.change("end", "Let the stores' silence count again", "Ended the maintenance of", func(cmd *cobra.Command, stores *admin.Stores) error {
		return stores.EndMaintenance(cmd.Context())
	})
	cmd.AddCommand(begin, end)
	return cmd
}

func newOutAfter(f *storesFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "out-after [DURATION]",
		Short: "Show or set how long a store may be silent before its data is copied elsewhere",
		Long: `Show or set how long a store may be silent before its data is copied elsewhere.

The setting is the whole cluster's, and takes effect at once. It is ten minutes at
first, and one minute in a cluster that 'realmfs up' started. Make it longer than a
reboot takes. A dead disk's data has two copies for that long, and during the repair.`,
		Example: `  realmfs stores out-after --metas meta1:7100
  realmfs stores out-after 20m --metas meta1:7100`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if f.domain != "" {
				return fmt.Errorf("the setting is the whole cluster's: to let %s be away for longer, see 'realmfs stores maintenance'", f.domain)
			}
			change, err := parseOutAfter(args)
			if err != nil {
				return err
			}
			return f.target.run(func(network wire.Network, metas []string) error {
				delay, err := admin.OutAfter(cmd.Context(), network, metas, change)
				if err == nil {
					cmd.Println(delay)
				}
				return err
			})
		},
	}
}

// parseOutAfter returns 0 if there is no argument.
func parseOutAfter(args []string) (time.Duration, error) {
	if len(args) == 0 {
		return 0, nil
	}
	delay, err := time.ParseDuration(args[0])
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration such as 90s or 10m", args[0])
	}
	return delay, placement.CheckOutAfter(delay)
}

func printMaintenance(say func(string, ...any), stores []admin.StoreReport) {
	stores = slices.DeleteFunc(slices.Clone(stores), func(store admin.StoreReport) bool { return store.MaintenanceUntil.IsZero() })
	if len(stores) == 0 {
		return
	}
	var names []string
	for _, store := range stores {
		names = append(names, store.Name)
	}
	say("In maintenance, so not replaced if silent: %s. The first maintenance ends at %s.",
		admin.Abridge(names), admin.FirstMaintenanceEnd(stores).Format(time.RFC3339))
}
