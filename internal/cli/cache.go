package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client/sitecache"
	"github.com/realmfs/realmfs/internal/cli/monitor"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// cacheFlags are those of 'realmfs cache'.
type cacheFlags struct {
	daemon   daemonFlags
	target   targetFlags
	config   sitecache.Config
	insecure bool
}

func newCache() *cobra.Command {
	var f cacheFlags
	cmd := &cobra.Command{
		Use:   "cache --listen HOST:PORT --data DIR --size SIZE",
		Short: "Run a cache of file data for the mounts at a distant site",
		Long: `Run a cache of file data for the mounts at a distant site. Run a few, and give every mount
there all their addresses with --site-cache. The link then carries each file once.

Nothing in a cache goes stale, and one that fails costs only time. It takes no writes.

Beyond loopback it needs a --credential with the role cache, or --insecure.`,
		Example: `  realmfs credential issue cloud1 --role cache --authority keys/authority.pem
  realmfs cache --listen :7400 --data /nvme/realmfs --size 2T --metas meta1:7100 --credential cloud1.pem`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.config.Listen, "listen", "", "accept calls at `[HOST]:PORT`")
	flags.StringVar(&f.config.Dir, "data", "", "keep file data in `DIR`, on a local disk")
	flags.Var((*byteCount)(&f.config.Bytes), "size", "the most that --data may hold, such as 2T")
	registerInsecure(cmd, &f.insecure)
	f.target.register(cmd)
	f.daemon.register(cmd)
	return cmd
}

func (f *cacheFlags) run(cmd *cobra.Command) error {
	if f.config.Listen == "" || f.config.Dir == "" || !cmd.Flags().Changed("size") {
		return fmt.Errorf("--listen, --data and --size are all needed (see '%s --help')", cmd.CommandPath())
	}
	network, err := f.openNetwork()
	if err != nil {
		return err
	}
	defer network.Close()
	network.OwnUserOnly = !f.insecure
	if err := cmp.Or(network.CheckRole(credential.Cache), makeAbsolute(&f.config.Dir)); err != nil {
		return err
	}
	var running atomic.Pointer[sitecache.Cache]
	return f.daemon.run(cmd, monitor.Cache(running.Load, &network.Served), func(log *slog.Logger) error {
		f.config.Network, f.config.Log = network, log
		log.Info("waiting for the cluster", "metas", f.config.Metas)
		cache, err := sitecache.Start(cmd.Context(), f.config)
		if err != nil {
			return err
		}
		defer cache.Close()
		running.Store(cache)
		log.Info("serving", "listen", f.config.Listen, "round_trip", cache.Counters().RoundTrip)
		<-cmd.Context().Done()
		return nil
	})
}

// openNetwork also finds the meta nodes' addresses.
func (f *cacheFlags) openNetwork() (*transport.Network, error) {
	cluster, err := f.target.local()
	file := f.target.credential
	if f.config.Metas = f.target.metas; cluster != nil {
		f.config.Metas = cluster.MetaAddresses()
		file, err = cluster.CacheCredential()
	}
	err = cmp.Or(err, checkAddresses("--listen", f.config.Listen),
		checkExposure(f.config.Listen, file != "" || f.insecure, "--credential (see 'realmfs credential issue')"))
	if err != nil {
		return nil, err
	}
	return transport.Open(file)
}
