package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

func newSnapshotAbort(asJSON *bool) *cobra.Command {
	var target targetFlags
	cmd := &cobra.Command{
		Use:   "abort NUMBER",
		Short: "Give up a rollback or a clone that cannot finish",
		Long: `Give up a rollback or a clone. 'realmfs status' shows the numbers of those that are
under way. This takes an administrator's credential, and no mount.

The directory stays as it was, and can be changed again at once. The undo snapshot is
deleted, and the copies that were made are discarded in the background. Programs that
were writing there when the rollback began have had their errors all the same.

One that has begun to switch names cannot be aborted. It needs nothing more than
a leader for each shard, and then it finishes.`,
		Example: `  realmfs snapshot abort 7
  realmfs snapshot abort 7 --metas meta1:7100`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			number, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not the number of a rollback or a clone: 'realmfs status' shows them", args[0])
			}
			err = target.run(func(network wire.Network, metas []string) error {
				return admin.AbortRestore(cmd.Context(), network, metas, number)
			})
			if err != nil {
				return fmt.Errorf("cannot abort %d: %w", number, err)
			}
			if *asJSON {
				return printJSON(cmd, map[string]uint64{"aborted": number})
			}
			cmd.Printf("Aborted %d. Nothing was rolled back or cloned.\n", number)
			return nil
		},
	}
	target.register(cmd)
	return cmd
}

// printRestores is the part of status that lists rollbacks and clones.
func printRestores(say func(string, ...any), restores []admin.RestoreReport) {
	if len(restores) > 0 {
		say("\nUNDER WAY\tSINCE\tSTAGE\tPATH")
	}
	for _, job := range restores {
		stage := "building"
		if job.Switching {
			stage = "switching"
		} else if job.Kind == "aborted" {
			stage = "discarding"
		}
		say("%s %d\t%s\t%s\t%s", job.Kind, job.Number, job.Began.Format(time.DateTime), stage, printable(job.Path))
	}
}
