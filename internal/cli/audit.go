package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

type auditFlags struct {
	target    targetFlags
	since     time.Duration
	scheduled bool
	json      bool
}

func newAudit() *cobra.Command {
	var flags auditFlags
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List who created, deleted, held, released and rolled back snapshots",
		Long: `List who created, deleted, held, released and rolled back snapshots, oldest first.

Clones and changes to schedules are listed too. The credential is proven; the user
and the client are what its holder reported. The cluster keeps the last 20,000
creations, as many actions of schedules, and as many of all the rest.`,
		Example: `  realmfs audit --since 24h
  realmfs audit --json | jq '.[] | select(.action == "rollback")'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return flags.run(cmd) },
	}
	flags.target.register(cmd)
	cmd.Flags().DurationVar(&flags.since, "since", 0, "only what is at most this old")
	cmd.Flags().BoolVar(&flags.scheduled, "scheduled", false, "also the snapshots that schedules took and deleted")
	cmd.Flags().BoolVar(&flags.json, "json", false, "print JSON")
	return cmd
}

func (f *auditFlags) run(cmd *cobra.Command) error {
	if f.since < 0 {
		return fmt.Errorf("--since %v lies in the future", f.since)
	}
	return f.target.run(func(network wire.Network, metas []string) error {
		deeds, err := admin.Audit(cmd.Context(), network, metas)
		if err != nil {
			return err
		}
		deeds = slices.DeleteFunc(deeds, func(deed admin.Deed) bool {
			return f.since > 0 && time.Since(deed.Time) > f.since || deed.Credential == "" && !f.scheduled
		})
		if f.json {
			return printJSON(cmd, deeds)
		}
		return printDeeds(cmd.OutOrStdout(), deeds)
	})
}

func printDeeds(out io.Writer, deeds []admin.Deed) error {
	say, flush := newTable(out)
	say("TIME\tACTION\tPATH\tSNAPSHOT\tCREDENTIAL\tUID\tCLIENT\tNOTES")
	for _, deed := range deeds {
		var uid string
		if deed.UID != nil {
			uid = fmt.Sprint(*deed.UID)
		}
		var notes []string
		for _, note := range [][2]string{{"schedule", deed.Schedule}, {"undo", deed.Undo}, {"from", deed.Source}, {"refused:", deed.Refused}} {
			if note[1] != "" {
				notes = append(notes, note[0]+" "+note[1])
			}
		}
		cells := []string{deed.Time.Format(time.DateTime), deed.Action, deed.Path, deed.Snapshot, deed.Credential, uid, deed.Client, strings.Join(notes, ", ")}
		for i, cell := range cells {
			cells[i] = harmless(cell)
		}
		say("%s", strings.Join(cells, "\t"))
	}
	return flush()
}
