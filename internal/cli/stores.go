package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
)

func newStores() *cobra.Command {
	var target targetFlags
	var selection admin.Selection
	change := func(use, short, done string, steps ...func(*admin.Stores, *cobra.Command) error) *cobra.Command {
		return &cobra.Command{Use: use + " [ID|HOST:PORT]...", Short: short, RunE: func(cmd *cobra.Command, args []string) error {
			if selection.Stores = args; len(args) == 0 && selection.Domain == "" {
				return errors.New("name some stores, or a --domain: 'realmfs stores list' shows them")
			}
			if cluster, _ := target.local(); cluster != nil { // An error comes again below.
				for _, node := range cluster.Nodes(local.Store) {
					if i := slices.Index(args, node.String()); i >= 0 {
						args[i] = cluster.Address(node)
					}
				}
			}
			return target.run(func(network wire.Network, metas []string) error {
				stores, err := admin.SelectStores(cmd.Context(), network, metas, selection)
				for _, step := range steps {
					if err == nil {
						err = step(stores, cmd)
					}
				}
				if err == nil {
					cmd.Printf("%s %s.\n", done, count(len(stores.IDs), "store"))
				}
				return err
			})
		}}
	}
	drain := func(stores *admin.Stores, cmd *cobra.Command) error {
		return stores.Drain(cmd.Context(), func(groups int) { cmd.PrintErrf("%s to move\n", count(groups, "replica group")) })
	}
	undrain := func(stores *admin.Stores, cmd *cobra.Command) error { return stores.Undrain(cmd.Context()) }
	remove := func(stores *admin.Stores, cmd *cobra.Command) error { return stores.Remove(cmd.Context()) }
	cmd := &cobra.Command{
		Use:   "stores",
		Short: "List, drain and remove stores",
		Long: `List, drain and remove stores. 'realmfs store' adds one, and data moves to it by itself.

A store keeps its copies until the new ones are complete. A drain is refused if it
would lose data, or leave too few stores, failure domains or bytes. If you interrupt
the command, the drain goes on.`,
		Example: `  realmfs stores list --metas meta1:7100
  realmfs stores remove store7:7201 --metas meta1:7100
  realmfs stores drain --domain rack3 --metas meta1:7100
  realmfs stores remove store.2     # of the cluster that 'realmfs up' started`,
	}
	target.register(cmd)
	cmd.PersistentFlags().StringVar(&selection.Domain, "domain", "", "all stores of the failure domain with this `NAME`")
	cmd.AddCommand(
		newStoresList(&target, &selection.Domain),
		change("drain", "Move all data off stores, and wait until it has three copies elsewhere", "Drained", drain),
		change("undrain", "Call off a drain, and let the stores fill again", "Called off the drain of", undrain),
		change("remove", "Drain stores, dead or alive, and forget them; those that are running exit", "Removed", drain, remove),
	)
	return cmd
}

func newStoresList(target *targetFlags, domain *string) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "list", Short: "Show each store's state and size", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := target.status(cmd.Context(), 0)
			if err != nil {
				return err
			} else if report.Snapshots == nil {
				return errors.New("the timeline, which knows the stores, does not answer: 'realmfs status' says why")
			}
			stores := slices.DeleteFunc(append([]admin.StoreReport{}, report.Stores...),
				func(s admin.StoreReport) bool { return *domain != "" && s.Domain != *domain })
			if asJSON {
				return printJSON(cmd, stores)
			}
			say, flush := newTable(cmd.OutOrStdout())
			printStores(say, stores)
			return flush()
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func printStores(say func(string, ...any), stores []admin.StoreReport) {
	say("ID\tADDRESS\tDOMAIN\tSTATE\tGROUPS\tSIZE\tSTORED\tFREE\tMISSING")
	for _, s := range stores {
		state, figures := string(s.State), "-\t-\t-"
		switch {
		case s.Drained():
			state += ", drained"
		case s.Draining:
			state += ", draining"
		case s.Full:
			state += ", full"
		}
		if s.State != admin.Silent {
			figures = fmt.Sprintf("%s\t%s\t%d", formatBytes(s.StoredBytes), formatBytes(s.FreeBytes), s.MissingCopies)
		}
		say("%d\t%s\t%s\t%s\t%d\t%s\t%s", s.ID, s.Address, s.Domain, state, s.Groups, formatBytes(s.CapacityBytes), figures)
	}
}

// domainTally sums up the stores of a failure domain.
type domainTally struct {
	states                 map[admin.State]int
	stores, full, draining int
	stored, free           uint64
}

// printDomains is for more stores than can be read. The domains that need a look come first.
func printDomains(say func(string, ...any), stores []admin.StoreReport) {
	domains := map[string]*domainTally{}
	for _, s := range stores {
		d := cmp.Or(domains[s.Domain], &domainTally{states: map[admin.State]int{}})
		domains[s.Domain] = d
		d.states[s.State]++
		d.stores, d.stored, d.free = d.stores+1, d.stored+s.StoredBytes, d.free+s.FreeBytes
		if s.Full {
			d.full++
		}
		if s.Draining {
			d.draining++
		}
	}
	names := slices.SortedFunc(maps.Keys(domains), func(a, b string) int {
		x, y := domains[a], domains[b]
		return cmp.Or(y.states[admin.Silent]-x.states[admin.Silent], y.full+y.draining-x.full-x.draining, cmp.Compare(a, b))
	})
	say("DOMAIN\tSTORES\tUP\tCATCHING UP\tSILENT\tFULL\tDRAINING\tSTORED\tFREE")
	for _, name := range names[:min(screenful, len(names))] {
		d, sizes := domains[name], "-\t-"
		if d.states[admin.Silent] < d.stores {
			sizes = formatBytes(d.stored) + "\t" + formatBytes(d.free)
		}
		say("%s\t%d\t%d\t%d\t%d\t%d\t%d\t%s", name, d.stores, d.states[admin.Up], d.states[admin.CatchingUp], d.states[admin.Silent], d.full, d.draining, sizes)
	}
	if len(names) > screenful {
		say("and %s", count(len(names)-screenful, "more domain"))
	}
	say("'realmfs stores list' shows each of the %d stores.", len(stores))
}
