package cli

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
)

// defaultDir is not in the temporary directory, where fsync may mean nothing.
func defaultDir() string {
	home, err := os.UserHomeDir()
	if err != nil {
		return ".realmfs"
	}
	return filepath.Join(home, ".realmfs")
}

func newUp() *cobra.Command {
	var options local.Options
	var detach bool
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine, and mount it",
		Long: `Start a cluster on this machine, each node a process of its own, and mount it.

It runs until Ctrl-C, or with --detach until 'realmfs down'. On a directory that
already has a cluster, it starts the nodes that are not running, on the data that
they have. The counts given the first time are remembered.

No other user may be able to change DIR, or the path to it. A new directory in
/tmp is fine. Without --tls, the servers let in only you and root. Others can still
use root's mounts, with the usual permissions.`,
		Example: `  realmfs up
  realmfs up --dir /var/tmp/big --metas 5 --stores 20 --detach`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Metas == 0 || options.Shards == 0 || options.Stores == 0 {
				return errors.New("a cluster needs at least 1 meta, 1 shard and 3 stores")
			}
			return up(cmd, options, detach)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.Dir, "dir", defaultDir(), "keep the data, logs and mounts in `DIR`")
	flags.IntVar(&options.Metas, "metas", local.DefaultMetas, "meta processes")
	flags.IntVar(&options.Shards, "shards", local.DefaultShards, "metadata shards")
	flags.IntVar(&options.Seats, "seats", 0, "how many metas hold each shard (default 5, or 3 with fewer than five)")
	flags.IntVar(&options.Stores, "stores", local.DefaultStores, "store processes")
	flags.IntVar(&options.Mounts, "mounts", local.DefaultMounts, "mounts, each a separate client")
	flags.IntVar(&options.Caches, "caches", 0, "site caches of 1G each, through which the mounts read")
	flags.Var((*byteCount)(&options.StoreCapacity), "store-capacity", "let each store use only this much of the disk, such as 500M")
	flags.BoolVar(&options.TLS, "tls", false, "have the nodes use TLS, with an authority in DIR/tls; remembered like the counts")
	flags.BoolVar(&options.ReadLeases, "read-leases", false, "give the mounts that option of 'realmfs mount'; remembered like the counts")
	flags.BoolVar(&detach, "detach", false, "return once every mount works, and leave the cluster running")
	return cmd
}

func up(cmd *cobra.Command, options local.Options, detach bool) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	defer stop()
	began := time.Now()
	cluster, err := local.Prepare(options)
	if err != nil {
		return err
	}
	noteRememberedCounts(cmd, options, cluster.Layout)
	wasDown := cluster.IsDown()
	if err := cluster.Up(ctx); err != nil {
		if !wasDown {
			return err // Others may be relying on the nodes that we found running.
		}
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return errors.Join(err, cluster.Down())
	}
	url, err := cluster.StartConsole(ctx)
	if err != nil {
		cmd.PrintErrln("The cluster works, but has no web console:", err)
	}
	cmd.Print(welcome(cluster, time.Since(began), detach, url))
	if detach {
		return nil
	}
	for wire.Sleep(ctx, time.Second) == nil {
		if cluster.IsDown() {
			cmd.Println("The cluster was stopped by 'realmfs down'.")
			return nil
		}
	}
	return down(cmd, cluster)
}

func noteRememberedCounts(cmd *cobra.Command, asked local.Options, has local.Layout) {
	note := func(flag string, asked, has int64) {
		if cmd.Flags().Changed(flag) && asked != has {
			cmd.PrintErrf("Ignoring --%s %d: this cluster was made with %d. Use another --dir for a new one.\n", flag, asked, has)
		}
	}
	note("metas", int64(asked.Metas), int64(len(has.Metas)))
	note("shards", int64(asked.Shards), int64(has.Shards))
	note("stores", int64(asked.Stores), int64(len(has.Stores)))
	note("mounts", int64(asked.Mounts), int64(has.Mounts))
	note("caches", int64(asked.Caches), int64(len(has.Caches)))
	note("store-capacity", asked.StoreCapacity, has.StoreCapacity)
}

func welcome(cluster *local.Cluster, took time.Duration, detach bool, console string) string {
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	layout, self, dir := cluster.Layout, invocation(), ""
	if cluster.Dir != defaultDir() {
		dir = " --dir " + quote(cluster.Dir)
	}
	say("realmfs is up in %s after %.1f s: %s, %s, %s, %s.", cluster.Dir, took.Seconds(),
		count(len(layout.Metas), "meta"), count(layout.Shards, "shard"), count(len(layout.Stores), "store"), count(layout.Mounts, "mount"))
	for _, node := range cluster.Nodes() {
		if trouble := cluster.Trouble(node); trouble != "" {
			say("%s", trouble)
		}
	}
	if console != "" {
		say("The web console is at %s", console)
	}
	say("\nTry this:")
	if mounts := cluster.MountPaths(); len(mounts) > 0 {
		here, there := quote(mounts[0]), quote(mounts[min(1, len(mounts)-1)])
		say("  mkdir %s/shot", here)
		say("  echo first > %s/shot/frame.1", here)
		say("  mkdir %s/shot/.snap/review      # take a snapshot", here)
		say("  echo second > %s/shot/frame.1", here)
		say("  cat %s/shot/.snap/review/frame.1  # still says first", there)
		say("  %s snapshot list %s/shot", self, here)
	} else {
		credential := ""
		if layout.TLS {
			credential = " --credential " + quote(cluster.Credential())
		}
		say("  %s mount MOUNTPOINT --metas %s%s", self, strings.Join(layout.Metas, ","), credential)
	}
	say("  %s status%s\n", self, dir)
	if detach {
		say("'%s down%s' stops it and keeps the data.", self, dir)
	} else {
		say("Ctrl-C stops it and keeps the data.")
	}
	return text.String()
}
