package cli

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func newSnapshotHold(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "hold PATH NAME",
		Short: "Protect a snapshot from deletion",
		Long: `Protect a snapshot, such as one that was approved. Until it is released, nobody
can delete it, not even root with rmdir, and no schedule lets it expire. Each user's
hold counts by itself.`,
		Example: "  realmfs snapshot hold shots/010 approved",
		Args:    cobra.ExactArgs(2),
		RunE:    changeHold(asJSON, "hold", "Held", control.Hold),
	}
}

func newSnapshotRelease(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "release PATH NAME",
		Short: "Take the hold off a snapshot",
		Long: `Take your hold off a snapshot. The directory's owner and root take off everybody's.
With TLS, a hold that another credential has set takes an administrator's.
Once it has none, a schedule that took it may let it expire.`,
		Example: "  realmfs snapshot release shots/010 approved",
		Args:    cobra.ExactArgs(2),
		RunE:    changeHold(asJSON, "release", "Released", control.Release),
	}
}

func changeHold(asJSON *bool, verb, done string, change func(string, client.Snapshot) (client.Snapshot, error)) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		dir, name := args[0], args[1]
		snapshot, err := ownSnapshot(dir, name)
		if holder := snapshot.HeldBy; err == nil {
			snapshot, err = change(dir, snapshot)
			switch err = explainGone(err); {
			case errors.Is(err, syscall.EPERM):
				err = fmt.Errorf("it is held by %s, and only they, the directory's owner and root may, with the credential that set the hold or an administrator's", userName(holder))
			case errors.Is(err, syscall.EUSERS):
				err = errors.New("it is held by as many users as it can be, so yours was not added")
			}
		}
		if err != nil {
			return fmt.Errorf("cannot %s snapshot %q of %s: %w", verb, name, dir, explainSnapshotError(err))
		}
		report := reportSnapshot(dir, snapshot)
		if *asJSON {
			return printJSON(cmd, report)
		}
		if verb == "release" && snapshot.Held {
			cmd.Printf("Released your hold on %s, which %s still holds\n", report.Path, userName(snapshot.HeldBy))
		} else {
			cmd.Println(done, report.Path)
		}
		return nil
	}
}
