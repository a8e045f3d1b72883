package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/schedule"
)

// scheduleReport is a schedule in --json.
type scheduleReport struct {
	Name          string  `json:"name"`
	Path          string  `json:"path"` // From the file system's root. Empty if the directory is gone.
	EverySeconds  float64 `json:"every_seconds"`
	Last          uint32  `json:"keep_last"`
	Hourly        uint32  `json:"keep_hourly"`
	Daily         uint32  `json:"keep_daily"`
	SkipUnchanged bool    `json:"skip_unchanged"`
	UID           uint32  `json:"uid"`
}

func reportSchedule(s client.Schedule) scheduleReport {
	if s.Path != "" {
		s.Path = path.Join(s.Path, s.Pattern)
	}
	return scheduleReport{s.Name, s.Path, s.Every.Seconds(), s.Last, s.Hourly, s.Daily, s.SkipUnchanged, s.UID}
}

func newSchedule(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schedule",
		Short: "Have the cluster take snapshots by the clock",
		Long: `Have the cluster take snapshots by the clock, and delete old ones.

A schedule is kept and run by the meta nodes, so it needs no mount and goes on when
one of them fails.`,
		Example: "  realmfs snapshot schedule add '/mnt/shows/*/sq*' --every 10m --skip-unchanged",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newScheduleAdd(asJSON), newScheduleList(asJSON), newScheduleRemove(asJSON))
	return cmd
}

// splitPattern cuts a path before the first name that has a wildcard.
func splitPattern(p string) (dir, pattern string) {
	wildcard := strings.IndexAny(p, "*?[")
	if wildcard < 0 {
		return p, ""
	}
	cut := strings.LastIndexByte(p[:wildcard], '/') + 1
	if dir, pattern = p[:cut], strings.TrimRight(p[cut:], "/"); dir == "" {
		dir = "."
	}
	return dir, pattern
}

func newScheduleAdd(asJSON *bool) *cobra.Command {
	var s client.Schedule
	cmd := &cobra.Command{
		Use:   "add PATH --every DURATION",
		Short: "Start a schedule",
		Long: `Snapshot a directory, or each one that matches a pattern, now and then regularly.
Put a pattern in quotes: it is matched anew each time, so it also finds directories
that are made later.

Of each directory's snapshots the schedule keeps the last few, before those the first
of each hour, and before those the first of each day (UTC). It deletes the others
that it took, unless they are held. They are called NAME-DATE-TIME, in UTC.`,
		Example: `  realmfs snapshot schedule add '/mnt/shows/*/sq*' --every 10m --skip-unchanged
  realmfs snapshot schedule add assets --name nightly --every 24h --keep-last 30 --keep-hourly 0 --keep-daily 0`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 1 {
				return errors.New("give one path; a pattern must be in quotes, or the shell expands it")
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			added, err := addSchedule(args[0], s)
			if err != nil {
				return fmt.Errorf("cannot schedule snapshots of %s: %w", args[0], err)
			}
			warnOfPattern(cmd, args[0])
			if *asJSON {
				return printJSON(cmd, reportSchedule(added))
			}
			return printSchedules(cmd, []scheduleReport{reportSchedule(added)})
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.DurationVar(&s.Every, "every", 0, "take a snapshot once in each `DURATION`, such as 10m or 1d")
	flags.Uint32Var(&s.Last, "keep-last", 12, "keep the last `N`,")
	flags.Uint32Var(&s.Hourly, "keep-hourly", 24, "then one for each of `N` hours,")
	flags.Uint32Var(&s.Daily, "keep-daily", 7, "then one for each of `N` days")
	// This spares idle directories their snapshots. It is off by default, since each turn then costs a diff, and leaves no snapshot
	// of that hour. Turn it on for many directories that seldom change. journal/hidden-snapshots.md has the cost.
	flags.BoolVar(&s.SkipUnchanged, "skip-unchanged", false, "skip a directory in which nothing has changed since its last")
	flags.StringVar(&s.Name, "name", "", "what to call the schedule and its snapshots (default auto, auto2 and so on)")
	_ = cmd.MarkFlagRequired("every")
	return cmd
}

// warnOfPattern tells where the schedule will pick less than a shell would, or nothing.
func warnOfPattern(cmd *cobra.Command, p string) {
	top, pattern := splitPattern(p)
	if pattern == "" {
		return
	}
	dirs := []string{strings.TrimSuffix(top, "/")}
	for part := range strings.SplitSeq(pattern, "/") {
		var below []string
		for _, dir := range dirs {
			entries, _ := os.ReadDir(dir + "/") // What cannot be listed gives no advice.
			for _, entry := range entries {
				switch found := dir + "/" + entry.Name(); {
				case !schedule.Matches(part, entry.Name()):
				case entry.IsDir():
					below = append(below, found)
				case entry.Type() == fs.ModeSymlink:
					cmd.PrintErrf("Warning: %s is a symbolic link, which a schedule does not follow.\n", printable(found))
				}
			}
		}
		dirs = below
	}
	if len(dirs) == 0 {
		cmd.PrintErrf("Warning: no directory matches %s now, so nothing is snapshotted until one does.\n", quote(p))
	}
}

func addSchedule(p string, s client.Schedule) (client.Schedule, error) {
	dir, pattern := splitPattern(p)
	s.Pattern = pattern
	if err := s.Check(); err != nil {
		return s, err
	}
	s, err := control.AddSchedule(dir, s)
	switch {
	case errors.Is(err, syscall.EEXIST):
		err = errors.New("the cluster has a schedule of that name already")
	case errors.Is(err, syscall.ENOSPC):
		err = errors.New("the cluster, this credential or this user has as many schedules as it can; one pattern can stand for many")
	case errors.Is(err, syscall.EPERM):
		err = fmt.Errorf("only root and the owner of %s may give a pattern", dir)
	}
	return s, explainSnapshotError(err)
}

func newScheduleList(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:     "list PATH",
		Short:   "List the schedules",
		Long:    "List all schedules of the cluster that PATH is in. Their paths start at its root.",
		Example: "  realmfs snapshot schedule list /mnt",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, _ := splitPattern(args[0])
			schedules, err := control.Schedules(dir)
			if err != nil {
				return fmt.Errorf("cannot list the schedules of %s: %w", args[0], err)
			}
			reports := []scheduleReport{}
			for _, s := range schedules {
				reports = append(reports, reportSchedule(s))
			}
			if *asJSON {
				return printJSON(cmd, reports)
			}
			return printSchedules(cmd, reports)
		},
	}
}

