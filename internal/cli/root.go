// Package cli is the command line: a file for each command or family of them, which
// turns flags into a call to another package and prints the result. Commands return
// their errors, and their context ends on SIGINT or SIGTERM.
//
// It keeps no state: what survives a crash belongs to the packages that it calls.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/cli/fstab"
	"github.com/realmfs/realmfs/internal/local"
)

// Main runs the command line, the program's name included, and returns the exit code.
func Main(args []string) int {
	if len(args) > 1 && args[1] == "pin" { // Every task waits for this start, so it builds no other command. It handles signals itself.
		root, pin := newBareRoot(), newPin()
		polish(pin)
		root.AddCommand(pin)
		return execute(context.Background(), root, args)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for a clean stop; a later one kills. Not at once,
	// because timeout(1) and others signal a process and then its group as well.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })

	root := newRoot()
	// For the type fuse.realmfs, mount(8) runs this program under its own name, with the metas' addresses first.
	if filepath.Base(args[0]) == fstab.Helper || len(args) > 2 && isSource(args[1]) {
		root = newMountHelper()
	}
	return execute(ctx, root, args)
}

func isSource(word string) bool { return strings.Contains(word, ":") && !strings.HasPrefix(word, "-") }

func execute(ctx context.Context, root *cobra.Command, args []string) int {
	root.SetArgs(protectNegativeFrames(args[1:]))
	root.SetOut(os.Stdout)
	cmd, err := root, local.AwaitPidFile()
	if err == nil {
		cmd, err = root.ExecuteContextC(ctx)
	}
	if exit, ok := errors.AsType[exitStatus](err); ok {
		return int(exit)
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "realmfs:", err)
	if isForPipelines(cmd) {
		return reportToPipeline(cmd, args, err)
	}
	return 1
}

func newBareRoot() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "realmfs",
		Short: "A distributed file system with instant, consistent snapshots of any directory",
		Example: `  realmfs up                      # a cluster on this machine, mounted
  mkdir SHOT/.snap/before-review  # a snapshot, from any mount
  realmfs status                  # is all well?`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, cmd.CommandPath())
	})
	return root
}

func newRoot() *cobra.Command {
	root := newBareRoot()
	add := func(heading string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: heading, Title: heading})
		for _, command := range commands {
			command.GroupID = heading
			polish(command)
			root.AddCommand(command)
		}
	}
	add("A cluster on this machine:", newUp(), newDown())
	add("Snapshots:", forPipelines(newSnapshot()), forPipelines(newTake()), newPin(), forPipelines(newWho()), newConsole())
	add("Moving data in and out:", newSync(), newMirror())
	add("The processes of a cluster:", newInit(), newMeta(), newStore(), newMount(), newRemount())
	add("At a distant site:", newCache(), newWarm())
	add("Looking after a cluster:", newStatus(), newFsck(), newDu(), newQuota(), newClients(), newPins(), newTop(), newAudit(), newCredential(),
		newShards(), newMetas(), newStores(), newErasure(), newUpgrade(), newBackup(), newForceRecovery(), newAcceptRecovery())
	add("Measuring and testing:", newBench(), newFarm(), newTorture())
	root.AddCommand(newVersion())
	return root
}
