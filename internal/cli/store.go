package cli

import (
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/cli/monitor"
	"github.com/realmfs/realmfs/internal/process/tuning"
	"github.com/realmfs/realmfs/internal/store"
)

func newStore() *cobra.Command {
	var flags serverFlags
	var domain, index string
	var capacity byteCount
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a storage server, which keeps file data",
		Long: `Run a storage server, which keeps file data. Run one for each disk.

It joins the cluster by itself. A cluster needs at least three, and keeps the three
copies of an object in different failure domains where it can.

Beyond loopback it needs a server's --credential (see 'realmfs init'), or --insecure.`,
		Example: `  realmfs store --data /disk1/realmfs --listen :7201 --advertise store7:7201 \
      --metas meta1:7100,meta2:7100 --domain rack3 --credential /etc/realmfs/server.pem`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if strings.TrimSpace(domain) == "" {
				domain, _, _ = net.SplitHostPort(flags.advertise)
			}
			if index != "" {
				var err error
				if index, err = filepath.Abs(index); err != nil { // The data directory records it.
					return err
				}
			}
			network, err := flags.network()
			if err != nil {
				return err
			}
			defer network.Close()
			return flags.run(cmd, monitor.Store(network, &network.Served, flags.advertise), func(log *slog.Logger) error {
				defer tuning.SteerProcessors(cmd.Context(), tuning.StoreProcessors)()
				err := store.Run(cmd.Context(), store.Config{
					Network: network, FS: vfs.Default, Dir: flags.data, IndexHome: index, Log: log,
					Listen: flags.listen, Advertise: flags.advertise, Metas: flags.metas, Domain: domain, Capacity: int64(capacity),
				})
				if errors.Is(err, store.ErrRemoved) {
					log.Info("stopping", "reason", err)
					return nil
				}
				return err
			})
		},
	}
	flags.register(cmd, "`HOST:PORT,...` of some of the meta nodes")
	cmd.Flags().StringVar(&domain, "domain", "", "the `NAME` of what may fail with this store, such as its rack; case and spaces do not count (default: its host)")
	cmd.Flags().Var(&capacity, "capacity", "use only this much of the disk, such as 500G")
	// This keeps the index from competing with the data for seeks, a gain that has not been measured. It is off by default, since
	// it needs a second disk. Turn it on for stores on spinning disks. See journal/index-on-another-disk.md.
	cmd.Flags().StringVar(&index, "index", "", "keep the index under this existing `DIR` on an SSD, which stores may share (default: with the data)")
	return cmd
}
