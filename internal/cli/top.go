package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	topEvery    = 2 * time.Second
	clearScreen = "\x1b[H\x1b[2J"
)

type topFlags struct {
	target     targetFlags
	by         string
	limit      int
	once, json bool
}

func newTop() *cobra.Command {
	var flags topFlags
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest clients and directories",
		Long: `Show the busiest clients and directories. On a terminal it updates every two seconds,
until Ctrl-C. With --once or --json, or into a pipe, it prints once.

The rates cover the last three to six seconds. CALLS are the lookups, listings, changes,
locks and saves for which a client needed a meta node. READ is what it fetched from the
stores, and WRITTEN is what programs wrote. What a cache answers is not counted.

A directory's figures leave out its subdirectories, and include reads of its snapshots.
Each client names only its 32 busiest directories, so those may add up to less than
the total. A credential that is limited to subtrees sees no path outside them.`,
		Example: `  realmfs top
  realmfs top --by bytes --limit 30 --once --metas meta1:7100`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			flags.by = strings.ToLower(strings.TrimSpace(flags.by))
			if flags.by != "calls" && flags.by != "bytes" {
				return fmt.Errorf("--by takes calls or bytes, not %q", flags.by)
			}
			if flags.limit < 1 || flags.limit > wire.MaxTop {
				return fmt.Errorf("--limit must be from 1 to %d", wire.MaxTop)
			}
			return flags.target.run(func(network wire.Network, metas []string) error { return flags.show(cmd, network, metas) })
		},
	}
	flags.target.register(cmd)
	cmd.Flags().StringVar(&flags.by, "by", "calls", "rank by `calls` or bytes")
	cmd.Flags().IntVar(&flags.limit, "limit", 10, "list this many clients, and as many directories")
	cmd.Flags().BoolVar(&flags.once, "once", false, "print once, and exit")
	cmd.Flags().BoolVar(&flags.json, "json", false, "print JSON, once")
	return cmd
}

func (f *topFlags) show(cmd *cobra.Command, network wire.Network, metas []string) error {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	options := admin.TopOptions{Limit: f.limit, ByBytes: f.by == "bytes"}
	report, err := admin.Top(ctx, network, metas, options)
	switch {
	case err != nil:
		return err
	case f.json:
		return printJSON(cmd, report)
	case f.once || !isTerminal(out):
		return printTop(out, report)
	}
	for ctx.Err() == nil {
		fmt.Fprint(out, clearScreen)
		if err != nil { // The cluster may be electing a leader, so the command goes on.
			fmt.Fprintln(out, "No answer, trying again:", err)
		} else if err := printTop(out, report); err != nil {
			return err
		}
		if wire.Sleep(ctx, topEvery) == nil {
			report, err = admin.Top(ctx, network, metas, options)
		}
	}
	return nil
}

func printTop(out io.Writer, report *admin.TopReport) error {
	cells := func(r admin.Rates) string {
		return fmt.Sprintf("%.1f\t%s\t%s", r.Calls, formatBytes(uint64(r.ReadBytes)), formatBytes(uint64(r.WrittenBytes)))
	}
	say, flush := newTable(out)
	total := report.Total
	say("Active clients: %d of %d. Each second: %.0f calls, %s read, %s written.", report.ActiveSessions, report.Sessions,
		total.Calls, formatBytes(uint64(total.ReadBytes)), formatBytes(uint64(total.WrittenBytes)))
	if report.ActiveSessions == 0 {
		return flush()
	}
	say("\nCALLS/S\tREAD/S\tWRITTEN/S\tSESSION\tCLIENT\tBUSIEST IN")
	for _, client := range report.Clients {
		say("%s\t%d\t%s\t%s", cells(client.Rates), client.Session, harmless(client.Name), harmless(client.BusiestDir))
	}
	say("\nCALLS/S\tREAD/S\tWRITTEN/S\tCLIENTS\tDIRECTORY")
	for _, dir := range report.Dirs {
		say("%s\t%d\t%s", cells(dir.Rates), dir.Clients, harmless(dir.Path))
	}
	return flush()
}
