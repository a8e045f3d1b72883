package cli

import (
	"bufio"
	"fmt"
	"io"
	"path"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// newSnapshotUnfinished serves deploy/restic/restic-snapshot.
func newSnapshotUnfinished() *cobra.Command {
	return &cobra.Command{
		Use: "unfinished DIR", Short: "Print the paths of the unfinished files below DIR that may be frames, each with a zero byte",
		Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			out := bufio.NewWriter(cmd.OutOrStdout())
			if err := printUnfinished(out, args[0], ""); err != nil {
				return err
			}
			return out.Flush()
		},
	}
}

func printUnfinished(out io.Writer, top, dir string) error {
	page, err := control.Entries(top + "/" + dir)
	if err != nil {
		return fmt.Errorf("cannot list %s: %w", printable(path.Join(top, dir)), err)
	}
	for _, entry := range page.Entries {
		if p := path.Join(dir, entry.Name); entry.Mode&syscall.S_IFMT == syscall.S_IFDIR {
			err = printUnfinished(out, top, p)
		} else if entry.Writing && frames.MayBeFrame(p) {
			_, err = io.WriteString(out, p+"\x00")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
