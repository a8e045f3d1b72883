package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

type clientsFlags struct {
	target targetFlags
	json   bool
}

func newClients() *cobra.Command {
	var flags clientsFlags
	cmd := &cobra.Command{
		Use:   "clients",
		Short: "List, fence and reset clients",
		Example: `  realmfs clients list
  realmfs clients fence 42`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return flags.list(cmd) },
	}
	flags.target.register(cmd)
	cmd.PersistentFlags().BoolVar(&flags.json, "json", false, "print JSON")
	cmd.AddCommand(
		&cobra.Command{Use: "list", Short: "List the clients' sessions", Args: cobra.NoArgs, RunE: cmd.RunE},
		&cobra.Command{
			Use:   "fence SESSION",
			Short: "End a client's session now, instead of after 30 s of silence",
			Long: `End a client's session now, instead of after 30 seconds of silence.

Its leases and locks end, and whatever it has not committed is lost: every file that
it has open for writing gives EIO. The client carries on in a new session once its
programs have heard of their losses. Until then it is stuck: see 'realmfs clients reset'.

The command returns once every shard refuses the session's commits. While a shard has
no leader it fails after 10 seconds, though the other shards have carried out the fence.`,
			Args: cobra.ExactArgs(1),
			RunE: flags.act(admin.Fence, "Fenced"),
		},
		newReset(&flags),
	)
	return cmd
}

func (f *clientsFlags) list(cmd *cobra.Command) error {
	return f.target.run(func(network wire.Network, metas []string) error {
		clients, missing := admin.Clients(cmd.Context(), network, metas)
		if missing != nil && !errors.Is(missing, admin.ErrIncomplete) {
			return missing
		}
		if f.json {
			return errors.Join(printJSON(cmd, clients), missing)
		}
		say, flush := newTable(cmd.OutOrStdout())
		say("SESSION\tSTATE\tSINCE\tCREDENTIAL\tCLIENT\tRELEASE\tLEVEL")
		for _, client := range clients {
			state, since := "active", client.Opened.Format(time.DateTime)
			if client.Stuck {
				state, since = "stuck", "-"
			} else if silent := time.Duration(client.SilentSeconds) * time.Second; silent > 2*wire.HeartbeatEvery {
				state = "silent for " + silent.String()
			}
			say("%d\t%s\t%s\t%s\t%s\t%s\t%d", client.Session, state, since, cmp.Or(client.Credential, "-"),
				harmless(client.Name), harmless(cmp.Or(client.Release, "-")), client.Level)
		}
		if err := flush(); err != nil {
			return err
		}
		for _, client := range clients {
			for _, holdUp := range client.HeldUpBy {
				cmd.Printf("Session %d is stuck: %s.\n", client.Session, harmless(holdUp))
			}
		}
		return missing
	})
}

type clientAction func(ctx context.Context, network wire.Network, metas []string, session uint64) (admin.Client, error)

func (f *clientsFlags) act(action clientAction, done string) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		session, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not the number of a session: 'realmfs clients list' shows them", args[0])
		}
		return f.target.run(func(network wire.Network, metas []string) error {
			client, err := action(cmd.Context(), network, metas, session)
			if err != nil {
				return err
			}
			if f.json {
				return printJSON(cmd, client)
			}
			printAction(cmd, done, client)
			return nil
		})
	}
}
