package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func newSnapshotIgnore(asJSON *bool) *cobra.Command {
	var inherit bool
	cmd := &cobra.Command{
		Use:   "ignore PATH [PATTERN...]",
		Short: "Declare or show the names that the check of frames leaves out",
		Long: `Declare which files and directories under PATH do not count for "complete", or
show the patterns that apply to it. The new patterns replace the old ones.

A pattern is matched against the end of each path, as a shell would, and # stands for a
digit. Quote it. Subdirectories inherit the patterns, unless they have their own.
Snapshots keep them as they keep ranges, in the attribute ` + frames.IgnoreAttribute + `.`,
		Example: `  realmfs snapshot ignore shots/010 'ref_*' 'render/fog.####.exr' v001
  realmfs snapshot ignore shots/010 --inherit`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := args[0]
			if len(args) > 1 || inherit {
				if err := declarePatterns(dir, args[1:], inherit); err != nil {
					return fmt.Errorf("cannot declare what to ignore in %s: %w", dir, explainDenial(err))
				}
			}
			declared, err := control.FrameRule(dir, frames.IgnoreAttribute)
			patterns, malformed := frames.ParsePatterns(declared)
			switch {
			case err != nil || malformed != nil:
				return fmt.Errorf("cannot find what is ignored in %s: %w", dir, explainDenial(errors.Join(err, malformed)))
			case *asJSON:
				return printJSON(cmd, map[string]any{"path": dir, "patterns": append([]string{}, patterns...)})
			case len(patterns) == 0:
				cmd.Printf("%s has no patterns to ignore.\n", dir)
			default:
				cmd.Printf("%s ignores %s.\n", dir, printable(strings.Join(patterns, ", ")))
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&inherit, "inherit", false, "remove the directory's own patterns")
	return cmd
}

func declarePatterns(dir string, given []string, inherit bool) error {
	patterns, err := frames.ParsePatterns(strings.Join(given, "\n"))
	if err != nil {
		return err
	} else if inherit == (len(patterns) > 0) {
		return errors.New("give either patterns or --inherit")
	}
	return declareRule(dir, frames.IgnoreAttribute, strings.Join(patterns, "\n"))
}
