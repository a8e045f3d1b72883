package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// syncReport is what sync prints with --json.
type syncReport struct {
	copier.Counts
	send.Result
	Seconds  float64       `json:"seconds"`
	Problems []syncProblem `json:"problems"`
}

type syncProblem struct {
	Path    string `json:"path"`
	NotKept string `json:"not_kept,omitempty"`
	Error   string `json:"error"`
}

// maxSyncProblems bounds the list in --json. The counts, and standard error, have them all.
const maxSyncProblems = 10000

var errInterruptedCopy = errors.New("interrupted; run the same command again to go on")

func newSync() *cobra.Command {
	var options copier.Options
	var asJSON, checksum, remove bool
	var every time.Duration
	cmd := &cobra.Command{
		Use:   "sync SOURCE DESTINATION",
		Short: "Copy a tree with many files at a time, to import, export or keep a second site",
		Long: `Copy what is in the directory SOURCE into DESTINATION, many files at a time. Either
may be on any mounted file system. Files that differ are replaced. Names that only
DESTINATION has are left, unless you give --delete. Unlike with rsync, a slash after
SOURCE makes no difference: DESTINATION itself becomes the copy. Try --dry-run first.

In realmfs, the snapshot before-sync-TIME keeps whatever is removed or replaced.
An empty SOURCE is refused, unless it is a snapshot, or DESTINATION is empty too.

It keeps owners, modes, times, hard links, holes, extended attributes and ACLs, and
verifies what it writes. It names all that it could not copy or keep, and then exits
with 1. Files whose size and time agree are skipped, so to resume, run it again.
A file that cannot keep its ACL gets a mode that lets nobody else in.

If SOURCE is a snapshot and DESTINATION is in realmfs, it ends by taking a snapshot of
the same name there. The next snapshot is then sent as the changes since that one,
with its removals, even without --delete. Meanwhile nobody else can change DESTINATION.`,
		Example: `  realmfs sync /old-server/shows /mnt/shows
  realmfs sync /mnt/shows/.snap/monday /second-site/shows`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if checksum {
				options.Suspect = func(string) bool { return true }
			}
			if remove {
				options.MayRemove = func(string) bool { return true }
			}
			if options.DryRun {
				return previewSync(cmd, args[0], args[1], options, asJSON)
			}
			report, err := runSync(cmd, args[0], args[1], options, every)
			if err != nil {
				return fmt.Errorf("cannot sync %s to %s: %w", args[0], args[1], err)
			}
			return printSync(cmd, args[1], report, asJSON)
		},
	}
	flags := cmd.Flags()
	registerWorkers(cmd, &options.Workers)
	flags.BoolVar(&remove, "delete", false, "remove what DESTINATION has and SOURCE lacks")
	flags.BoolVarP(&options.DryRun, "dry-run", "n", false, "only list what would be added, replaced, changed or removed")
	// This finds changes that kept a file's size and time. It is off by default, since it reads both trees whole. Turn it on to
	// verify a copy. See journal/sync.md.
	flags.BoolVar(&checksum, "checksum", false, "compare the contents of all files, even where size and time agree")
	flags.StringVar((*string)(&options.ReadBack), "read-back", "auto", "always, never, or auto: all but large files in realmfs, which its stores check")
	flags.DurationVar(&every, "progress", 2*time.Second, "print the progress this often, or never if 0")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func registerWorkers(cmd *cobra.Command, workers *int) {
	cmd.Flags().IntVar(workers, "workers", 384, "how many files to work on at a time")
}

func runSync(cmd *cobra.Command, source, destination string, options copier.Options, every time.Duration) (*syncReport, error) {
	report, began := &syncReport{Problems: []syncProblem{}}, time.Now()
	var mu sync.Mutex
	options.Report = func(problem copier.Problem) {
		mu.Lock()
		defer mu.Unlock()
		if problem.Lost == "" {
			cmd.PrintErrf("not copied: %s: %v\n", printable(problem.Path), problem.Err)
		} else {
			cmd.PrintErrf("not kept: %s: %s: %v\n", printable(problem.Path), printable(problem.Lost), problem.Err)
		}
		if len(report.Problems) < maxSyncProblems {
			report.Problems = append(report.Problems, syncProblem{problem.Path, problem.Lost, problem.Err.Error()})
		}
	}
	run, err := send.Open(source, destination, options)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	run.KeepAs = send.KeptBySync

	ctx, stop := context.WithCancel(cmd.Context())
	var showing sync.WaitGroup
	if every > 0 {
		showing.Go(func() { showSyncProgress(ctx, cmd.ErrOrStderr(), run, every) })
	}
	report.Result, err = run.Run(ctx)
	stop()
	showing.Wait()
	if report.SetAside != "" {
		cmd.PrintErrf("Directories that the source lacks, and that have snapshots of their own, were moved to %s.\n", report.SetAside)
	}
	for _, dir := range report.KeptIn {
		cmd.PrintErrf("The snapshot %s of %s keeps what was removed or replaced there.\n", report.Kept, printable(dir))
	}
	if errors.Is(err, context.Canceled) {
		err = errInterruptedCopy
	}
	report.Counts, report.Seconds = run.Counts(), time.Since(began).Seconds()
	return report, err
}

func showSyncProgress(ctx context.Context, out io.Writer, run *send.Send, every time.Duration) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for before := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		counts := run.Counts()
		rate := float64(counts.Bytes-before) / every.Seconds()
		fmt.Fprintf(out, "%s so far, at %s a second\n", describeCounts(counts), formatBytes(uint64(rate)))
		before = counts.Bytes
	}
}

func describeCounts(c copier.Counts) string {
	return fmt.Sprintf("%d checked, %d copied (%s), %d renamed, %d removed", c.Checked, c.Copied, formatBytes(uint64(c.Bytes)), c.Renamed, c.Removed)
}

func printSync(cmd *cobra.Command, destination string, report *syncReport, asJSON bool) error {
	if asJSON {
		if err := printJSON(cmd, report); err != nil {
			return err
		}
	} else {
		cmd.Printf("%s, in %.1f s.\n", describeCounts(report.Counts), report.Seconds)
		if report.Extra > 0 {
			cmd.Printf("Left %s that the source lacks. --delete would remove such names.\n", count(int(report.Extra), "name"))
		}
		if report.Since != "" {
			cmd.Printf("Only the changes since snapshot %s were sent.\n", printable(report.Since))
		}
		if report.Snapshot != "" {
			cmd.Printf("%s has the snapshot %s.\n", destination, printable(report.Snapshot))
		}
	}
	var incomplete error
	if report.Failed+report.NotKept > 0 {
		incomplete = fmt.Errorf("%s could not be copied, and %s could not be kept", count(int(report.Failed), "name"), count(int(report.NotKept), "attribute"))
	}
	if report.NotTaken != "" {
		return fmt.Errorf("snapshot %q was not taken: %w", report.NotTaken,
			cmp.Or(incomplete, errors.New("the destination has names that the source lacks; move them away, or give --delete")))
	}
	return incomplete
}
