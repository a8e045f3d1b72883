package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/take"
)

func newTake() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "take",
		Short: "Declare a render job's frames, and know when they are safe to review",
		Long: `A take is one job's attempt at some frames of a shot. It declares its frames, outputs
and inputs. Its tasks run under 'realmfs pin --take', and one that succeeds accepts its
frames. The take is safe to review if every declared file was accepted and has not
changed since. Its snapshot, SHOT/.snap/NAME, appears when the last is accepted.`,
		Example: `  realmfs take begin shots/010 t2 --frames 1001-1096 --input assets --output 'render/beauty.####.exr'
  realmfs pin --take shots/010@t2 --frames 1001-1004 -- ./render.sh 1001 1004
  realmfs take wait shots/010 t2 --timeout 8h && start-dailies shots/010/.snap/t2`,
	}
	cmd.PersistentFlags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(newTakeBegin(&asJSON), newTakeStatus(&asJSON), newTakeWait(&asJSON), newTakeAccept(&asJSON), newTakeCancel(&asJSON))
	attend(cmd)
	return cmd
}

// inShot makes the RunE of a command whose arguments are SHOT NAME. The verb has a %q for the name.
func inShot(verb string, run func(cmd *cobra.Command, shot *take.Shot, dir, name string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		shot, err := take.Open(args[0])
		if err == nil {
			defer shot.Close()
			err = run(cmd, shot, args[0], args[1])
		}
		if err == nil || isVerdict(err) {
			return err
		}
		return fmt.Errorf("cannot %s of %s: %w", fmt.Sprintf(verb, args[1]), printable(args[0]), explainDenial(err))
	}
}

func newTakeBegin(asJSON *bool) *cobra.Command {
	request := take.Request{FindSnapshot: findSnapshot}
	var inputs []string
	cmd := &cobra.Command{
		Use:   "begin SHOT NAME --frames RANGE [--output [STEP=]PATTERN]... [--input DIR[@SNAPSHOT]]... [--fixes NAME] [--job ID]",
		Short: "Declare a take, and pin its inputs",
		Long: `Declare a take, make the directories of its outputs, and pin its inputs. All its tasks see
the inputs as they are now, and nothing else of the mount but those directories.

A PATTERN is a path from SHOT, with #### for the frame's number. If a later step, such
as a denoiser, writes the output last, put STEP= before it, and give that step's tasks --step.

A take that --fixes another renders only its own frames, and counts the other's for the
rest. It has the same outputs and the same state of the inputs, unless it names others.`,
		Example: `  realmfs take begin shots/010 t2 --frames 1001-1096 --input /farm/software --input shots/010/scene \
      --output 'render/depth.####.exr' --output 'denoise=render/beauty.####.exr'
  realmfs take begin shots/010 t2b --fixes t2 --frames 1040-1042
  realmfs take begin shots/010 comp1 --frames 1001-1096 --input shots/010/render@t2b --output 'comp/comp.####.exr'`,
		DisableFlagsInUseLine: true,
		Args:                  cobra.ExactArgs(2),
		RunE: inShot("begin take %q", func(cmd *cobra.Command, shot *take.Shot, dir, name string) (err error) {
			if request.Fixes == "" && cmd.Flags().Changed("fixes") {
				return errors.New("--fixes is empty")
			} else if request.Inputs, err = parseTrees(inputs, nil); err != nil {
				return err
			}
			request.Name = name
			begun, err := shot.Begin(cmd.Context(), request, dir)
			if err != nil {
				return err
			} else if *asJSON {
				return printJSON(cmd, begun)
			}
			cmd.Printf("Began take %s with the frames %s, %s and %s. Run each task as:\n  realmfs pin --take %s --frames RANGE -- COMMAND...\n",
				name, begun.Frames, count(len(begun.Outputs), "output"), count(len(begun.Inputs), "input"), quote(dir+"@"+name))
			return nil
		}),
	}
	requireFrames(cmd, &request.Frames)
	cmd.Flags().StringArrayVar(&request.Outputs, "output", nil, "a sequence that it must deliver, as `[STEP=]PATTERN`; may be repeated")
	cmd.Flags().StringArrayVar(&inputs, "input", nil, "a directory that its tasks read, as `DIR[@SNAPSHOT]`; may be repeated")
	cmd.Flags().StringVar(&request.Fixes, "fixes", "", "the `NAME` of a take whose other frames it keeps")
	cmd.Flags().StringVar(&request.Job, "job", "", "the render manager's `ID` of the job; if that has begun the take before, the take goes on")
	return cmd
}

