package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

type pinsFlags struct {
	target targetFlags
	json   bool
}

func newPins() *cobra.Command {
	var flags pinsFlags
	cmd := &cobra.Command{
		Use:   "pins",
		Short: "List and break the hidden snapshots of 'realmfs pin'",
		Example: `  realmfs pins list
  realmfs pins break 4711`,
		Args: cobra.NoArgs,
		RunE: flags.list,
	}
	flags.target.register(cmd)
	cmd.PersistentFlags().BoolVar(&flags.json, "json", false, "print JSON")
	cmd.AddCommand(
		&cobra.Command{Use: "list", Short: "List the hidden snapshots, and how many clients hold each", Args: cobra.NoArgs, RunE: flags.list},
		&cobra.Command{
			Use:   "break PIN",
			Short: "Delete a hidden snapshot now, and fail the tasks that still need it",
			Long: `Delete a hidden snapshot now, as to free the space of the deleted files that it holds.

A task that then reads something of it which its machine has not cached gets an error,
and 'realmfs pin' fails. A pin goes by itself 30 seconds after its last task, or an hour
after its last client has been fenced.`,
			Args: cobra.ExactArgs(1),
			RunE: flags.breakPin,
		},
	)
	return cmd
}

func pinPath(pin admin.Pin) string { return harmless(cmp.Or(pin.Path, "(a removed directory)")) }

func (f *pinsFlags) list(cmd *cobra.Command, _ []string) error {
	return f.target.run(func(network wire.Network, metas []string) error {
		pins, err := admin.Pins(cmd.Context(), network, metas)
		if err != nil {
			return err
		}
		if f.json {
			return printJSON(cmd, pins)
		}
		say, flush := newTable(cmd.OutOrStdout())
		say("PIN\tTAKEN\tCREDENTIAL\tCLIENTS\tFENCED\tDIRECTORY")
		for _, pin := range pins {
			say("%d\t%s\t%s\t%d\t%d\t%s", pin.Sequence, pin.Created.Format(time.DateTime), cmp.Or(pin.Credential, "-"), pin.Clients, pin.Fenced, pinPath(pin))
		}
		return flush()
	})
}

func (f *pinsFlags) breakPin(cmd *cobra.Command, args []string) error {
	sequence, err := strconv.ParseUint(strings.TrimSpace(args[0]), 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not the number of a pin: 'realmfs pins list' shows them", args[0])
	}
	return f.target.run(func(network wire.Network, metas []string) error {
		pin, err := admin.BreakPin(cmd.Context(), network, metas, sequence)
		if err != nil {
			return err
		}
		if f.json {
			return printJSON(cmd, pin)
		}
		cmd.Printf("Broke pin %d, of %s.\n", pin.Sequence, pinPath(pin))
		return nil
	})
}
