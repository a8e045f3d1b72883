package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func newSnapshotRange(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "range PATH [FRAMES | inherit | ignore]",
		Short: "Declare or show the frames that a shot must have",
		Long: `Declare the frames that every sequence in a directory must have before it is
complete, or show the range that applies to the directory.

FRAMES is a range such as 1001-1096, one with a step such as 1001-1099x2, or a list such
as 1,5,10-20. Frames may be negative.

Subdirectories inherit the range, unless they have their own. 'inherit' removes a
directory's own range. 'ignore' leaves a directory, such as one of textures, out of the
checks of those above it.

The range is the extended attribute ` + frames.RangeAttribute + `, so a snapshot keeps the ranges
of its directory and of those below it. If they declare none, the snapshot is held to
the range that its directory inherits at the time of the check.`,
		Example: `  realmfs snapshot range shots/010 1001-1096
  realmfs snapshot range shots/010/sim -10-96
  realmfs snapshot range shots/010/textures ignore`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := args[0]
			if len(args) > 1 {
				if err := declareRange(dir, args[1]); err != nil {
					return fmt.Errorf("cannot declare the frame range of %s: %w", dir, explainDenial(err))
				}
			}
			declared, err := control.FrameRule(dir, frames.RangeAttribute)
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

var negativeFrame = regexp.MustCompile(`^-\d`)

// protectNegativeFrames moves the frames of "snapshot range" behind a --, if they would pass for a flag.
func protectNegativeFrames(args []string) []string {
	i := slices.IndexFunc(args, negativeFrame.MatchString)
	if i < 0 || args[0] != "snapshot" || !slices.Contains(args[:min(i, 3)], "range") || args[i-1] == "--range" || slices.Contains(args, "--") {
		return args
	}
	return slices.Concat(args[:i], args[i+1:], []string{"--", args[i]})
}

func declareRange(dir, text string) error {
	value, err := frames.ParseDeclaration(text)
	if err != nil {
		return err
	}
	return declareRule(dir, frames.RangeAttribute, value)
}

// declareRule sets one of a directory's attributes for frames, or removes it if the value is empty.
func declareRule(dir, attribute, value string) error {
	if _, err := control.Counters(dir); err != nil { // Another file system would take the attribute too.
		return err
	}
	if len(value) > frames.MaxAttribute {
		return fmt.Errorf("that is longer than %d bytes", frames.MaxAttribute)
	} else if value != "" {
		return syscall.Setxattr(dir, attribute, []byte(value), 0)
	}
	if err := syscall.Removexattr(dir, attribute); !errors.Is(err, syscall.ENODATA) {
		return err
	}
	return nil
}
