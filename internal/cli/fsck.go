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
	var asJSON, giveUp, yes bool
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check that all data has its sound copies or pieces, and that nothing else is stored",
		Long: `Check a running cluster, which may be in use meanwhile.

Every version that the live tree, a snapshot or a backup names must be on three stores, or
have all the pieces of its stripe. Those must have the right checksums, and be in as many
failure domains as the cluster allows. The stores must hold nothing that nobody names.
All the data is read. Directory entries must agree with their inodes, with the directory
tree and with the table of snapshots.
Every meta node that has a seat must be up to date, and reads all its
files, at 8 MiB/s. The replicas of the timeline and of each shard must have the same
records, which are compared at the same pace.
The exit code is 0 only if there is no problem.

fsck changes nothing, but a server repairs a copy that it finds damaged, so a second
run may be clean.

A version of which no store has a copy is lost, unless enough of its stripe is left.
fsck names each path that uses one, in the live tree and in snapshots. Until it is back
or given up, its replica group is not whole, and the stores that may have it cannot be
removed. --give-up ends that wait, and implies --quick. Reads of those bytes still fail
with EIO, and never give zeros: delete the files, or write them anew.`,
		Example: `  realmfs fsck
  realmfs fsck --metas meta1:7100 --json
  realmfs fsck --give-up`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return target.run(func(network wire.Network, metas []string) error {
				options.Quick = options.Quick || giveUp
				report, err := admin.Fsck(cmd.Context(), network, metas, options)
				if err != nil {
					return err
				}
				if asJSON {
					err = printJSON(cmd, report)
				} else {
					printFsck(cmd, report)
				}
				if err == nil && giveUp && report.Lost > 0 {
					return giveUpLost(cmd, network, metas, report, yes)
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
	cmd.Flags().BoolVar(&options.Quick, "quick", false, "read no file data and no meta node's files, and so find only the damage that the servers know of")
	cmd.Flags().BoolVar(&giveUp, "give-up", false, "stop waiting for the versions that are lost; the exit code is 0 if that was done")
	cmd.Flags().BoolVar(&yes, "yes", false, "give up without asking")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func giveUpLost(cmd *cobra.Command, network wire.Network, metas []string, report *admin.FsckReport, yes bool) error {
	if err := report.CanGiveUp(); err != nil {
		return err
	}
	question := fmt.Sprintf("Give up %s?", count(report.Lost, "lost version"))
	if len(report.Away) > 0 {
		question += fmt.Sprintf(" What %s may still hold of them will no longer be waited for.", admin.Abridge(report.Away))
	}
	if !yes && !confirm(cmd, question) {
		return errDeclined
	}
	if err := admin.GiveUp(cmd.Context(), network, metas, report); err != nil {
		return err
	}
	cmd.PrintErrf("Gave up %s. Delete those files, or write them anew.\n", count(report.Lost, "version"))
	return nil
}

func printLostFile(cmd *cobra.Command, file admin.LostFile) {
	var ranges []string
	for _, r := range file.Ranges {
		ranges = append(ranges, fmt.Sprintf("%d-%d", r.Offset, r.Offset+r.Length-1))
	}
	state := "lost"
	if file.GivenUp {
		state = "given up"
	}
	cmd.Printf("%s: %s, bytes %s\n", state, printable(file.Path), admin.Abridge(ranges))
}

func printFsck(cmd *cobra.Command, report *admin.FsckReport) {
	for _, problem := range report.Problems {
		cmd.Println(problem)
	}
	if report.Unlisted > 0 {
		cmd.Printf("... and %d more\n", report.Unlisted)
	}
	for _, file := range report.LostFiles {
		printLostFile(cmd, file)
	}
	cmd.Printf("Checked %d records, %d versions and %d copies, of which %d are not committed yet.\n",
		report.Records, report.Versions, report.Copies, report.Staged)
	if report.AfterBackup > 0 {
		cmd.Printf("%d copies that nobody needs stay until a recovery is accepted and has a backup: see 'realmfs status'.\n", report.AfterBackup)
	}
	if report.Clean {
		cmd.Println("No problems.")
	} else {
		cmd.Printf("Copies: %d missing, %d damaged, %d leaked. Versions without any copy: %d.\n",
			report.Missing, report.Damaged, report.Leaked, report.Lost)
	}
}
