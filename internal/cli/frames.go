package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/frames"
)

// The look that create takes at a new snapshot ends after glanceTime, unless it has
// not even seen glanceNames: on a busy machine a small shot is still checked.
const (
	glanceTime  = 100 * time.Millisecond
	glanceNames = 1000
	maxWarnings = 10
)

func newSnapshotFrames(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "frames PATH NAME",
		Short: "Tell whether a snapshot is safe to review",
		Long: `List each frame sequence in a snapshot, with its gaps, its empty frames, and the
frames that were still open for writing at that instant. The exit code is 1 if
there are any, or no frames at all. The snapshot may be that of a directory above PATH.

A sequence is the files of one directory whose names differ only in their last
number, apart from hidden files and versions such as comp_v003.nk. Nothing tells
where it should begin and end, so check the range yourself.

A file counts as open from when it is created or first written until it is closed, on
any machine. Word of the last close takes a moment, so one that has just been finished
may still be listed. A frame whose renderer crashed counts as closed.`,
		Example: `  realmfs snapshot frames shots/010 before-review
  realmfs snapshot frames shots/010/render before-review --json && start-dailies`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := surveyFrames(cmd, args[0], args[1])
			if err != nil {
				return fmt.Errorf("cannot check snapshot %q of %s: %w", args[1], args[0], explainSnapshotError(err))
			}
			if *asJSON {
				err = printJSON(cmd, report)
			} else {
				err = printFrames(cmd.OutOrStdout(), report)
			}
			switch {
			case err != nil || report.Ready:
				return err
			case len(report.Sequences) == 0:
				return fmt.Errorf("snapshot %q has no frames under %s, so there is nothing to review", args[1], args[0])
			}
			return fmt.Errorf("snapshot %q has frames that are missing or unfinished", args[1])
		},
	}
}

func surveyFrames(cmd *cobra.Command, dir, name string) (*frames.Report, error) {
	snapshot, err := control.FindSnapshot(dir, name)
	if errors.Is(err, syscall.ENOENT) && isMounted(dir) {
		return nil, errNoSnapshot
	} else if err != nil {
		return nil, err
	}
	progress, erase := showProgress(cmd, "Checking", 0)
	defer erase()
	shown := time.Now()
	return control.Survey(dir, snapshot.Name, func(names uint64) error {
		if progress != nil && time.Since(shown) > 200*time.Millisecond {
			shown = time.Now()
			progress(names)
		}
		return cmd.Context().Err()
	})
}

// frameWarnings takes a bounded look at a new snapshot.
func frameWarnings(dir, name string) (warnings []string) {
	began := time.Now()
	report, err := control.Survey(dir, name, func(names uint64) error {
		if names >= glanceNames && time.Since(began) > glanceTime {
			return frames.ErrEnough
		}
		return nil
	})
	if err != nil {
		return []string{fmt.Sprint("its frames could not be checked: ", err)}
	}
	for _, s := range report.Sequences {
		if faults := s.Faults(); faults != "" {
			warnings = append(warnings, printable(s.Path)+": "+faults)
		}
	}
	see := fmt.Sprintf("see 'realmfs snapshot frames %s %s'", quote(dir), quote(name))
	if rest := len(warnings) - maxWarnings; rest > 0 {
		warnings = append(warnings[:maxWarnings], fmt.Sprintf("and so on in %s; %s", count(rest, "more sequence"), see))
	}
	if report.Partial {
		warnings = append(warnings, "this tree is large, and only a part of it was checked for unfinished frames; "+see)
	}
	return warnings
}

func printFrames(out io.Writer, report *frames.Report) error {
	say, flush := newTable(out)
	if len(report.Sequences) == 0 {
		say("It has no frames.")
	} else {
		say("SEQUENCE\tRANGE\tFRAMES\tSTATE")
	}
	for _, s := range report.Sequences {
		say("%s\t%s\t%d\t%s", printable(s.Path), frames.Ranges{{s.First, s.Last}}, s.Frames, cmp.Or(s.Faults(), "complete"))
	}
	for _, path := range report.OtherOpen {
		say("%s was being written too, but is no frame.", printable(path))
	}
	return flush()
}
