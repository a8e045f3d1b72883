package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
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
	advice := "--ignore PATTERN or 'realmfs snapshot ignore' leaves it out"
	if report.MayTrust() {
		advice = "--trust PATTERN accepts it without a check, and " + advice
	}
	return verdict{fmt.Errorf("not all of it can be checked (%s); %s", printable(cmp.Or(report.Obstacle(), report.Unchecked[0])), advice)}
}

func writtenAgain(report *frames.Report) error {
	return verdict{fmt.Errorf("frames may be of several takes (%s); %s", abridgeLines(report.Mixtures()), mixedAdvice)}
}

// abridgeLines joins the first few lines of a report.
func abridgeLines(lines []string) string {
	if rest := len(lines) - maxWarnings; rest > 0 {
		lines = append(lines[:maxWarnings], count(rest, "more sequence"))
	}
	return printable(strings.Join(lines, " and "))
}

func newSnapshotFrames(asJSON *bool) *cobra.Command {
	var review reviewFlags
	cmd := &cobra.Command{
		Use:   "frames PATH NAME",
		Short: "Tell whether a snapshot is safe to review, or complete",
		Long: `List each frame sequence in a snapshot, with the frames that are missing, empty, cut
short, of another size or with other channels than the rest, or were still open for
writing. The snapshot may be that of a directory above PATH.

If PATH has takes in the snapshot (see 'realmfs take'), the exit code is 0 only if the
newest take of each declared file is safe, and the takes have the range. Of the flags,
only --range and --since count for takes. The rest of this text is for a shot without
takes, and for the files that no take declares: those must be complete too.

The exit code is 0 only if it is complete: it has frames, the range of every sequence
is known, no frame in that range has a fault, nor has any other picture, no pass has
been emptied, nothing had to be left unchecked, and no frame has been written again.
The range is the one that 'realmfs snapshot range' declared, or --range. Without either,
the sequences of each directory are compared with each other, and none is complete.

A frame has been written again if finished contents under its name were overwritten,
patched, replaced, removed or moved away. That may be a retry or another take, and
realmfs cannot tell which. With --since, every frame must be newer than that snapshot
or time, and may have replaced older ones. --mixed accepts frames that were written again.

Each EXR, PNG, JPEG, DPX, Cineon, TIFF and OpenVDB file is checked to be whole, and is
read to its end. No pixels are decoded. Any other picture or cache cannot be checked:
--trust accepts it once it is closed. Numbered files that may be a pass with gaps, such as
UDIM tiles, are unchecked, as is a symbolic link to something that was not checked. Leave
those out with --ignore or 'realmfs snapshot ignore'. All that is no frame, such as a log,
a movie or a still, is listed as left out.

A file counts as open from when it is created or first written until it is closed, on
any machine. Word of the last close takes a moment, so one that has just been finished
may still be listed. One whose writer died of a signal, was cut off or was refused a
write stays unfinished until it is rewritten.`,
		Example: `  realmfs snapshot frames shots/010 before-review
  realmfs snapshot frames shots/010/render before-review --range 1001-1096 && start-dailies
  realmfs snapshot frames shots/010 take2 --since take1 --ignore 'ref_*'`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			found, err := judgeNamed(cmd, args[0], args[1], &review)
			if err != nil {
				return fmt.Errorf("cannot check snapshot %q of %s: %w", args[1], args[0], explainSnapshotError(err))
			} else if err := printJudged(cmd, found, *asJSON); err != nil || found.Ready() {
				return err
			} else if found.Review != nil {
				return verdict{fmt.Errorf("snapshot %q is not safe to review", args[1])}
			}
			return verdict{whyNotComplete(found.Report, args[0], args[1])}
		},
	}
	review.addTo(cmd.Flags(), "")
	return cmd
}

func whyNotComplete(report *frames.Report, dir, name string) error {
	switch {
	case report.Verdict == frames.NoFrames:
		return fmt.Errorf("snapshot %q has no frames under %s, so there is nothing to review", name, dir)
	case report.Verdict == frames.UnknownRange:
		return fmt.Errorf("snapshot %q may lack its first or last frames, since %w", name, errUnknownRange)
	case report.Verdict == frames.Mixed:
		return fmt.Errorf("in snapshot %q, %w", name, writtenAgain(report))
	case len(report.Emptied) > 0:
		return fmt.Errorf("snapshot %q has frames that are missing or unfinished; %s", name, emptiedAdvice)
	case report.Verdict == frames.Unchecked:
		return fmt.Errorf("snapshot %q may be unfinished, since %w", name, cannotCheck(report))
	}
	return fmt.Errorf("snapshot %q has frames that are missing or unfinished", name)
}

// judgeNamed is judge for a snapshot's name, with progress.
func judgeNamed(cmd *cobra.Command, dir, name string, review *reviewFlags) (*take.Verdict, error) {
	subject := control.Subject{Dir: dir, Ino: identify(dir).Ino}
	snapshot, err := findSnapshot(subject, name)
	if errors.Is(err, syscall.ENOENT) && isMounted(dir) {
		return nil, errNoSnapshot
	} else if err != nil {
		return nil, err
	}
	options, err := review.options(dir)
	if err != nil {
		return nil, err
	}
	tellChoice(cmd, dir, name, snapshot)
	progress, erase := showProgress(cmd, "Checking", 0)
	defer erase()
	shown := time.Now()
	options.GoOn = func(names uint64) error {
		if progress != nil && time.Since(shown) > 200*time.Millisecond {
			shown = time.Now()
			progress(names)
		}
		return cmd.Context().Err()
	}
	return judge(cmd.Context(), subject, snapshot, options)
}

func printJudged(cmd *cobra.Command, found *take.Verdict, asJSON bool) error {
	switch {
	case asJSON && found.Review != nil:
		return printJSON(cmd, found.Review)
	case asJSON:
		return printJSON(cmd, found.Report)
	case found.Review != nil:
		return printReview(cmd, found.Review)
	}
	return printFrames(cmd.OutOrStdout(), found.Report)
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
		span, sound, remarks := s.Range, "complete", ""
		if !s.RangeKnown {
			span, sound = span+"?", "no gaps"
		}
		if !s.Checked {
			remarks += " (contents not checked)"
		}
		if s.Outside > 0 {
			remarks += fmt.Sprintf(" (%d more outside the range)", s.Outside)
		}
		state := strings.Trim(s.Faults()+"; "+s.Mixture(), "; ")
		say("%s\t%s\t%d\t%s%s", printable(s.Path), span, s.Frames, cmp.Or(state, sound), remarks)
	}
	for _, dir := range report.NotBegun {
		say("%s has a frame range, and no frames.", printable(dir))
	}
	for _, line := range slices.Concat(report.Emptied, report.BadStills, report.Unchecked) {
		say("%s.", printable(line))
	}
	for _, path := range report.OtherOpen {
		say("%s was being written too, but is no frame.", printable(path))
	}
	for _, line := range report.LeftOut {
		say("Left out: %s.", printable(line))
	}
	for _, note := range report.Notes {
		say("Note: %s.", printable(note))
	}
	if report.Ready {
		say("Complete.")
	}
	return flush()
}
