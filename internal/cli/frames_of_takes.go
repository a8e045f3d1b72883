package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
)

// judge gives the verdict on a directory in a snapshot, or live if that is zero.
func judge(ctx context.Context, dir control.Subject, snapshot client.Snapshot, options frames.Options) (*take.Verdict, error) {
	subject, release, err := take.Mounted(dir.Dir, snapshot)
	if err != nil {
		return nil, err
	}
	defer release()
	if dir.Ino != 0 && subject.Ino != dir.Ino {
		return nil, control.ErrReplaced
	}
	return take.Judge(ctx, subject, take.Wish{Options: options})
}

func printReview(cmd *cobra.Command, review *take.Review) (err error) {
	for _, status := range review.Takes {
		err = errors.Join(err, printTake(cmd.OutOrStdout(), status))
	}
	for _, fault := range review.Faults {
		cmd.Printf("But %s.\n", printable(fault))
	}
	for _, other := range review.LeftOut {
		cmd.Printf("Left out: take %s, which has other outputs.\n", other)
	}
	if review.Safe {
		cmd.Println("Safe to review.")
	}
	return err
}
