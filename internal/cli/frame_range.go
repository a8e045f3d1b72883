package cli

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// inheritRange is the argument that removes a directory's own range.
const inheritRange = "inherit"

func newSnapshotRange(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "range PATH [FIRST-LAST | inherit | ignore]",
		Short: "Declare or show the frames that a shot must have",
		Long: `Declare the frames that every sequence in a directory must have before it is safe to
review, or show the range that applies to the directory.

Subdirectories inherit the range, unless they have their own. 'inherit' removes a
directory's own range. 'ignore' leaves a directory, such as one of textures, out of the
checks of those above it.

The range is the extended attribute ` + frames.RangeAttribute + `, so a snapshot keeps the ranges
of its directory and of those below it. If they declare none, the snapshot is held to
the range that its directory inherits at the time of the check.`,
		Example: `  realmfs snapshot range shots/010 1001-1096
  realmfs snapshot range shots/010/textures ignore`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := args[0]
			if len(args) > 1 {
				if err := declareRange(dir, args[1]); err != nil {
					return fmt.Errorf("cannot declare the frame range of %s: %w", dir, explainDenial(err))
				}
			}
			declared, err := control.FrameRange(dir, 0)
			switch {
			case err != nil:
				return fmt.Errorf("cannot find the frame range of %s: %w", dir, explainDenial(err))
			case *asJSON:
				return printJSON(cmd, map[string]string{"path": dir, "range": declared})
			case declared == "":
				cmd.Printf("%s has no frame range.\n", dir)
			case declared == frames.Ignore:
				cmd.Printf("%s is left out of the checks of frames.\n", dir)
			default:
				cmd.Printf("%s must have frames %s.\n", dir, printable(declared))
			}
			return nil
		},
	}
}

func declareRange(dir, value string) error {
	if _, err := control.Counters(dir); err != nil { // Another file system would take the attribute too.
		return err
	}
	if value == inheritRange {
		if err := syscall.Removexattr(dir, frames.RangeAttribute); !errors.Is(err, syscall.ENODATA) {
			return err
		}
		return nil
	}
	if _, err := frames.ParseRange(value); err != nil && value != frames.Ignore {
		return err
	}
	return syscall.Setxattr(dir, frames.RangeAttribute, []byte(value), 0)
}
