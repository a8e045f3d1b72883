package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
)

const (
	// minPause is the least time between two looks at a tree that is not yet complete.
	minPause = 100 * time.Millisecond
	// takePause is the same for one that lacks only a safe take.
	takePause = time.Second
	// remindEvery is how often a waiting command may say what it waits for.
	remindEvery = 10 * time.Second
	// temporaryFor is how long a closed file of an unknown format may pass for a temporary one.
	temporaryFor = 5 * time.Second
)

// creation is one run of snapshot create.
type creation struct {
	dir          string
	name         *string // If nil, the snapshot is named for the time at which it is taken.
	flush        time.Duration
	whenComplete bool
	timeout      time.Duration
	review       reviewFlags
	options      frames.Options // What review comes to.
	unchecked    uncheckedFiles
}

// uncheckedFiles is all that kept the latest looks at a tree from calling it complete.
type uncheckedFiles struct {
	lines []string
	since time.Time
}

// lasts takes the next look, and reports whether the same files have been in the way for too long.
func (u *uncheckedFiles) lasts(report *frames.Report, now time.Time) bool {
	if report.Verdict != frames.Unchecked {
		*u = uncheckedFiles{}
		return false
	}
	if !slices.Equal(u.lines, report.Unchecked) {
		*u = uncheckedFiles{report.Unchecked, now}
	}
	return now.Sub(u.since) >= temporaryFor
}

