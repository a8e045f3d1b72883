package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// How commands take their arguments, and how they wait.

const (
	// noticeAfter is how long a command waits in silence.
	noticeAfter = 3 * time.Second
	// stopGrace is how long an interrupted command gets to finish by itself.
	stopGrace = time.Second
)

// polish gives a command and all below it helpful errors for wrong arguments, and
// flags that take ordinary spellings.
func polish(cmd *cobra.Command) {
	if !cmd.Runnable() { // Or a misspelt subcommand would show the help, and succeed.
		cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error { return explainArguments(cmd, args, check(cmd, args)) }
	}
	cmd.Flags().VisitAll(acceptSpellings)
	cmd.PersistentFlags().VisitAll(acceptSpellings)
	for _, below := range cmd.Commands() {
		polish(below)
	}
}

func explainArguments(cmd *cobra.Command, args []string, err error) error {
	if err == nil {
		return nil
	}
	if !cmd.HasSubCommands() || len(args) == 0 {
		return fmt.Errorf("%w\nUsage: %s", err, cmd.UseLine())
	}
	cmd.SuggestionsMinimumDistance = 2
	if similar := cmd.SuggestionsFor(args[0]); len(similar) > 0 {
		return fmt.Errorf("%w; did you mean %s?", err, strings.Join(similar, " or ")) //nolint:revive // It is a question to a person.
	}
	return fmt.Errorf("%w (see '%s --help')", err, cmd.CommandPath())
}

var snapshotPath = regexp.MustCompile(`(?s)^(.*/)?\.snap/([^/]+)/*$`)

// expandSnapshotPath turns a first argument DIR/.snap/NAME into DIR and NAME.
func expandSnapshotPath(args []string) []string {
	if len(args) == 0 {
		return args
	}
	parts := snapshotPath.FindStringSubmatch(args[0])
	if parts == nil {
		return args
	}
	dir := strings.TrimSuffix(parts[1], "/")
	if dir == "" {
		dir = parts[1] + "."
	}
	return append([]string{dir, parts[2]}, args[1:]...)
}

// acceptSnapshotPath lets commands that start with PATH NAME take DIR/.snap/NAME too.
func acceptSnapshotPath(commands ...*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		check, run := cmd.Args, cmd.RunE
		expand := func(args []string) []string {
			if len(args) >= strings.Count(cmd.Use, " ") { // All the arguments of the usage line are there already.
				return args
			}
			return expandSnapshotPath(args)
		}
		cmd.Args = func(cmd *cobra.Command, args []string) error { return check(cmd, expand(args)) }
		cmd.RunE = func(cmd *cobra.Command, args []string) error { return run(cmd, expand(args)) }
	}
	return commands
}

// noticeKey is the key under which a command's context has the timer of its notice.
type noticeKey struct{}

// attend is for commands that talk to a mount, which waits for the cluster without a
// limit. It makes them say so when they are slow, and lets a signal end them.
func attend(cmd *cobra.Command) {
	for _, below := range cmd.Commands() {
		attend(below)
	}
	run := cmd.RunE
	if run == nil {
		return
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		notice := time.AfterFunc(noticeAfter, func() {
			cmd.PrintErrln("Waiting for the cluster. 'realmfs status' shows whether it is in trouble, and Ctrl-C stops waiting.")
		})
		defer notice.Stop()
		ctx := context.WithValue(cmd.Context(), noticeKey{}, notice)
		cmd.SetContext(ctx)
		done := make(chan error, 1)
		go func() { done <- run(cmd, args) }() // A system call cannot be cancelled, and the process is about to end.
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
		}
		select {
		case err := <-done:
			return err
		case <-time.After(stopGrace):
			return errors.New("interrupted; a change that was asked for may still take effect")
		}
	}
}

// cancelNotice is for a command that is about to show by itself what it waits for.
func cancelNotice(cmd *cobra.Command) {
	if notice, ok := cmd.Context().Value(noticeKey{}).(*time.Timer); ok {
		notice.Stop()
	}
}
