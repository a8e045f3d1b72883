package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
)

type erasureFlags struct {
	target targetFlags
	asJSON bool
}

func newErasure() *cobra.Command {
	f := &erasureFlags{}
	cmd := &cobra.Command{
		Use:   "erasure",
		Short: "Keep cold data with parity, in place of three copies",
		Long: `Saves always make three copies. With erasure coding, data that has stopped changing is
put in stripes with parity in the background, and its copies then go. With stores in 14
failure domains, a byte takes 1.3 bytes of disk, and survives the loss of any three domains.
Files, snapshots, clones and rollbacks work as before.`,
	}
	f.target.register(cmd)
	cmd.PersistentFlags().BoolVar(&f.asJSON, "json", false, "print JSON")
	cmd.AddCommand(f.newEnable(), f.newDisable(), f.newStatus())
	return cmd
}

// newEnable turns coding on, which cuts a cold byte's disk space from 3 bytes to between 1.3 and 1.7. It is off by default, since it
// needs many failure domains, and coding and repair read and write much more. Turn it on once most data is cold.
// See journal/erasure-coding.md.
func (f *erasureFlags) newEnable() *cobra.Command {
	var after time.Duration
	cmd := &cobra.Command{
		Use:   "enable",
		Short: "Code all data that has been unchanged for a while",
		Long: `Code all data whose file has been unchanged for a while, and go on doing so.

The width of the code follows from the number of failure domains, and leaves one spare
for repair: 3+2 with 6 domains, up to 6+2 with 9, and then 6+3 with 10, up to 10+3 with 14.
The second number is how many domains can be lost. Enable it again to change the age, or
to take a wider code after adding domains. All coded data then moves to the new width.

If failure domains die and too few are left for the code, the data moves to a narrower one
that survives as many losses, and takes more space.`,
		Example: `  realmfs erasure enable
  realmfs erasure enable --after 7d --metas meta1:7100`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.change(cmd, func(network wire.Network, metas []string) (admin.ErasurePolicy, error) {
				return admin.EnableErasure(cmd.Context(), network, metas, after)
			})
		},
	}
	cmd.Flags().DurationVar(&after, "after", placement.DefaultCodeAfter, "code data that has been unchanged for this long, at least 1s")
	return cmd
}

func (f *erasureFlags) newDisable() *cobra.Command {
	return &cobra.Command{
		Use:     "disable",
		Short:   "Code no more data",
		Long:    `Code no more data. What is coded stays so: it is still repaired, and its space is still freed when it is deleted.`,
		Example: `  realmfs erasure disable`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.change(cmd, func(network wire.Network, metas []string) (admin.ErasurePolicy, error) {
				return admin.DisableErasure(cmd.Context(), network, metas)
			})
		},
	}
}

func (f *erasureFlags) change(cmd *cobra.Command, do func(wire.Network, []string) (admin.ErasurePolicy, error)) error {
	return f.target.run(func(network wire.Network, metas []string) error {
		policy, err := do(network, metas)
		if err != nil {
			return err
		} else if f.asJSON {
			return printJSON(cmd, policy)
		}
		cmd.Println(describeErasurePolicy(policy))
		return nil
	})
}

func (f *erasureFlags) newStatus() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show how much data is coded, and how much is still to be",
		Example: `  realmfs erasure status --json`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := f.target.status(cmd.Context(), 0)
			if err != nil {
				return err
			} else if !report.MetadataAnswered() {
				return errors.New("the timeline or a shard does not answer; 'realmfs status' says why")
			}
			e := report.Erasure
			if f.asJSON {
				return printJSON(cmd, struct {
					admin.ErasureReport
					Backlog uint64 `json:"coding_backlog"`
				}{e, report.CodingBacklog})
			}
			say, flush := newTable(cmd.OutOrStdout())
			if say("%s", describeErasurePolicy(e.ErasurePolicy)); e.DataPieces > 0 {
				say("\nCoded\t%s, in %s", formatBytes(e.CodedBytes), count(int(e.Stripes), "stripe"))
				say("Survives\tthe loss of any %s, as its pieces lie now", count(e.Survives, "failure domain"))
				say("Parity\t%s", formatBytes(e.ParityBytes))
				say("Deleted\t%s that stripes still need", formatBytes(e.DeadBytes))
				say("To code\t%s", formatBytes(report.CodingBacklog))
				say("Left as copies\t%s of cold data that is sparse or shares its blocks", formatBytes(e.SharedBytes))
			}
			return flush()
		},
	}
}

func describeErasurePolicy(p admin.ErasurePolicy) string {
	text := "Erasure coding is off."
	if p.Enabled {
		text = fmt.Sprintf("Erasure coding is on, for data that has been unchanged for %v.", time.Duration(p.AfterSeconds*float64(time.Second)))
	}
	if width := p.Width(); width.Data > 0 {
		text += fmt.Sprintf("\nThe code is %v. It takes %.2f bytes for each byte.", width, float64(width.Columns())/float64(width.Data))
		if p.NarrowedTo == "" {
			text += fmt.Sprintf(" Data that has moved to it survives the loss of any %d failure domains.", width.Parity)
		} else {
			text += fmt.Sprintf("\nToo few failure domains are left for it, so coded data is kept at %s until there are more.", p.NarrowedTo)
		}
	}
	switch {
	case p.BestWidth == "":
		text += fmt.Sprintf("\nThe cluster has %s, and should have at least %d for coding.", count(p.Domains, "failure domain"), placement.MinCodingDomains)
	case p.BestWidth != p.Width().String():
		text += fmt.Sprintf("\nWith the cluster's %d failure domains, 'realmfs erasure enable' would choose %s.", p.Domains, p.BestWidth)
	}
	return text
}