func printSchedules(cmd *cobra.Command, reports []scheduleReport) error {
	if len(reports) == 0 {
		cmd.Println("There are no schedules.")
		return nil
	}
	say, flush := newTable(cmd.OutOrStdout())
	say("NAME\tPATH\tEVERY\tKEEPS\tBY")
	for _, s := range reports {
		every := time.Duration(s.EverySeconds * float64(time.Second)).String()
		if every = strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(every); s.SkipUnchanged {
			every += ", if changed"
		}
		if s.Path == "" {
			s.Path = "(removed)"
		}
		say("%s\t%s\t%s\tlast %d, %d hourly, %d daily\t%s", s.Name, printable(s.Path), every, s.Last, s.Hourly, s.Daily, userName(s.UID))
	}
	return flush()
}

func newScheduleRemove(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "remove PATH NAME",
		Short: "End a schedule, and keep its snapshots",
		Long: `End a schedule of the cluster that PATH is in, which root and whoever added it may
do. The snapshots that it has taken stay until somebody deletes them.`,
		Example: "  realmfs snapshot schedule remove /mnt auto",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, _ := splitPattern(args[0])
			removed, err := removeSchedule(dir, args[1])
			if err != nil {
				return fmt.Errorf("cannot remove schedule %q: %w", args[1], err)
			}
			if *asJSON {
				return printJSON(cmd, reportSchedule(removed))
			}
			cmd.Printf("Removed schedule %s. Its snapshots stay.\n", removed.Name)
			return nil
		},
	}
}

func removeSchedule(dir, name string) (client.Schedule, error) {
	schedules, err := control.Schedules(dir)
	if err != nil {
		return client.Schedule{}, fmt.Errorf("%s: %w", dir, err)
	}
	i := slices.IndexFunc(schedules, func(s client.Schedule) bool { return s.Name == name })
	if i < 0 {
		return client.Schedule{}, errors.New("there is none of that name; see 'realmfs snapshot schedule list'")
	}
	if err = control.RemoveSchedule(dir, schedules[i].ID); errors.Is(err, syscall.EPERM) {
		err = fmt.Errorf("only %s, who added it, and root may", userName(schedules[i].UID))
	}
	return schedules[i], explainDenial(err)
}
