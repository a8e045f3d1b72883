package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/farm"
	"github.com/realmfs/realmfs/internal/local"
)

// defaultPhases try each of a farm's hard moments once.
var defaultPhases = []string{
	"idle,for=5s",
	"burst,for=5s,saves=70,burst=2000",
	"peak,for=20s,saves=700,reads=700,snapshots=3",
	"launch,for=5s,saves=70,launch=8",
	"dirty,for=11s,saves=700,pulse=3s,whole=true",
	"paused,for=45s,saves=70,pulse=4s,whole=true,pause=1",
}

// planFlags say what a farm's clients do.
type planFlags struct {
	plan       farm.Plan
	phases     []string
	mountFlags []string
}

func (f *planFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&f.plan.Clients, "clients", 200, "how many client processes the whole farm has")
	flags.IntVar(&f.plan.MountEvery, "mount-every", 20, "make one client in `N` a FUSE mount; 0 for none")
	flags.StringArrayVar(&f.mountFlags, "mount-flag", []string{"--read-leases"}, "give the mounts this `FLAG`; may be repeated")
	flags.Uint64Var(&f.plan.Seed, "seed", 1, "of the schedule")
	flags.StringArrayVar(&f.phases, "phase", defaultPhases, "the next `PHASE` of the schedule")
	flags.StringVar(&f.plan.Root, "root", "", "a new `DIR` in the file system to work in (default: /farm/START)")
	f.plan.Size = 16 << 10
	flags.Var((*byteCount)(&f.plan.Size), "size", "of a frame, and of an asset")
	flags.Var((*byteCount)(&f.plan.Chunk), "chunk", "write frames in pieces of this size, as renderers do (default: at one stroke)")
	flags.IntVar(&f.plan.Lanes, "lanes", 4, "how many saves a client may have under way")
	flags.StringSliceVar(&f.plan.Mix, "mix", []string{"new", "new", "new", "rename", "rename", "rewrite", "patch"},
		"the `WAYS` to save, each as likely as the next, of "+farm.Ways)
	f.plan.Job = bench.UsualJob()
	registerJob(flags, &f.plan.Job)
}

func (f *planFlags) build(start int64) (*farm.Plan, error) {
	if f.plan.Start = time.Unix(start, 0).UTC(); f.plan.Root == "" {
		f.plan.Root = fmt.Sprint("/farm/", start)
	}
	for _, text := range f.phases {
		phase, err := farm.ParsePhase(text)
		if err != nil {
			return nil, err
		}
		f.plan.Phases = append(f.plan.Phases, phase)
	}
	if f.plan.MountEvery > 1 && os.Geteuid() != 0 {
		return nil, errors.New("the mounts must read what the other clients save as root: run as root, or give --mount-every 0")
	}
	return &f.plan, f.plan.Validate()
}

func newFarm() *cobra.Command {
	var flags planFlags
	var options local.Options
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "farm",
		Short: "Run hundreds of stores and clients, each a process, under a checked load",
		Long: `Start a cluster with hundreds of stores on this machine, and load it from hundreds of
client processes. Every call is timed, recorded and judged. Then stop it all.

The exit code is 0 only if no promise was broken, nothing failed, and only paused clients
were fenced. The subcommands are the parts, for a farm on many machines (docs/scale.md).

` + farm.PhaseHelp,
		Example: `  realmfs farm
  realmfs farm --stores 600 --clients 1000 --phase peak,for=1m,saves=700,snapshots=3`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			plan, err := flags.build(time.Now().Unix())
			if err == nil && plan.MountEvery > 0 {
				err = local.CheckFUSE()
			}
			if err == nil && options.Dir == "" {
				options.Dir, err = os.MkdirTemp("", "realmfs-farm")
			}
			if err != nil {
				return err
			}
			cluster, err := local.Up(cmd.Context(), options)
			if err != nil {
				return err
			}
			machine := farm.Machine{Dir: filepath.Join(cluster.Dir, "load"+plan.Start.Format("-20060102-150405")), Metas: cluster.MetaAddresses()}
			machine.Credential, machine.MountFlags = cluster.Credential(), flags.mountFlags
			plan.Start = time.Time{} // When the clients are ready.
			cmd.PrintErrf("%d stores are up. The records will be in %s\n", len(cluster.Layout.Stores), machine.Dir)
			if machine.Binary, err = os.Executable(); err == nil {
				err = machine.Load(cmd.Context(), plan, 0, plan.Clients)
			}
			if err = errors.Join(err, cluster.Down()); err != nil {
				return err
			}
			return checkFarm(cmd, []string{machine.Dir}, nil, time.Millisecond, asJSON)
		},
	}
	cmd.Flags().StringVar(&options.Dir, "dir", "", "where to keep the cluster and the records (default: a new temporary directory)")
	cmd.Flags().IntVar(&options.Stores, "stores", 200, "how many store processes")
	cmd.Flags().IntVar(&options.Shards, "shards", local.DefaultShards, "how many shards")
	cmd.Flags().BoolVar(&options.TLS, "tls", false, "have all the processes use TLS")
	flags.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(newFarmStores(), newFarmLoad(), newFarmCheck(), newFarmFill(), newFarmClient())
	return cmd
}

