package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// duReport is a directory in --json.
type duReport struct {
	Path string `json:"path"`
	client.Size
	OnlyInSnapshots *uint64             `json:"only_in_snapshots_bytes,omitempty"`
	Subdirs         []client.SubdirSize `json:"subdirectories,omitzero"` // The largest first.
}

func newDu() *cobra.Command {
	var asJSON, summarize, snapshots bool
	cmd := &cobra.Command{
		Use:   "du [PATH]",
		Short: "Show how much is below a directory, without walking it",
		Long: `Show how much is below a directory in a mount, and below each of its subdirectories,
the largest first. The servers keep these sums, so the size of the tree does not matter.

SIZE adds up the sizes of files as ls shows them, and is what a quota counts. STORED
leaves out their holes, and is for one copy. A file with several hard links counts once
in each line that has any of them. A clone counts in full, although it shares its data.

--snapshots adds the data that was deleted or replaced below PATH, and that only
snapshots still hold, alone or together. That takes time in proportion to its amount.`,
		Example: "  realmfs du /farm/shows\n  realmfs du shows/heron --summarize --snapshots --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := "."
			if len(args) > 0 {
				dir = args[0]
			}
			report, err := measureDir(dir, !summarize, snapshots)
			if err != nil {
				return fmt.Errorf("cannot measure %s: %w", printable(dir), explainSizeError(dir, err))
			} else if asJSON {
				return printJSON(cmd, report)
			}
			return printSizes(cmd, report)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVarP(&summarize, "summarize", "s", false, "leave out the subdirectories")
	cmd.Flags().BoolVar(&snapshots, "snapshots", false, "also show what only snapshots hold")
	attend(cmd)
	return cmd
}

func measureDir(dir string, subdirs, snapshots bool) (duReport, error) {
	sizes, err := control.Sizes(dir, subdirs)
	report := duReport{Path: dir, Size: sizes.Total}
	if subdirs {
		report.Subdirs = append([]client.SubdirSize{}, sizes.Subdirs...)
		slices.SortFunc(report.Subdirs, client.LargestFirst)
	}
	if snapshots && err == nil {
		report.OnlyInSnapshots = new(uint64)
		*report.OnlyInSnapshots, err = control.OnlyInSnapshots(dir)
	}
	return report, err
}

func printSizes(cmd *cobra.Command, report duReport) error {
	say, flush := newTable(cmd.OutOrStdout())
	line := func(s client.Size, path string) {
		say("%s\t%s\t%d\t%d\t%s", formatBytes(s.Bytes), formatBytes(s.StoredBytes), s.Files, s.Dirs, printable(path))
	}
	say("SIZE\tSTORED\tFILES\tDIRS\tDIRECTORY")
	for _, s := range report.Subdirs {
		line(s.Size, strings.TrimRight(report.Path, "/")+"/"+s.Name)
	}
	line(report.Size, report.Path)
	if report.OnlyInSnapshots != nil {
		say("-\t%s\t-\t-\t(only in snapshots)", formatBytes(*report.OnlyInSnapshots))
	}
	return flush()
}

func explainSizeError(dir string, err error) error {
	if errors.Is(err, syscall.EROFS) {
		return errors.New("sums are kept for live directories only; in .snap, use the ordinary du")
	}
	if _, missing := os.Stat(dir); errors.Is(err, syscall.ENOENT) && missing == nil {
		return errors.New("the mount's credential has only parts of it; give one of those")
	}
	return err
}