func requireFrames(cmd *cobra.Command, frames *string) {
	addFramesFlag(cmd.Flags(), frames, "a `RANGE` such as 1001-1096, 1001-1099x2 or 1,5,10-20")
	_ = cmd.MarkFlagRequired("frames") // It exists.
}

// takeReport is a take's status in --json.
type takeReport struct {
	*take.Status
	Snapshot string `json:"snapshot,omitempty"` // The path of the one that has its name, unless that lacks an accepted frame.
}

func newTakeStatus(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "status SHOT NAME",
		Short: "Tell whether a take is safe in the live tree, and which frames to requeue",
		Long: `Tell which of a take's files do not count, and why, and print the frames to requeue. While
the job runs, those include the frames that are still to come. The exit code is 0 only
if the take is safe in the live tree. SHOT may also be in a snapshot.`,
		Args: cobra.ExactArgs(2),
		RunE: inShot("check take %q", func(cmd *cobra.Command, shot *take.Shot, dir, name string) error {
			found, all, err := shot.Find(name)
			if err != nil {
				return err
			}
			var report takeReport
			if report.Status, err = shot.Status(cmd.Context(), found, all); err != nil {
				return err
			}
			exists, err := shot.CheckSnapshot(cmd.Context(), found)
			if stale, isStale := errors.AsType[take.Stale](err); isStale {
				cmd.PrintErrf("realmfs: %v\n", stale)
			} else if err != nil {
				return err
			} else if exists {
				report.Snapshot = path.Join(dir, ".snap", name)
			}
			return report.print(cmd, *asJSON, "")
		}),
	}
}

// print returns the verdict too.
func (r takeReport) print(cmd *cobra.Command, asJSON bool, where string) (err error) {
	if asJSON {
		err = printJSON(cmd, r)
	} else if err = printTake(cmd.OutOrStdout(), r.Status); r.Safe {
		cmd.Printf("Safe to review%s.\n", where)
	}
	if err == nil && !r.Safe {
		return verdict{fmt.Errorf("take %q is not safe%s", r.Name, where)}
	}
	return err
}

func printTake(out io.Writer, s *take.Status) error {
	say, flush := newTable(out)
	title := fmt.Sprintf("Take %s, frames %s", s.Name, s.Frames)
	if s.Shot != "" {
		title = fmt.Sprintf("Take %s of %s, frames %s", s.Name, printable(s.Shot), s.Frames)
	}
	if s.Fixes != "" {
		title += ", fixes " + s.Fixes
	}
	switch {
	case s.Void != "":
		say("%s: %s.", title, s.Void)
	case s.ByHand > 0:
		say("%s: %d of %s accepted, %d of them by hand.", title, s.Accepted, count(s.Files, "file"), s.ByHand)
	default:
		say("%s: %d of %s accepted.", title, s.Accepted, count(s.Files, "file"))
	}
	if len(s.Problems) > 0 {
		say("OUTPUT\tTAKE\tSTEP\tFRAMES\tSTATE")
	}
	for _, p := range s.Problems {
		say("%s\t%s\t%s\t%s\t%s", p.Output, p.Take, harmless(p.Step), abridgeFrames(p.Frames), p.Fault)
	}
	if s.Requeue != "" {
		say("Requeue: %s", s.Requeue)
	}
	for _, fault := range []string{s.Unchecked, s.Outdated} {
		if fault != "" {
			say("But %s.", printable(fault))
		}
	}
	return flush()
}

func abridgeFrames(frames string) string {
	const shown = 6
	if runs := strings.Split(frames, ","); len(runs) > shown {
		return strings.Join(runs[:shown], ",") + ",..."
	}
	return frames
}