func registerMachine(cmd *cobra.Command, machine *farm.Machine) {
	cmd.Flags().StringVar(&machine.Dir, "dir", "", "this machine's `DIR` for data, records and logs")
	cmd.Flags().StringSliceVar(&machine.Metas, "metas", nil, "the `ADDRESSES` of one or more meta nodes")
	registerCredential(cmd, &machine.Credential)
	cmd.Args = cobra.NoArgs
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		if machine.Dir == "" || len(machine.Metas) == 0 {
			return errors.New("--dir and --metas are both needed")
		}
		machine.Binary, err = os.Executable()
		return errors.Join(err, checkAddresses("--metas", machine.Metas...))
	}
}

func newFarmStores() *cobra.Command {
	var machine farm.Machine
	var port, count int
	host, _ := os.Hostname() // The flag can make up for a lack.
	cmd := &cobra.Command{
		Use:     "stores",
		Short:   "Run one machine's stores, until Ctrl-C",
		Example: "  realmfs farm stores --dir /disk1/farm --metas meta1:7100 --credential server.pem --count 100",
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkExposure(fmt.Sprint(":", port), machine.Credential != "" || machine.Insecure, "--credential"); err != nil {
				return err
			}
			return machine.Stores(cmd.Context(), host, port, count)
		},
	}
	registerMachine(cmd, &machine)
	registerInsecure(cmd, &machine.Insecure)
	cmd.Flags().IntVar(&count, "count", 100, "how many")
	cmd.Flags().StringVar(&host, "host", host, "the `NAME` by which others reach this machine")
	cmd.Flags().IntVar(&port, "port", 7200, "of the first")
	return cmd
}

func newFarmLoad() *cobra.Command {
	var machine farm.Machine
	var flags planFlags
	var start int64
	var first, count int
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Run one machine's clients",
		Long: `Run one machine's share of a farm's clients. Give every machine the same flags but for
--first and --count, and a --start that leaves them time to get ready. If --credential
is a directory, the clients take its files in turn, and so do not share one budget.

` + farm.PhaseHelp,
		Example: `  realmfs farm load --dir run1 --metas meta1:7100 --clients 4000 --first 200 --count 200 \
      --start 1799060000 --phase peak,for=10m,saves=700,reads=4000,snapshots=3`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := flags.build(start)
			if err != nil {
				return err
			} else if time.Until(plan.Start) < 0 {
				return errors.New("--start must be in the future, in seconds since 1970")
			}
			machine.MountFlags = flags.mountFlags
			return machine.Load(cmd.Context(), plan, first, count)
		},
	}
	registerMachine(cmd, &machine)
	cmd.Flags().Int64Var(&start, "start", 0, "when the first phase begins, in `SECONDS` since 1970")
	cmd.Flags().IntVar(&first, "first", 0, "the number of this machine's first client")
	cmd.Flags().IntVar(&count, "count", 200, "how many run here")
	flags.register(cmd)
	return cmd
}

func newFarmClient() *cobra.Command {
	var config farm.ClientConfig
	cmd := &cobra.Command{
		Use: "client", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return farm.Play(cmd.Context(), config) },
	}
	cmd.Flags().StringVar(&config.Dir, "dir", "", "")
	cmd.Flags().IntVar(&config.Index, "index", 0, "")
	cmd.Flags().StringSliceVar(&config.Metas, "metas", nil, "")
	registerCredential(cmd, &config.Credential)
	cmd.Flags().StringVar(&config.Mount, "mount", "", "")
	return cmd
}

func newFarmCheck() *cobra.Command {
	var faults []string
	var skew time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "check DIR...",
		Short:   "Merge the directories of all machines' loads, judge them and sum them up",
		Example: "  realmfs farm check --skew 20ms --faults outage.jsonl machines/*/run1",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(cmd *cobra.Command, dirs []string) error { return checkFarm(cmd, dirs, faults, skew, asJSON) },
	}
	cmd.Flags().StringSliceVar(&faults, "faults", nil, "`RECORDS` of the faults that you injected (see docs/torture.md)")
	cmd.Flags().DurationVar(&skew, "skew", time.Millisecond, "the most by which the machines' clocks differed")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func checkFarm(cmd *cobra.Command, dirs, faults []string, skew time.Duration, asJSON bool) error {
	report, err := farm.Check(dirs, faults, skew)
	if err != nil {
		return err
	}
	if asJSON {
		err = printJSON(cmd, report)
	} else {
		err = report.Print(cmd.OutOrStdout())
	}
	if err == nil && !report.Passed() {
		return errors.New("the run did not pass")
	}
	return err
}

func newFarmFill() *cobra.Command {
	var config farm.FillConfig
	cmd := &cobra.Command{
		Use:     "fill",
		Short:   "Make very many files, to see what each costs",
		Example: "  realmfs farm fill --metas meta1:7100 --root /fill1 --files 1000000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			began := time.Now()
			if err := farm.Fill(cmd.Context(), config); err != nil {
				return err
			}
			cmd.Printf("%d files in %.1f s\n", config.Files, time.Since(began).Seconds())
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&config.Metas, "metas", nil, "the `ADDRESSES` of one or more meta nodes")
	registerCredential(cmd, &config.Credential)
	cmd.Flags().StringVar(&config.Root, "root", "/fill", "a new `DIR` in the file system")
	cmd.Flags().IntVar(&config.Files, "files", 100000, "how many")
	cmd.Flags().Var((*byteCount)(&config.Size), "size", "of each")
	cmd.Flags().IntVar(&config.Clients, "clients", 16, "how many sessions make them")
	return cmd
}
