package cli

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

func newReset(flags *clientsFlags) *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "reset SESSION | PATH | --all",
		Short: "Let a stuck client accept changes again",
		Long: `Let a stuck client accept changes again.

A client that has lost writes refuses all changes until each program concerned has
been given an error. One that has lost locks does so until their holders have let go.
'realmfs clients list' names the files. A program that has exited cannot be told, so
its job may count as done: run that job again, and then reset the client.
What tasks lose under 'realmfs pin' needs no reset, and no reset revives such a task.

An administrator can reset one SESSION, or --all that are stuck. Root can reset a mount
of this machine by a PATH in it, with a slash, as between two tasks. That does nothing
if the mount is not stuck. Each form prints the files concerned.`,
		Example: `  realmfs clients reset 42
  realmfs clients reset --all
  realmfs clients reset /farm`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 1 || all == (len(args) == 1) {
				return errors.New("give one session, one path in a mount, or --all")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case all:
				return flags.resetAll(cmd)
			case strings.Contains(args[0], "/") || args[0] == ".":
				return flags.resetMount(cmd, args[0])
			}
			return flags.act(admin.Reset, "Reset")(cmd, args)
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "reset every client that is stuck")
	return cmd
}

func (f *clientsFlags) resetAll(cmd *cobra.Command) error {
	return f.target.run(func(network wire.Network, metas []string) error {
		clients, err := admin.ResetAll(cmd.Context(), network, metas)
		switch {
		case err != nil && len(clients) == 0:
			return err
		case f.json:
			return errors.Join(printJSON(cmd, clients), err)
		case len(clients) == 0:
			cmd.Println("No client is stuck.")
		}
		for _, client := range clients {
			printAction(cmd, "Reset", client)
		}
		return err
	})
}

func (f *clientsFlags) resetMount(cmd *cobra.Command, dir string) error {
	heldUpBy, err := control.Reset(dir)
	switch {
	case errors.Is(err, syscall.EPERM):
		return fmt.Errorf("%s: only root, or the user who made a mount, may reset it", printable(dir))
	case err != nil:
		return fmt.Errorf("%s: %w", printable(dir), err)
	case f.json:
		return printJSON(cmd, map[string]any{"stuck": len(heldUpBy) > 0, "held_up_by": heldUpBy})
	case len(heldUpBy) == 0:
		cmd.Printf("The mount of %s is not stuck.\n", printable(dir))
	default:
		cmd.Printf("Reset the mount of %s.\n", printable(dir))
		printHoldUps(cmd, heldUpBy)
	}
	return nil
}

func printAction(cmd *cobra.Command, done string, client admin.Client) {
	cmd.Printf("%s session %d (%s).\n", done, client.Session, harmless(client.Name))
	printHoldUps(cmd, client.HeldUpBy)
}

func printHoldUps(cmd *cobra.Command, lines []string) {
	for _, line := range lines {
		cmd.Printf("  It was stuck: %s.\n", harmless(line))
	}
}
