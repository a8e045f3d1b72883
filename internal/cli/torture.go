package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/lab/faults"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/history/load"
	"github.com/realmfs/realmfs/internal/lab/supervisor"
)

const (
	crowdsHelp    = "also save small files in bursts, from many threads at once"
	scenariosHelp = "also play short scenarios across the mounts, and raise counters that a lock file guards"
	tasksHelp     = "also run pinned tasks beside publishes, and long runs of changes as rsync makes"
	featuresHelp  = "also use ACLs, holes, unnamed files, du, snapshot purge, and a mirror that is killed"
	lightHelp     = "leave out most of the load, so that --scenarios, --tasks and --features run at full speed"
	wideHelp      = "also read files that shrink, keep descriptors open, move working directories, and make large and scattered writes"
)

func newTorture() *cobra.Command {
	var config faults.Config
	var clusters int
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "torture",
		Short: "Check the promises on real processes, under load and seeded faults",
		Long: `Start clusters of real processes, load them through FUSE mounts, and meanwhile kill,
pause and cut off their nodes and damage their disks. Every call and its answer is
recorded, and the record is judged against the promises in docs/promises.md.

It needs root, nftables and loop devices, and about three cores and 1 GB of disk for
each cluster. The exit code is 0 only if no promise was broken. The records and logs
are kept. The subcommands are its parts, for a cluster that you run yourself.`,
		Example: `  realmfs torture
  realmfs torture --clusters 3 --duration 12m --seed 1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if clusters < 1 {
				return errors.New("--clusters must be at least 1")
			}
			if config.Dir == "" {
				if config.Dir, err = os.MkdirTemp("", "realmfs-torture"); err != nil {
					return err
				}
			}
			if config.OldRelease != "" {
				if config.OldRelease, err = filepath.Abs(config.OldRelease); err != nil {
					return err
				}
			}
			config.Progress = cmd.ErrOrStderr()
			run := fmt.Sprintf("Commit %s, %s from seed %d, in %s, with %s", builtFrom(), count(clusters, "cluster"), config.Seed, config.Dir, strings.Join(config.Flags(), " "))
			cmd.PrintErrln(run)
			report, err := faults.Campaign(cmd.Context(), config, clusters)
			if report == nil {
				return err
			}
			if !asJSON {
				cmd.Println(run)
			}
			return cmp.Or(errors.Join(printVerdict(cmd, report, asJSON), err), cmd.Context().Err())
		},
	}
	registerTorture(cmd, &config)
	cmd.Flags().IntVar(&clusters, "clusters", 1, "how many to run side by side, with consecutive seeds")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(newTortureCheck(), newTortureCluster(), newTortureLoad(), newTorturePart(), newTortureAudit(), newTortureClear(), newTortureJudge())
	return cmd
}

func registerTorture(cmd *cobra.Command, config *faults.Config) {
	cmd.Flags().StringVar(&config.Dir, "dir", "", "where to keep the clusters and records (default: a new temporary directory)")
	cmd.Flags().Uint64Var(&config.Seed, "seed", 1, "of the load and the faults")
	cmd.Flags().DurationVar(&config.Duration, "duration", 2*time.Minute, "how long to inject faults; 0 plays each of --rounds once, in order")
	cmd.Flags().StringSliceVar(&config.Rounds, "rounds", nil, "only these kinds of round: "+strings.Join(faults.Rounds(), ", "))
	cmd.Flags().BoolVar(&config.Untraced, "untraced", false, "keep one mount from looking at its callers' system calls, as Yama does with a user's")
	cmd.Flags().BoolVar(&config.NoReadLeases, "no-read-leases", false, "have the mounts take no read leases")
	cmd.Flags().BoolVar(&config.TLS, "tls", false, "have the nodes use TLS")
	cmd.Flags().BoolVar(&config.Operator, "operator", false, "also use quotas, drain and restart servers, and with --tls limit and revoke credentials")
	cmd.Flags().BoolVar(&config.Crowds, "crowds", false, crowdsHelp)
	cmd.Flags().BoolVar(&config.Harsh, "harsh", false, "also use locks, make disks and links slow or faulty, fence mounts, and drain metas if there is a spare")
	cmd.Flags().BoolVar(&config.DiskCache, "disk-cache", false, "give all mounts but one a shared cache on disk, and flip bits in it")
	cmd.Flags().BoolVar(&config.Site, "site", false, "put all mounts but one 70 ms away, behind site caches that are killed, paused, cut off and spoiled")
	cmd.Flags().BoolVar(&config.Erasure, "erasure", false, "code all data after a second, and wipe two stores before the final audit")
	cmd.Flags().BoolVar(&config.Wide, "wide", false, wideHelp)
	cmd.Flags().BoolVar(&config.Scenarios, "scenarios", false, scenariosHelp)
	cmd.Flags().BoolVar(&config.Tasks, "tasks", false, tasksHelp)
	cmd.Flags().BoolVar(&config.Features, "features", false, featuresHelp)
	cmd.Flags().BoolVar(&config.Light, "light", false, lightHelp)
	cmd.Flags().IntVar(&config.StoreDisk, "store-disk", 0, "the size of each store's disk in `MIB` (default 4096)")
	cmd.Flags().StringVar(&config.OldRelease, "old-release", "", "start the cluster with this `PROGRAM`, of the level before, for a round to upgrade it")
	cmd.Flags().IntVar(&config.Metas, "metas", 3, "meta processes; four are a crew and a spare, and six two crews")
}

func printVerdict(cmd *cobra.Command, report *history.Report, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(cmd, report)
	} else {
		err = report.Print(cmd.OutOrStdout())
	}
	if len(report.Violations) > 0 {
		return fmt.Errorf("found %s", count(len(report.Violations), "violation"))
	}
	if err == nil && report.Checked[history.CheckedSnapshots] == 0 {
		return errors.New("no snapshot was checked, so this proves nothing")
	}
	return err
}

// newTortureCluster is what torture runs in each network namespace.
func newTortureCluster() *cobra.Command {
	var config faults.Config
	cmd := &cobra.Command{
		Use: "cluster", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Progress = cmd.ErrOrStderr()
			report, err := faults.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			return printJSON(cmd, report)
		},
	}
	registerTorture(cmd, &config)
	return cmd
}

// recordFlags are those of the commands that write a record.
type recordFlags struct {
	path    string
	durable bool
}

func (f *recordFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "record", "", "a new file for the record, outside the mounts")
	cmd.Flags().BoolVar(&f.durable, "sync", false, "make the record survive a power cut of this machine")
	_ = cmd.MarkFlagRequired("record") // The flag exists.
}

func (f *recordFlags) run(ctx context.Context, config load.Config, args []string, run func(context.Context, load.Config) error) error {
	recorder, err := history.Create(f.path, f.durable)
	if err != nil {
		return err
	}
	config.Mounts, config.Recorder, config.Restorer, config.Keeper = namedMounts(args), recorder, supervisor.Requests{}, supervisor.Requests{}
	return errors.Join(run(ctx, config), recorder.Close())
}

// namedMounts calls a mount without a name after its host and path.
func namedMounts(args []string) (mounts []load.Mount) {
	host, _ := os.Hostname() // Without one, the path alone has to do.
	for _, arg := range args {
		name, dir, named := strings.Cut(arg, "=")
		if !named {
			name, dir = host+":"+arg, arg
		}
		mounts = append(mounts, load.Mount{Name: name, Dir: dir})
	}
	return mounts
}

func newTortureLoad() *cobra.Command {
	var record recordFlags
	var config load.Config
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "load [NAME=]DIR...",
		Short: "Load some mounts, and record every call",
		Long: `Load one directory, seen through one mount or several, and record every call.

It must be empty when the first load starts. Loads on other machines may use it at the
same time. A mount may be killed and mounted again meanwhile, and so may the load.`,
		Example: `  realmfs torture load --record node1.jsonl --seed 1 --duration 5m /mnt/a /mnt/b`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			if duration > 0 {
				defer time.AfterFunc(duration, cancel).Stop()
			}
			return record.run(ctx, config, args, runLoad)
		},
	}
	record.register(cmd)
	cmd.Flags().Uint64Var(&config.Seed, "seed", 1, "give each load its own")
	cmd.Flags().BoolVar(&config.Quotas, "quotas", false, "also set and fill quotas, through the first mount")
	cmd.Flags().BoolVar(&config.Crowds, "crowds", false, crowdsHelp)
	cmd.Flags().BoolVar(&config.Wide, "wide", false, wideHelp)
	cmd.Flags().BoolVar(&config.Scenarios, "scenarios", false, scenariosHelp)
	cmd.Flags().BoolVar(&config.Tasks, "tasks", false, tasksHelp)
	cmd.Flags().BoolVar(&config.Features, "features", false, featuresHelp)
	cmd.Flags().BoolVar(&config.Light, "light", false, lightHelp)
	cmd.Flags().BoolVar(&config.Locks, "locks", false, "also raise counters under advisory locks")
	cmd.Flags().StringVar(&config.RenderNode, "render-node", "", "the `NAME` of a mount, not the first, that has a render node's role")
	cmd.Flags().DurationVar(&duration, "duration", time.Minute, "0 means until interrupted")
	return cmd
}

func newTortureAudit() *cobra.Command {
	var config load.Config
	var record recordFlags
	cmd := &cobra.Command{
		Use:     "audit [NAME=]DIR...",
		Short:   "Record the tree and the snapshots that the loads left, once all have stopped",
		Example: `  realmfs torture audit --record audit.jsonl /mnt/fresh`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return record.run(cmd.Context(), config, args, load.Audit)
		},
	}
	cmd.Flags().BoolVar(&config.Features, "features", false, "also compare du with a walk of the whole tree")
	cmd.Flags().IntVar(&config.Readers, "readers", 1, "how many snapshots to read at once, on all mounts together")
	record.register(cmd)
	return cmd
}

func newTortureClear() *cobra.Command {
	return &cobra.Command{
		Use:   "clear [NAME=]DIR...",
		Short: "Delete the files and snapshots that the loads left, through the first mount",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return load.Clear(namedMounts(args)[0].Dir, supervisor.Requests{})
		},
	}
}

func newTortureJudge() *cobra.Command {
	var options history.Options
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "judge RECORD...",
		Short: "Merge records, and judge them against the promises",
		Long: `Merge the records of all loads of one tree, and judge them against the promises.

Calls that are closer in time than --skew count as simultaneous. Faults can be given
as a record too (see docs/torture.md); without one, use --unknown-faults.`,
		Example: `  realmfs torture judge --skew 50ms --unknown-faults node*.jsonl audit.jsonl`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			events, err := history.ReadFiles(args...)
			if err != nil {
				return err
			}
			report, err := history.Judge(events, options)
			if err != nil {
				return err
			}
			return printVerdict(cmd, report, asJSON)
		},
	}
	cmd.Flags().DurationVar(&options.Skew, "skew", time.Millisecond, "the most by which the machines' clocks differed")
	cmd.Flags().BoolVar(&options.Roamers, "wide", false, "also hold writers that go from mount to mount to the rules of each")
	cmd.Flags().BoolVar(&options.UnknownFaults, "unknown-faults", false, "allow any delay, and any error that some fault could explain")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
