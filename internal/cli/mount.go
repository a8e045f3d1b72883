package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount"
)

// lastFlush is how long a mount that is told to stop waits for its writes.
const lastFlush = 5 * time.Second

func newMount() *cobra.Command {
	var daemon daemonFlags
	var connect client.Config
	var config mount.Config
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "mount MOUNTPOINT --metas HOST:PORT,...",
		Short: "Mount a cluster's file system",
		Long: `Mount a cluster's file system, and serve it until Ctrl-C or umount.

When root mounts it, every user can use it, with the usual permissions. Anybody
else needs fusermount3, and gets a mount that is theirs alone.`,
		Example: "  realmfs mount /mnt/shows --metas meta1:7400,meta2:7400,meta3:7400 --cache 4G",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(connect.Metas) == 0 {
				return errors.New("say where the cluster is, with --metas HOST:PORT,HOST:PORT")
			}
			return daemon.run(cmd, func(log *slog.Logger) (err error) {
				connect.Log, config.Log = log, log
				if config.Dir, err = filepath.Abs(args[0]); err != nil {
					return err
				}
				return serveMount(cmd.Context(), connect, config, patience)
			})
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&connect.Metas, "metas", nil, "the `ADDRESSES` of one or more meta nodes")
	flags.Var((*byteCount)(&connect.CacheBytes), "cache", "memory for cached file data and inodes, besides the kernel's (default 128M)")
	flags.Var((*byteCount)(&connect.DirtyBytes), "dirty", "memory for writes that are not yet committed (default 64M)")
	flags.StringSliceVarP(&config.Options, "options", "o", nil, "mount `OPTIONS`, such as suid and dev, which are off by default")
	flags.BoolVar(&config.StrictPaths, "strict-paths", false, "cache no names, so that stat and cd never lag; much slower")
	flags.DurationVar(&patience, "connect-timeout", time.Minute, "give up if the cluster has not answered after this long")
	flags.BoolVar(&config.Trace, "trace", false, "log every request of the kernel")
	daemon.register(cmd)
	return cmd
}

func serveMount(ctx context.Context, connect client.Config, config mount.Config, patience time.Duration) error {
	if info, err := os.Stat(config.Dir); err != nil {
		return fmt.Errorf("the mount point must be a directory, and a dead mount must first be unmounted: %w", err)
	} else if !info.IsDir() {
		return fmt.Errorf("the mount point %s is not a directory", config.Dir)
	}
	host, _ := os.Hostname()
	connect.Name = fmt.Sprintf("%s pid %d %s", host, os.Getpid(), config.Dir)
	connect.CacheBytes, config.TableBytes = divideCache(cmp.Or(connect.CacheBytes, client.DefaultCacheBytes))
	connecting, stop := context.WithTimeout(ctx, patience)
	defer stop()
	var err error
	if config.Client, err = client.Connect(connecting, connect); err != nil {
		return err
	}
	stopSteering := steerGarbage(ctx, mountGarbage)
	err = mount.Run(ctx, config)
	stopSteering()
	closing, stop := context.WithTimeout(context.WithoutCancel(ctx), lastFlush)
	defer stop()
	if closeErr := config.Client.Close(closing); closeErr != nil {
		err = errors.Join(err, fmt.Errorf("writes that were not yet confirmed may be lost: %w", closeErr))
	}
	return err
}

// divideCache shares out --cache between file data and the kernel's inodes, after
// setting aside what the client's own names and inodes come to.
func divideCache(cache int64) (data, table int64) {
	const names = 16 << 20
	table = cache / 8
	return cache - table - min(cache/8, names), table
}
