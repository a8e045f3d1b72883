package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/cli/monitor"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/mount"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/handover"
	"github.com/realmfs/realmfs/internal/mount/sessionfile"
	"github.com/realmfs/realmfs/internal/process/tuning"
)

func newRemount() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "remount MOUNTPOINT",
		Short: "Have this program take over a running mount",
		Long: `Have this program take over a running mount, as after installing a new release.

Programs that use the mount go on, with their open files, working directories, mappings,
locks and pins. Their calls wait for a moment. The mount keeps its process id,
its options and its session.

If this program cannot take over, or the mount stays too busy for 20 s, the old program
serves on and the exit code is 1. It takes root, or the user who made the mount.`,
		Example: "  realmfs remount /mnt/shows",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			signal.Reset(os.Interrupt, syscall.SIGTERM) // The mount finishes by itself.
			done, err := control.Remount(args[0])
			if errors.Is(err, control.ErrOtherVersion) {
				return fmt.Errorf("%q was not remounted: its release cannot hand over, so unmount it and mount it again", args[0])
			} else if err != nil {
				return fmt.Errorf("%q was not remounted: %w", args[0], err)
			}
			if asJSON {
				return printJSON(cmd, map[string]any{"from": done.From, "to": level.Release(), "paused_seconds": done.Paused.Seconds()})
			}
			cmd.Printf("The mount ran %s, and now runs %s. Calls waited for %.2f s.\n", done.From, level.Release(), done.Paused.Seconds())
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// takeOver is 'realmfs mount' in a program to which a mount is being handed.
func (m *mounter) takeOver(cmd *cobra.Command, daemon daemonFlags, part *handover.Part) (err error) {
	defer func() {
		if reason := recover(); reason != nil { // The old program may still be able to take the mount back.
			err = fmt.Errorf("panic: %v\n%s", reason, debug.Stack())
		}
	}()
	ctx, state := cmd.Context(), &mount.State{}
	if err := part.Load(state); err != nil {
		return err
	}
	launch := state.Launch
	m.config.Dir, m.connect.Credential, m.connect.CacheDir = launch.Dir, launch.Credential, launch.CacheDir
	m.config.Takeover = &mount.Takeover{Part: part, State: state}
	if m.configure(); part.Role == handover.Rehearsing {
		return m.rehearse(ctx)
	}
	serve := func(log *slog.Logger) error {
		m.connect.Log, m.config.Log = log, log
		if launch.SessionFile != "" {
			m.recordSessionsIn(sessionfile.Inherit(launch.SessionFile, launch.SessionDescriptor))
		}
		if err := m.restoreClient(context.WithoutCancel(ctx)); err != nil { // Only a mount that has been taken over can stop cleanly.
			return err
		}
		defer tuning.SteerProcessors(ctx, tuning.MountProcessors)()
		err := m.run(ctx, nil)
		if part.IsCommitted() {
			err = errors.Join(err, m.disconnect(ctx))
		}
		return err
	}
	daemon.httpIsOptional = part.Role == handover.TakingBack
	return daemon.run(cmd, monitor.Mount(m.connected.Load), serve)
}

func (m *mounter) rehearse(ctx context.Context) error {
	m.config.Log = slog.New(slog.DiscardHandler)
	m.connect.CacheDir = "" // The mount is using it.
	if err := m.restoreClient(ctx); err != nil {
		return err
	}
	if err := mount.Rehearse(ctx, m.config); err != nil {
		return err
	}
	return handover.Ready()
}

// restoreClient outlasts an outage, as the mount's calls would. A program that has taken its mount back
// has nobody to give it to, so it outlasts refusals too, and does without a cache on disk that cannot be opened.
func (m *mounter) restoreClient(ctx context.Context) (err error) {
	for from := m.config.Takeover; ; m.connect.CacheDir = "" {
		if from.Client, err = client.Restore(ctx, m.connect, &from.State.Client); err == nil {
			m.connected.Store(from.Client.Client)
			return nil
		} else if from.Part.Role != handover.TakingBack {
			return err
		}
		m.config.Log.Warn("still trying to take the mount back", "error", err)
		if m.connect.CacheDir == "" {
			time.Sleep(retryAfter)
		}
	}
}