func newTakeWait(asJSON *bool) *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "wait SHOT NAME",
		Short: "Wait for a take's snapshot",
		Long: `Wait until SHOT/.snap/NAME exists, and exit with 0 if the take is safe in it. If the last
task was killed before it took that snapshot, this takes it. It fails at once if the
take is cancelled, rolled back or outdated, or if a later one has replaced frames that it
lacks. It also fails if a frame has been accepted with other contents since the snapshot.`,
		Args: cobra.ExactArgs(2),
		RunE: inShot("wait for take %q", func(cmd *cobra.Command, shot *take.Shot, dir, name string) error {
			if timeout < 0 {
				return errors.New("--timeout must not be negative")
			}
			cancelNotice(cmd)
			var deadline time.Time
			if cmd.Flags().Changed("timeout") {
				deadline = time.Now().Add(timeout)
			}
			status, err := awaitTake(cmd.Context(), shot, name, deadline)
			if late, isLate := errors.AsType[take.Late](err); late.Denied != nil {
				return verdict{fmt.Errorf("take %q has no snapshot after %v, and this user %w", name, timeout, late.Denied)}
			} else if isLate {
				return verdict{fmt.Errorf("take %q has no snapshot after %v; see 'realmfs take status %s %s'", name, timeout, quote(dir), quote(name))}
			} else if over, isOver := errors.AsType[take.Over](err); isOver {
				return verdict{fmt.Errorf("take %q will have no snapshot: %w", name, over)}
			} else if stale, isStale := errors.AsType[take.Stale](err); isStale {
				return verdict{fmt.Errorf("take %q is not safe in its snapshot, since %w", name, stale)}
			} else if err != nil {
				return err
			}
			snapshot := path.Join(dir, ".snap", name)
			return takeReport{status, snapshot}.print(cmd, *asJSON, " in "+printable(snapshot))
		}),
	}
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "give up after this long")
	return cmd
}

// lastLookLimit is how long a look at a take may outlast its deadline. During an outage it would never end.
const lastLookLimit = 30 * time.Second

// awaitTake takes the zero time to wait without a limit.
func awaitTake(ctx context.Context, shot *take.Shot, name string, deadline time.Time) (*take.Status, error) {
	if deadline.IsZero() {
		return shot.Wait(ctx, name, deadline)
	}
	var status *take.Status
	done := make(chan error, 1)
	go func() { // A system call cannot be cancelled, and the process is about to end.
		var err error
		status, err = shot.Wait(ctx, name, deadline)
		done <- err
	}()
	select {
	case err := <-done:
		return status, err
	case <-time.After(time.Until(deadline.Add(lastLookLimit))):
		return nil, take.Late{}
	}
}

func newTakeAccept(asJSON *bool) *cobra.Command {
	var chosen take.Selection
	var step string
	var byHand bool
	cmd := &cobra.Command{
		Use:   "accept SHOT NAME --frames RANGE [--step STEP] [--by-hand]",
		Short: "Accept frames that no task has",
		Long: `Accept the files of some frames, if all of them are whole and were written by the take's
tasks. That is for a manager that runs many tasks in one process: give it the frames of
a task that has succeeded. 'realmfs pin --take --frames' does this by itself.

With --by-hand, anybody may have written them, as when a frame has been copied in.
The file and the audit record who has accepted it.`,
		DisableFlagsInUseLine: true,
		Args:                  cobra.ExactArgs(2),
		RunE: inShot("accept frames for take %q", func(cmd *cobra.Command, shot *take.Shot, dir, name string) error {
			cancelNotice(cmd)
			if chosen.Take = name; cmd.Flags().Changed("step") {
				chosen.Step = &step
			}
			changed, accepted, err := shot.Accept(cmd.Context(), chosen, byHand)
			if err != nil {
				return err
			}
			taken, remarks := shot.Conclude(cmd.Context(), changed)
			for _, remark := range remarks {
				cmd.PrintErrln("realmfs:", remark)
			}
			if *asJSON {
				return printJSON(cmd, map[string]any{"name": name, "accepted": accepted, "snapshots": append([]string{}, taken...)})
			}
			cmd.Printf("Accepted %s.\n", count(accepted, "more file"))
			for _, safe := range taken {
				cmd.Printf("Take %s is safe to review in %s.\n", safe, printable(path.Join(dir, ".snap", safe)))
			}
			return nil
		}),
	}
	requireFrames(cmd, &chosen.Frames)
	cmd.Flags().StringVar(&step, "step", "", "only the outputs of this `STEP`")
	cmd.Flags().BoolVar(&byHand, "by-hand", false, "whoever has written them")
	return cmd
}

func newTakeCancel(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel SHOT NAME",
		Short: "End a take for good",
		Long: `End a take for good, and release its inputs. Its tasks fail, and it no longer counts in the
shot's verdict. Its files, its name and any snapshot stay. Stop the job in its manager too.`,
		Args: cobra.ExactArgs(2),
		RunE: inShot("cancel take %q", func(cmd *cobra.Command, shot *take.Shot, _, name string) error {
			cancelled, err := shot.Cancel(name)
			if err != nil {
				return err
			} else if *asJSON {
				return printJSON(cmd, cancelled)
			}
			cmd.Printf("Cancelled take %s.\n", name)
			return nil
		}),
	}
}
