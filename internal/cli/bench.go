package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/bench/report"
	"github.com/realmfs/realmfs/internal/lab/flood"
	"github.com/realmfs/realmfs/internal/local"
)

// benchTarget holds the flags that say what to measure.
type benchTarget struct {
	dir, label string
	metas      []string
	credential string
	clients    int
	crowd      bench.Crowd
}

func newBench() *cobra.Command {
	var target benchTarget
	var asJSON bool
	config, _ := bench.Defaults("main")
	load := benchLoadFlags(&config)
	cmd := &cobra.Command{
		Use:   "bench [MOUNT...]",
		Short: "Measure a render farm's load, and check every answer",
		Long: `Bench saves frames, reads assets, and makes, reviews and deletes snapshots. Each
operation is timed from when it was due, and what is saved is read back by another
client. It exits with 1 if an answer was wrong or an operation failed.

It runs on mounts of any file system, each a separate client; on the mounts of a
local cluster (--dir), whose processes it then accounts for; or on the client
library, with no FUSE (--metas). For TLS, start the cluster with 'realmfs up --tls'.

Scenarios, which change the defaults shown below (--json shows what was used):
` + bench.Catalogue(),
		Example: `  realmfs bench --dir /tmp/farm                 # the main job
  realmfs bench --fsync /mnt/a /mnt/b           # any file system with .snap
  realmfs bench --scenario tar /mnt/a /mnt/b    # any file system at all
  realmfs bench --metas meta1:7000 --saturate   # the client library
  realmfs bench --dir /tmp/farm --scenario clone-storm --count 20000`,
		RunE: func(cmd *cobra.Command, mounts []string) error {
			if err := applyScenario(load, config.Scenario); err != nil {
				return err
			}
			measured, disconnect, err := target.open(cmd.Context(), mounts)
			if err != nil {
				return err
			}
			result, err := bench.Run(cmd.Context(), measured, config)
			return errors.Join(err, disconnect(), printBench(cmd, result, asJSON))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&target.dir, "dir", "", "the `DIR` of a cluster on this machine (by default that of 'realmfs up')")
	flags.StringSliceVar(&target.metas, "metas", nil, "meta addresses, to use the client library and no mount")
	registerCredential(cmd, &target.credential)
	flags.IntVar(&target.clients, "clients", 4, "how many clients to start, with --metas")
	flags.StringArrayVar(&target.crowd.Machines, "machine", nil, "run a share of the crowd as the last arguments of this shell `COMMAND`, such as 'ssh node1'; may be repeated")
	flags.StringVar(&target.crowd.Credential, "crowd-credential", "", "with --metas: the `FILE` of the crowd's credential, if not --credential")
	flags.StringVar(&target.label, "label", "", "what to call the file system in the output")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	flags.AddFlagSet(load)
	cmd.AddCommand(
		newBenchFlood(),
		newBenchTask(),
		newBenchNodes(),
		newBenchReport("runs", "List the time of every run", report.Runs),
		newBenchReport("costs", "Compare the kernel's requests, the calls to servers and the servers' CPU", report.Costs),
		newBenchReport("summary", "Compare median times, also over the better of the labels moosefs and cephfs", report.Summary),
		newBenchReport("table", "Compare results in Markdown: a column for each label, with medians and ranges", report.Table),
		newBenchReport("plot-time", "Draw p99 save over time as SVG, with the snapshots marked (needs --series)", report.PlotTime),
		newBenchReport("plot-snapshots", "Draw cost against live snapshots as SVG (needs many-snapshots)", report.PlotSnapshots),
	)
	return cmd
}

// newBenchFlood is the hostile process of the scenario "hostile".
func newBenchFlood() *cobra.Command {
	var config flood.Config
	cmd := &cobra.Command{
		Use: "flood WAY", Short: "Overload a test cluster until the standard input ends", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			go func() { _, _ = io.Copy(io.Discard, cmd.InOrStdin()); cancel() }()
			config.Way = args[0]
			return flood.Run(ctx, config, func() { fmt.Fprintln(cmd.OutOrStdout(), "flooding") })
		},
	}
	registerCredential(cmd, &config.Credential)
	cmd.Flags().StringSliceVar(&config.Metas, "metas", nil, "meta addresses")
	cmd.Flags().Uint64Var(&config.Snapshotted, "snapshot", 0, "the `INODE` of the directory to take snapshots of")
	cmd.Flags().Uint64Var(&config.Filled, "fill", 0, "the `INODE` of the directory to make names in")
	return cmd
}

