package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/pin"
	"github.com/realmfs/realmfs/internal/pin/namespace"
	"github.com/realmfs/realmfs/internal/take"
)

// exitStatus is the error of a command that has said all that it has to say.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

func newPin() *cobra.Command {
	var live []string
	var task take.Task
	var ofTake string
	cmd := &cobra.Command{
		Use:   "pin DIR[@SNAPSHOT]... [--live DIR]... -- COMMAND...",
		Short: "Run a command with snapshots in the place of its software and assets",
		Long: `Run a command that sees each DIR, at its usual path, as a snapshot has it. Nothing
there changes under the command, and what this machine has read once costs no call
to a server. Without @SNAPSHOT it sees all that was confirmed before it began.

It can write in the --live directories. The innermost of nested directories counts.
The rest of the mount gives "Permission denied", and the refused paths are printed
at the end. To have the rest live, give the mount point to --live.
With --strict, a task fails if it was refused a path that exists, or if any other call
failed, since a renderer goes on without a texture that it cannot read.
End a DIR with a slash if its own name has an @.

With --take SHOT@NAME it is a task of that take (see 'realmfs take'). It is strict, sees the
take's inputs, and writes in the directories of its outputs. If the command succeeds, it
accepts the --frames of its --step, or else exits with 125. It waits 3 s for leftovers.

It waits for all of the command's processes and for their writes, and exits with the
command's status. That becomes 125 if a write was lost or pinning failed, and 126 or
127 if the command could not be run or found. If the command starts a daemon that is to
stay, such as a licence server, limit that wait with --leave-after.`,
		Example: `  realmfs pin --strict /farm/software /farm/assets --live /farm/shots/010/render -- blender -b scene.blend -f 12
  realmfs pin --strict /farm/show@job-4711 --live /farm/show/renders -- ./render.sh
  realmfs pin --take /farm/shots/010@t2 --frames 1001-1004 -- ./render.sh 1001 1004`,
		DisableFlagsInUseLine: true,
		Args: func(cmd *cobra.Command, args []string) error {
			switch dash := cmd.ArgsLenAtDash(); {
			case dash < 0 || dash == len(args):
				return errors.New("put the command to run after --")
			case task.LeaveAfter <= 0 && cmd.Flags().Changed("leave-after"):
				return errors.New("--leave-after must be more than 0")
			case cmd.Flags().Changed("take") && dash > 0:
				return errors.New("a take's task reads only the take's inputs: give the directory to 'realmfs take begin', as --input")
			case cmd.Flags().Changed("frames") && task.Frames == "":
				return errors.New("--frames is empty")
			case cmd.Flags().Changed("take"):
			case cmd.Flags().Changed("frames") || cmd.Flags().Changed("step"):
				return errors.New("--frames and --step need --take")
			case dash+len(live) == 0:
				return errors.New("name a directory to pin")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			trees, err := parseTrees(args[:cmd.ArgsLenAtDash()], live)
			if err != nil {
				return err
			}
			task.Trees, task.Command, task.FindSnapshot = trees, args[cmd.ArgsLenAtDash():], findSnapshot
			task.Tell = func(format string, args ...any) { cmd.PrintErrf("realmfs: "+format+"\n", args...) }
			if !cmd.Flags().Changed("take") {
				return runPinned(task.Task.Run, task.Tell)
			}
			at := strings.LastIndexByte(ofTake, '@')
			if at <= 0 || at == len(ofTake)-1 {
				return fmt.Errorf("--take %q must be SHOT@NAME", ofTake)
			}
			task.Shot, task.Name = ofTake[:at], ofTake[at+1:]
			return runPinned(task.Run, task.Tell)
		},
	}
	cmd.Flags().StringArrayVar(&live, "live", nil, "a `DIR` that stays live, as for the command's output")
	cmd.Flags().StringVar(&ofTake, "take", "", "run a task of the take `SHOT@NAME`")
	addFramesFlag(cmd.Flags(), &task.Frames, "with --take: the `RANGE` that the task delivers; without it, 'realmfs take accept' must follow")
	cmd.Flags().StringVar(&task.Step, "step", "", "with --take: the `STEP` that the task is of")
	// This catches a renderer that goes on without a texture. It is off by default, since it also fails tasks that merely look at
	// a path outside their directories. Turn it on in render wrappers, as a take does. See journal/takes.md.
	cmd.Flags().BoolVar(&task.Strict, "strict", false, "fail if the command is refused a path that exists")
	// This ends a task that would wait for ever for a daemon. It is off by default, since the exit status then misses later writes.
	// Turn it on for commands that start a licence server. See journal/takes.md.
	cmd.Flags().DurationVar(&task.LeaveAfter, "leave-after", 0, "wait only so long for the processes that the command leaves behind, and let them live")
	return cmd
}

func parseTrees(pinned, live []string) (trees []pin.Tree, _ error) {
	for _, word := range pinned {
		dir, name, err := splitSnapshot(word)
		if err != nil {
			return nil, err
		}
		trees = append(trees, pin.Tree{Path: dir, Snapshot: name})
	}
	for _, dir := range live {
		trees = append(trees, pin.Tree{Path: dir, Live: true})
	}
	if slices.ContainsFunc(trees, func(tree pin.Tree) bool { return tree.Path == "" }) {
		return nil, errors.New("a directory's path is empty")
	}
	return trees, nil
}

// splitSnapshot takes DIR, DIR@NAME or DIR/.snap/NAME. The last is for a name that has an @.
func splitSnapshot(word string) (dir, name string, _ error) {
	if parts := expandSnapshotPath([]string{word}); len(parts) == 2 {
		return parts[0], parts[1], nil
	}
	at := strings.LastIndexByte(word, '@')
	switch {
	case at < 0 || strings.Contains(word[at:], "/"):
		return word, "", nil
	case at == len(word)-1: // A script's variable was empty, and the present state is not what it meant.
		return "", "", fmt.Errorf("%s has no snapshot's name after its @", printable(word))
	}
	return word[:at], word[at+1:], nil
}

func runPinned(run func() (syscall.WaitStatus, error), tell func(string, ...any)) error {
	status, err := run()
	if err != nil {
		tell("%v", err)
	}
	switch {
	case status.Signaled():
		// Go would answer the other fatal signals with a dump of its own, or not at all.
		if slices.Contains([]syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL}, status.Signal()) {
			_ = unix.Tgkill(os.Getpid(), unix.Gettid(), status.Signal())
		}
		return exitStatus(128 + status.Signal())
	case status.ExitStatus() == 0 && err != nil:
		return exitStatus(namespace.StatusOf(err))
	}
	return exitStatus(status.ExitStatus())
}
