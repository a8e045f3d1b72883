package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func newForceRecovery() *cobra.Command {
	var credential string
	var acceptLoss, asJSON bool
	cmd := &cobra.Command{
		Use:   "force-recovery HOST:PORT",
		Short: "Make a waiting meta node carry on without those that are gone for good",
		Long: `Make a waiting meta node carry on without those that are gone for good.

A meta node that has restarted cannot know that its disk is current, so it waits to
hear from enough others. If 'realmfs status' shows such a wait, bring the others back
if you possibly can. This is the last resort: whatever only they hold is lost, even if
it was confirmed. Without --accept-data-loss it only says what it would do.

The cluster then begins a new era. Every client loses its session and what it had not
committed, the timeline and the shards are made to agree, and the stores delete nothing
until 'realmfs accept-recovery'. Stores and mounts need no restart.`,
		Example: `  realmfs force-recovery meta1:7100
  realmfs force-recovery meta1:7100 --accept-data-loss`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := transport.Open(credential)
			if err != nil {
				return err
			}
			defer network.Close()
			recovery, err := admin.ForceRecovery(cmd.Context(), network, args[0], acceptLoss)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd, recovery)
			}
			cmd.Printf("Kept:       %s\nAbandoned:  %s\n\n%s\n", strings.Join(recovery.Kept, ", "), strings.Join(recovery.Abandoned, ", "), recovery.Warning)
			if recovery.Done {
				cmd.Println("Recovery has begun; 'realmfs status' shows how it goes.")
			} else {
				cmd.Println("Nothing was changed. Add --accept-data-loss to go ahead.")
			}
			return nil
		},
	}
	registerCredential(cmd, &credential)
	cmd.Flags().BoolVar(&acceptLoss, "accept-data-loss", false, "go ahead")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

const awaitsBackup = "The stores free no space until a new backup is complete, so that the last one stays usable. " +
	"Run 'realmfs backup create', or 'realmfs accept-recovery --expire-backups'."

func newAcceptRecovery() *cobra.Command {
	var target targetFlags
	var options admin.AcceptOptions
	var expireBackups, asJSON bool
	cmd := &cobra.Command{
		Use:   "accept-recovery",
		Short: "Let the stores delete again after a forced recovery or a restored backup",
		Long: `Let the stores delete again after a forced recovery or a restored backup.

After a loss of metadata the stores keep everything, even the data of the files that
were lost, in case a better copy of the metadata turns up. No space is freed meanwhile,
and after a forced recovery the cluster is not healthy. This command gives that data up for good. Run
'realmfs fsck' first, and look at the latest work.

It first checks, as 'realmfs fsck --quick' does, that the stores have the data of every
file, and changes nothing if they do not.

If the shards have forgotten stripes of coded data, it returns only once that data has its
copies or its parity again. Wipe and remove no store before that.

Every backup from before the recovery expires, but for one that was restored. If that would
leave none, the stores go on keeping everything until the next backup is complete.`,
		Example: `  realmfs accept-recovery --metas meta1:7100`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return target.run(func(network wire.Network, metas []string) error {
				if !expireBackups {
					var err error
					if options.KeepBackups, err = backup.AnyRestorable(cmd.Context(), network, metas); err != nil {
						return err
					}
				}
				report, err := admin.AcceptRecovery(cmd.Context(), network, metas, options)
				if errors.Is(err, admin.ErrMissingData) {
					return fmt.Errorf("%w. 'realmfs fsck' names the files. Start any store that is down, or try another backup; "+
						"to carry on without that data, give --accept-missing-data", err)
				} else if err != nil {
					return err
				}
				if asJSON {
					return printJSON(cmd, report)
				}
				next := "The stores now delete what no file and no snapshot needs."
				if report.AwaitsBackup {
					next = awaitsBackup
				}
				cmd.Printf("Accepted the recovery (%s).\n%s\n", report.Changes(), next)
				return nil
			})
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&options.MissingData, "accept-missing-data", false, "accept it though the data of some files is gone; those give EIO")
	cmd.Flags().BoolVar(&expireBackups, "expire-backups", false, "free the space now, even if that leaves the cluster without a backup")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
