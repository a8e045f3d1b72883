package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

func newFsck() *cobra.Command {
	var target targetFlags
	var options admin.FsckOptions
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check that all data has three sound copies, and that nothing else is stored",
		Long: `Check a running cluster, which may be in use meanwhile.

Every version that the live tree or a snapshot names must be on three stores with
the right checksums, and the stores must hold nothing that nobody names. All the
data is read. Directory entries must agree with their inodes, with the directory
tree and with the table of snapshots.
The exit code is 0 only if there is no problem.

fsck changes nothing, but a store repairs a copy that it finds damaged, so a second
run may be clean.`,
		Example: `  realmfs fsck
  realmfs fsck --metas meta1:7100 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return target.run(func(network wire.Network, metas []string) error {
				report, err := admin.Fsck(cmd.Context(), network, metas, options)
				if err != nil {
					return err
				}
				if asJSON {
					err = printJSON(cmd, report)
				} else {
					printFsck(cmd, report)
				}
				if !report.Clean {
					return fmt.Errorf("fsck found %s", count(len(report.Problems)+report.Unlisted, "problem"))
				}
				return err
			})
		},
	}
	target.register(cmd)
	cmd.Flags().DurationVar(&options.Patience, "patience", admin.DefaultPatience, "how long to wait for copies that may be on their way in or out")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func printFsck(cmd *cobra.Command, report *admin.FsckReport) {
	for _, problem := range report.Problems {
		cmd.Println(problem)
	}
	if report.Unlisted > 0 {
		cmd.Printf("... and %d more\n", report.Unlisted)
	}
	cmd.Printf("Checked %d records, %d versions and %d copies, of which %d are not committed yet.\n",
		report.Records, report.Versions, report.Copies, report.Staged)
	if report.Clean {
		cmd.Println("No problems.")
	} else {
		cmd.Printf("Copies: %d missing, %d damaged, %d leaked. Versions without any copy: %d.\n",
			report.Missing, report.Damaged, report.Leaked, report.Lost)
	}
}