func newSnapshotCreate(asJSON *bool) *cobra.Command {
	var c creation
	cmd := &cobra.Command{
		Use:   "create PATH [NAME]",
		Short: "Take a snapshot of a directory and all beneath it",
		Long: `Take a snapshot of a directory and all beneath it. NAME is the time, if left out.

It holds every write that close or fsync had confirmed, and waits for no client.
With --flush it also holds what reachable clients had written and not confirmed.
The wait for them begins again if the timeline changes its leader meanwhile.

It then takes a short look at the names, and warns of frames that are missing, empty or
still being written. Only 'realmfs snapshot frames' tells whether it is complete.

With --when-complete it first waits until the directory is complete, which takes
a frame range. It then checks the snapshot itself, before that gets its name. If a frame
was touched in between, it waits again. The exit code is 0 only for a complete snapshot.
A shot with takes must be safe to review instead. For one take, use 'realmfs take wait'.

It fails at once if a frame has been written again, unless you give --mixed: realmfs cannot
tell a retry from another take. To wait for a new render of existing frames, give --since.
Every frame must then be newer than that snapshot or time, and may have replaced older ones.`,
		Example: `  realmfs snapshot create shots/010 before-review
  realmfs snapshot create shots/010 --flush 2s
  realmfs snapshot create shots/010 dailies --when-complete --timeout 2h
  realmfs snapshot create shots/010 take2 --when-complete --since take1`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c.dir = args[0]
			what := "a snapshot"
			if len(args) > 1 {
				c.name, what = &args[1], fmt.Sprintf("snapshot %q", args[1])
			}
			report, err := c.run(cmd)
			if err != nil {
				return fmt.Errorf("cannot create %s of %s: %w", what, c.dir, explainSnapshotError(err))
			}
			if *asJSON {
				return printJSON(cmd, report)
			}
			cmd.Println("Created", report.Path)
			for _, warning := range report.Warnings {
				cmd.PrintErrln("Warning:", warning)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&c.flush, "flush", 0, "first let reachable writers flush for up to this `DURATION`, 1m at most")
	flags.BoolVar(&c.whenComplete, "when-complete", false, "wait until every frame is there and whole")
	flags.DurationVar(&c.timeout, "timeout", 0, "with --when-complete: fail after this `DURATION` (default: never)")
	c.review.addTo(flags, "with --when-complete: ")
	return cmd
}

func (c *creation) run(cmd *cobra.Command) (snapshotReport, error) {
	switch {
	case c.flush < 0:
		return snapshotReport{}, errors.New("--flush cannot be negative")
	case c.timeout < 0:
		return snapshotReport{}, errors.New("--timeout cannot be negative")
	case c.whenComplete:
		snapshot, err := c.takeWhenComplete(cmd)
		return reportSnapshot(c.dir, snapshot), err
	case c.timeout > 0 || c.review.anyGiven():
		return snapshotReport{}, errors.New("--timeout, --range, --since, --mixed, --ignore and --trust go with --when-complete")
	}
	snapshot, err := control.CreateSnapshot(c.dir, c.nameNow(), c.flush)
	if err != nil {
		return snapshotReport{}, err
	}
	report := reportSnapshot(c.dir, snapshot)
	report.Warnings = frameWarnings(c.dir, snapshot)
	return report, nil
}

func (c *creation) nameNow() string { return *cmp.Or(c.name, new(client.TimeName(time.Now()))) }

func (c *creation) takeWhenComplete(cmd *cobra.Command) (_ client.Snapshot, err error) {
	if c.options, err = c.review.options(c.dir); err != nil {
		return client.Snapshot{}, err
	}
	if c.review.since != nil && c.options.SinceSnapshot == 0 {
		cmd.PrintErrln("Frames must be newer than", c.options.Since.Format(frames.TimeLayout))
	}
	ctx := cmd.Context()
	if c.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("the timeout of %v has passed", c.timeout))
		defer cancel()
	}
	var lacking string
	var reminded time.Time
	for ctx.Err() == nil {
		began := time.Now()
		found, err := c.lookUntil(ctx)
		// The pause grows with the tree, so that waiting does not keep the servers busy.
		pause := max(minPause, 3*time.Since(began))
		if err == nil && found.Ready() {
			var snapshot client.Snapshot
			if snapshot, found, err = c.takeIfComplete(cmd); err == nil && found.Ready() {
				return snapshot, nil
			}
		}
		if err == nil && found.Review != nil {
			pause = max(takePause, 3*time.Since(began))
		}
		switch {
		case errors.Is(err, errChanging), ctx.Err() != nil && err != nil:
		case err != nil:
			return client.Snapshot{}, err
		case found.Report.Verdict == frames.Mixed:
			return client.Snapshot{}, writtenAgain(found.Report)
		default:
			lacking = describeLack(found)
			if time.Since(reminded) > remindEvery {
				cancelNotice(cmd)
				cmd.PrintErrln("Waiting for", lacking)
				reminded = time.Now()
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	err = fmt.Errorf("%s, and it was still waiting for %s", context.Cause(ctx).Error(), cmp.Or(lacking, "an answer from the cluster"))
	if lacking != "" && cmd.Context().Err() == nil {
		err = verdict{err}
	}
	return client.Snapshot{}, err
}

// errChanging means that something was removed from the live tree during a look at it, or that a draft has gone.
var errChanging = errors.New("the tree is changing")

// lookUntil is look, but it returns when the context ends, even if the mount does not answer.
func (c *creation) lookUntil(ctx context.Context) (*take.Verdict, error) {
	var found *take.Verdict
	done := make(chan error, 1)
	go func() { // A system call cannot be cancelled, and the process is about to end.
		var err error
		found, err = c.look(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return found, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// look judges the live tree. It fails if waiting is of no use.
func (c *creation) look(ctx context.Context) (*take.Verdict, error) {
	if err := c.checkName(); err != nil {
		return nil, err
	}
	declared, err := control.FrameRule(c.dir, frames.RangeAttribute)
	if err != nil {
		return nil, err
	}
	// No frame is read until all are there, since that costs far more than a listing.
	// Only the check of the snapshot reads them through.
	glance, closer := c.options, c.options
	glance.NamesOnly, closer.EndsOnly = true, true
	found, err := judge(ctx, control.Subject{Dir: c.dir}, client.Snapshot{}, glance)
	if err == nil && (found.Ready() || found.Report.LacksOnlyEmptied()) {
		found, err = judge(ctx, control.Subject{Dir: c.dir}, client.Snapshot{}, closer)
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil, errChanging
	} else if err != nil {
		return nil, err
	}
	switch report := found.Report; {
	case report.LacksRange(), !found.IsShot && report.Verdict == frames.NoFrames && declared == "" && c.options.Range == nil:
		return nil, verdict{errUnknownRange}
	case report.Obstacle() != "", c.unchecked.lasts(report, time.Now()):
		return nil, cannotCheck(report)
	case !c.options.Mixed && report.StaysMixed():
		return nil, writtenAgain(report)
	}
	return found, nil
}

// checkName finds out now, and not after a night of waiting, that the name cannot be used.
func (c *creation) checkName() error {
	if c.name == nil {
		return nil
	}
	if errno := realm.CheckSnapshotName([]byte(*c.name)); errno != 0 {
		return errno
	}
	if _, err := os.Lstat(c.dir + "/" + realm.SnapDir + "/" + *c.name); err == nil {
		return os.ErrExist
	}
	return nil
}

// takeIfComplete takes a snapshot, and keeps it only if it is complete. The timeout
// does not stop it, since that would leave an unchecked snapshot.
func (c *creation) takeIfComplete(cmd *cobra.Command) (client.Snapshot, *take.Verdict, error) {
	draft, err := control.OpenDraft(c.dir, c.nameNow(), c.flush)
	if err != nil {
		return client.Snapshot{}, nil, err
	}
	defer draft.Close()
	found, err := judge(context.WithoutCancel(cmd.Context()), control.Subject{Dir: c.dir}, draft.Snapshot, c.options)
	if err == nil && found.Ready() {
		err = draft.Keep()
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return draft.Snapshot, nil, errChanging
	}
	return draft.Snapshot, found, err
}

func describeLack(found *take.Verdict) string {
	report := found.Report
	faults := slices.Concat(report.Faults(), report.Unchecked)
	switch {
	case found.Review != nil:
		return fmt.Sprintf("the takes to be safe (%s)", printable(found.Review.FirstFault()))
	case len(faults) == 0:
		return "the first frame"
	case len(report.Emptied) > 0:
		return abridgeLines(faults) + " (" + emptiedAdvice + ")"
	}
	return abridgeLines(faults)
}
