package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// The look that create takes at a new snapshot ends after glanceTime, unless it has
// not even seen glanceNames: on a busy machine a small shot is still checked.
const (
	glanceTime  = 100 * time.Millisecond
	glanceNames = 1000
	maxWarnings = 10
)

var errUnknownRange = errors.New("the frame range is unknown: give it with --range, or declare it with 'realmfs snapshot range' before taking a snapshot")

func cannotCheck(report *frames.Report) error {
	return fmt.Errorf("not all of it can be checked (%s); 'realmfs snapshot range DIR ignore' leaves a directory out",
		printable(cmp.Or(report.Obstacle(), report.Unchecked[0])))
}

// rangeFlag is --range. Its range is nil unless the flag is given.
type rangeFlag struct{ given *frames.Range }

func (f *rangeFlag) Type() string   { return "FIRST-LAST" }
func (f *rangeFlag) String() string { return "" }

func (f *rangeFlag) Set(text string) error {
	parsed, err := frames.ParseRange(text)
	f.given = &parsed
	return err
}

func newSnapshotFrames(asJSON *bool) *cobra.Command {
	var wanted rangeFlag
	cmd := &cobra.Command{
		Use:   "frames PATH NAME",
		Short: "Tell whether a snapshot is safe to review",
		Long: `List each frame sequence in a snapshot, with the frames that are missing, empty, cut
short, or were still open for writing. The snapshot may be that of a directory above PATH.

The exit code is 0 only if it is safe to review: it has frames, the range of every
sequence is known, no frame in that range has a fault, nor has any other picture, and
nothing had to be left unchecked. The range is the one that
'realmfs snapshot range' declared, or --range. Without either, the sequences of each
directory are held against each other, and the snapshot is never called safe.

A sequence is the files of one directory whose names differ only in their last
number, padded alike, apart from hidden files and versions such as comp_v003.nk.

Each EXR, PNG, JPEG, DPX, Cineon and TIFF picture is checked to be whole. No pixels are
decoded. A sequence of another format cannot be checked, nor can a symbolic link that
leads out of PATH. Keep those in a directory that 'realmfs snapshot range DIR ignore'
leaves out.

A file counts as open from when it is created or first written until it is closed, on
any machine. Word of the last close takes a moment, so one that has just been finished
may still be listed.`,
		Example: `  realmfs snapshot frames shots/010 before-review
  realmfs snapshot frames shots/010/render before-review --range 1001-1096 && start-dailies`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := surveyFrames(cmd, args[0], args[1], wanted.given)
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
			case report.Verdict == frames.NoFrames:
				return fmt.Errorf("snapshot %q has no frames under %s, so there is nothing to review", args[1], args[0])
			case report.Verdict == frames.UnknownRange:
				return fmt.Errorf("snapshot %q may lack its first or last frames, since %w", args[1], errUnknownRange)
			case report.Verdict == frames.Unchecked:
				return fmt.Errorf("snapshot %q may be unfinished, since %w", args[1], cannotCheck(report))
			}
			return fmt.Errorf("snapshot %q has frames that are missing or unfinished", args[1])
		},
	}
	cmd.Flags().Var(&wanted, "range", "the frames that each sequence must have, in place of any declared range")
	return cmd
}

func surveyFrames(cmd *cobra.Command, dir, name string, wanted *frames.Range) (*frames.Report, error) {
	subject := control.Subject{Dir: dir, Ino: identify(dir).Ino}
	snapshot, err := findSnapshot(subject, name)
	if errors.Is(err, syscall.ENOENT) && isMounted(dir) {
		return nil, errNoSnapshot
	} else if err != nil {
		return nil, err
	}
	tellChoice(cmd, dir, name, snapshot)
	progress, erase := showProgress(cmd, "Checking", 0)
	defer erase()
	shown := time.Now()
	return subject.Survey(snapshot, frames.Options{Range: wanted, GoOn: func(names uint64) error {
		if progress != nil && time.Since(shown) > 200*time.Millisecond {
			shown = time.Now()
			progress(names)
		}
		return cmd.Context().Err()
	}})
}

// frameWarnings takes a bounded look at a new snapshot. It reads no frame, so that
// taking a snapshot does not come to wait for a store.
func frameWarnings(dir string, snapshot client.Snapshot) (warnings []string) {
	const pageCost = 10 // In names. Or empty directories would cost nothing.
	began, pages := time.Now(), uint64(0)
	report, err := control.Survey(dir, snapshot, frames.Options{NamesOnly: true, GoOn: func(names uint64) error {
		pages++
		if max(names, pages*pageCost) >= glanceNames && time.Since(began) > glanceTime {
			return frames.ErrEnough
		}
		return nil
	}})
	if err != nil {
		return []string{fmt.Sprint("its frames could not be checked: ", err)}
	}
	for _, fault := range report.Faults() {
		warnings = append(warnings, printable(fault))
	}
	see := fmt.Sprintf("see 'realmfs snapshot frames %s %s'", quote(dir), quote(snapshot.Name))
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
		span, sound, remarks := frames.Range{s.First, s.Last}.String(), "complete", ""
		if !s.RangeKnown {
			span, sound = span+"?", "no gaps"
		}
		if !s.Checked {
			remarks += " (contents not checked)"
		}
		if s.Outside > 0 {
			remarks += fmt.Sprintf(" (%d more outside the range)", s.Outside)
		}
		say("%s\t%s\t%d\t%s%s", printable(s.Path), span, s.Frames, cmp.Or(s.Faults(), sound), remarks)
	}
	for _, dir := range report.NotBegun {
		say("%s has a frame range, and no frames.", printable(dir))
	}
	for _, line := range slices.Concat(report.BadStills, report.Unchecked) {
		say("%s.", printable(line))
	}
	for _, path := range report.OtherOpen {
		say("%s was being written too, but is no frame.", printable(path))
	}
	if report.Ready {
		say("Safe to review.")
	}
	return flush()
}