// newBenchTask is the process that --wrapper runs.
func newBenchTask() *cobra.Command {
	return &cobra.Command{
		Use: "task JSON", Short: "Do one render task, and print how it went", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error { return bench.RunWrapped(args[0], cmd.OutOrStdout()) },
	}
}

// newBenchNodes is the process that --machine runs.
func newBenchNodes() *cobra.Command {
	return &cobra.Command{
		Use: "nodes", Short: "Run some of a crowd's nodes, as the standard input says", Args: cobra.NoArgs, Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.RunNodes(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

func newBenchReport(name, summary string, write func(io.Writer, []*bench.Result) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " RESULT.json...", Short: summary, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			results, err := report.Load(files)
			if err != nil {
				return err
			}
			return write(cmd.OutOrStdout(), results)
		},
	}
}

// benchLoadFlags are frozen: recorded figures name them.
func benchLoadFlags(c *bench.Config) *pflag.FlagSet {
	f := pflag.NewFlagSet("load", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringVar(&c.Scenario, "scenario", c.Scenario, "what to play")
	f.DurationVar(&c.Duration, "duration", c.Duration, "length of each phase")
	f.DurationVar(&c.Warmup, "warmup", c.Warmup, "load that is played first, and not reported")
	f.Var((*byteCount)(&c.Limit), "limit", "end a phase once it has saved this much, to spare the disk")
	f.Float64Var(&c.Rate, "rate", c.Rate, "saves a second, at random times")
	f.Float64Var(&c.Burst, "burst", c.Burst, "multiply --rate by this for a tenth of each phase")
	f.BoolVar(&c.Saturate, "saturate", c.Saturate, "ignore --rate, save as fast as the workers can, and check afterwards")
	f.IntVar(&c.Workers, "workers", c.Workers, "most operations of one kind at once")
	f.Var((*byteCount)(&c.Size), "size", "size of a frame, and of an asset")
	f.Var((*byteCount)(&c.MaxSize), "max-size", "draw sizes between --size and this")
	f.Var((*byteCount)(&c.Chunk), "chunk", "size of each write call")
	f.BoolVar(&c.RealWrites, "real-writes", c.RealWrites, "ignore --chunk, and write as Blender, oiiotool and maketx do")
	f.Var((*byteCount)(&c.AssetSize), "asset-size", "size of an asset, if not --size")
	f.Var(&c.Mix, "mix", "weights of the ways to save: new, rename, rewrite, overwrite, patch")
	f.BoolVar(&c.Fsync, "fsync", c.Fsync, "fsync before each close, to compare with systems whose close is not durable")
	f.Float64Var(&c.Reads, "reads", c.Reads, "asset reads a second")
	f.Float64Var(&c.Snapshots, "snapshots", c.Snapshots, "snapshots made, reviewed and deleted a second")
	f.Float64Var(&c.Publishes, "publishes", c.Publishes, "directories moved between shots a second")
	f.IntVar(&c.Retain, "retain", c.Retain, "snapshots that stay live")
	f.IntVar(&c.Review, "review", c.Review, "frames read from a snapshot when it is new, and again before it is deleted")
	f.IntVar(&c.Shots, "shots", c.Shots, "directories that are saved into, with Zipf traffic")
	f.IntVar(&c.Frames, "frames", c.Frames, "frames in a shot: a new one deletes the oldest (0: none at first, and none deleted)")
	f.IntVar(&c.Held, "held", c.Held, "files held open for patches")
	f.IntVar(&c.Assets, "assets", c.Assets, "shared assets, read with Zipf traffic")
	f.IntVar(&c.Count, "count", c.Count, "the scenario's own scale")
	f.Float64Var(&c.Scale, "scale", c.Scale, "multiply --count by this")
	f.IntVar(&c.Rounds, "rounds", c.Rounds, "how often the phases of churn, big-tree and paused-writer take turns, or a client does a task")
	f.Float64Var(&c.Library, "library", c.Library, "share of a clone storm that comes from the client library, beside the mounts' saves")
	f.IntVar(&c.Group, "group", c.Group, "whose leader fails: 0 is the timeline, 1 and up are shards")
	f.Uint64Var(&c.Seed, "seed", c.Seed, "fixes when operations fall due")
	f.DurationVar(&c.Series, "series", c.Series, "add a time series with this step to the JSON")
	f.BoolVar(&c.KeepFiles, "keep-files", c.KeepFiles, "leave the files and snapshots behind")
	f.StringVar(&c.Wrapper, "wrapper", c.Wrapper, "run each task as the last arguments of this shell `COMMAND`, which finds the job's directory in $JOB")
	registerJob(f, &c.Job)
	return f
}

func registerJob(f *pflag.FlagSet, job *bench.Job) {
	f.IntVar(&job.Libraries, "libraries", job.Libraries, "libraries that a task looks for and reads")
	f.IntVar(&job.SearchPath, "search-path", job.SearchPath, "directories in which a task looks for them")
	f.IntVar(&job.Textures, "textures", job.Textures, "textures that a task reads")
	f.IntVar(&job.Plates, "plates", job.Plates, "frames that a task lists")
	f.IntVar(&job.Catalog, "catalog", job.Catalog, "more files in the job's tree, of which a task opens 260")
	f.Var((*byteCount)(&job.FileSize), "task-size", "size of each file that a task reads or saves")
}

// applyScenario puts the scenario's defaults beneath the flags that were given.
func applyScenario(flags *pflag.FlagSet, scenario string) error {
	defaults, err := bench.Defaults(scenario)
	benchLoadFlags(&defaults).VisitAll(func(preset *pflag.Flag) {
		if flag := flags.Lookup(preset.Name); !flag.Changed {
			err = errors.Join(err, flag.Value.Set(preset.DefValue))
		}
	})
	return err
}

func (t benchTarget) open(ctx context.Context, mounts []string) (target bench.Target, disconnect func() error, err error) {
	disconnect = func() error { return nil }
	target.Crowd = bench.Crowd{Machines: t.crowd.Machines, Metas: t.metas, Credential: cmp.Or(t.crowd.Credential, t.credential)}
	if len(t.metas) > 0 {
		if len(mounts) > 0 {
			return target, nil, errors.New("give mounts or --metas, not both")
		}
		target.Dir, target.Label = t.dir, cmp.Or(t.label, "the client library")
		if err = checkAddresses("--metas", t.metas...); err == nil {
			disconnect, err = target.Connect(ctx, t.metas, t.credential, t.clients)
		}
	} else {
		if len(mounts) == 0 {
			t.dir = cmp.Or(t.dir, defaultDir())
			if mounts = bench.Mounts(t.dir); len(mounts) == 0 {
				return target, nil, fmt.Errorf("no cluster is mounted in %s: start one with 'realmfs up', or give mounts, --dir or --metas", t.dir)
			}
		}
		target.Dir, target.Label = t.dir, cmp.Or(t.label, t.dir, "mounts")
		for _, mount := range mounts {
			target.Clients = append(target.Clients, bench.Mount(mount))
		}
	}
	// The directory may also be that of another file system's cluster.
	if cluster, err := local.Open(t.dir); t.dir != "" && err == nil {
		target.Watch(cluster)
	}
	return target, disconnect, err
}

func printBench(cmd *cobra.Command, result *bench.Result, asJSON bool) (err error) {
	switch {
	case result == nil || len(result.Phases) == 0:
		return nil
	case asJSON:
		err = printJSON(cmd, result)
	default:
		err = result.WriteTable(cmd.OutOrStdout())
	}
	if result.Wrong+result.Failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d wrong answers and %d failed operations", result.Wrong, result.Failed))
	}
	return err
}
