package cli

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/mount/control"
)

const (
	warmProgressEvery = 10 * time.Second
	// maxWarmFailures is how many failures are named. A cache that is down fails thousands of files alike.
	maxWarmFailures = 20
)

func newWarm() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "warm PATH...",
		Short: "Fill a site's caches with a file or a tree, ahead of a job",
		Long: `Have a site's caches fetch a file, or all files below a directory, ahead of a job.

PATH must be in a mount that has --site-cache, and may be in a snapshot. Symbolic links
below it are not followed. What the caches have already is checked, and not fetched again.
The exit code is 0 only if every file was put on their disks.`,
		Example: `  realmfs warm /mnt/shows/heron/assets
  realmfs warm /mnt/shows/heron/seq010/.snap/approved`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			signal.Reset(os.Interrupt, syscall.SIGTERM) // There is nothing to tidy up, and a call may take minutes on a slow link.
			began := time.Now()
			warmed, err := warm(cmd, paths)
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(cmd, warmed)
			} else {
				cmd.Printf("Warmed %s with %s in %.1f s.\n", count(int(warmed.Files), "file"), formatBytes(warmed.Bytes), time.Since(began).Seconds())
			}
			if warmed.Failed > 0 {
				return fmt.Errorf("%s could not be warmed", count(int(warmed.Failed), "path"))
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func warm(cmd *cobra.Command, paths []string) (control.Warmed, error) {
	named := 0
	warming := &control.Warming{OnFailure: func(path string, err error) {
		if named++; named <= maxWarmFailures {
			cmd.PrintErrf("%q: %v\n", path, err)
		}
	}}
	progress := time.NewTicker(warmProgressEvery)
	defer progress.Stop()
	for _, path := range paths {
		done := make(chan error)
		go func() { done <- warming.Run(cmd.Context(), path) }()
		for running := true; running; {
			select {
			case <-progress.C:
				now := warming.Progress()
				cmd.PrintErrf("%s with %s so far\n", count(int(now.Files), "file"), formatBytes(now.Bytes))
			case err := <-done:
				if err != nil {
					return control.Warmed{}, fmt.Errorf("%s: %w", path, err)
				}
				running = false
			}
		}
	}
	return warming.Progress(), nil
}
