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
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
)

type storesFlags struct {
	target targetFlags
	domain string
}

func newStores() *cobra.Command {
	var flags storesFlags
	cmd := &cobra.Command{
		Use:   "stores",
		Short: "List, drain and remove stores, and announce their maintenance",
		Long: `List, drain and remove stores. 'realmfs store' adds one, and data moves to it by itself.

A store keeps its copies until the new ones are complete. A drain is refused if it
would lose data, or leave too few stores, failure domains or bytes. If you interrupt
the command, the drain goes on.`,
		Example: `  realmfs stores list --metas meta1:7100
  realmfs stores remove store7:7201 --metas meta1:7100
  realmfs stores drain --domain rack3 --metas meta1:7100
  realmfs stores remove store.2     # of the cluster that 'realmfs up' started`,
	}
	flags.target.register(cmd)
	cmd.PersistentFlags().StringVar(&flags.domain, "domain", "", "all stores of the failure domain with this `NAME`")
	cmd.AddCommand(
		newStoresList(&flags),
		newMaintenance(&flags),
		flags.change("drain", "Move all data off stores, and wait until it has three copies elsewhere", "Drained", drain),
		flags.change("undrain", "Call off a drain, and let the stores fill again", "Called off the drain of", undrain),
		flags.change("remove", "Drain stores, dead or alive, and forget them; those that are running exit", "Removed", drain, forget),
	)
	return cmd
}

// storesStep is one thing that a command does to the stores that it names.
type storesStep func(*cobra.Command, *admin.Stores) error

func drain(cmd *cobra.Command, stores *admin.Stores) error {
	return stores.Drain(cmd.Context(), func(groups int) { cmd.PrintErrf("%s to move\n", count(groups, "replica group")) })
}

func undrain(cmd *cobra.Command, stores *admin.Stores) error { return stores.Undrain(cmd.Context()) }

func forget(cmd *cobra.Command, stores *admin.Stores) error { return stores.Remove(cmd.Context()) }

// change makes a command that takes the steps, and then says what is done.
func (f *storesFlags) change(use, short, done string, steps ...storesStep) *cobra.Command {
	return &cobra.Command{Use: use + " [ID|HOST:PORT]...", Short: short, RunE: func(cmd *cobra.Command, args []string) error {
		selection, err := f.selection(args)
		if err != nil {
			return err
		}
		return f.target.run(func(network wire.Network, metas []string) error {
			stores, err := admin.SelectStores(cmd.Context(), network, metas, selection)
			if err != nil {
				return err
			}
			for _, step := range steps {
				if err := step(cmd, stores); err != nil {
					return err
				}
			}
			cmd.Printf("%s %s.\n", done, count(len(stores.IDs), "store"))
			return nil
		})
	}}
}

// selection also understands the names that a local cluster gives its stores.
func (f *storesFlags) selection(names []string) (admin.Selection, error) {
	if len(names) == 0 && f.domain == "" {
		return admin.Selection{}, errors.New("name some stores, or a --domain: 'realmfs stores list' shows them")
	}
	cluster, err := f.target.local()
	if cluster != nil {
		for _, node := range cluster.Nodes(local.Store) {
			if i := slices.Index(names, node.String()); i >= 0 {
				names[i] = cluster.Address(node)
			}
		}
	}
	return admin.Selection{Stores: names, Domain: f.domain}, err
}

func newStoresList(f *storesFlags) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "list", Short: "Show each store's state and size", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := f.target.status(cmd.Context(), 0)
			if err != nil {
				return err
			} else if report.Snapshots == nil {
				return errors.New("the timeline, which knows the stores, does not answer: 'realmfs status' says why")
			}
			stores := slices.DeleteFunc(append([]admin.StoreReport{}, report.Stores...),
				func(s admin.StoreReport) bool {
					return f.domain != "" && placement.DomainKey(s.Domain) != placement.DomainKey(f.domain)
				})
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
		if !s.MaintenanceUntil.IsZero() {
			state += ", in maintenance"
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
