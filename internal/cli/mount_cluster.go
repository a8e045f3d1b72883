package cli

import (
	"context"
	"fmt"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/lastcluster"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// connectToSameCluster joins no other cluster than the mount point last showed at these addresses, unless --cluster names one.
// A credential already says which cluster is meant, and 'realmfs up' mounts only the servers that it has started itself.
func (m *mounter) connectToSameCluster(ctx context.Context) (*client.Client, error) {
	config := m.connect
	if config.Credential != "" || config.OwnUserOnly {
		return client.Connect(ctx, config)
	}
	if config.Cluster == 0 {
		last, err := lastcluster.Load(m.config.Dir, config.Metas)
		m.warnIfClusterIsForgotten(err)
		config.Cluster = last
	}
	c, err := client.Connect(ctx, config)
	if config.Cluster != m.connect.Cluster && wire.Is(err, pb.Failure_WRONG_CLUSTER) {
		return nil, fmt.Errorf("%s last showed cluster %016x, and another has its addresses now. If you mean the new one, "+
			"mount once with --cluster ID, or with cluster=ID in fstab: %w", m.config.Dir, config.Cluster, err)
	}
	if err == nil {
		m.warnIfClusterIsForgotten(lastcluster.Save(m.config.Dir, config.Metas, c.Cluster()))
	}
	return c, err
}

func (m *mounter) warnIfClusterIsForgotten(err error) {
	if err != nil {
		m.config.Log.Warn("cannot remember this mount point's cluster, so give --cluster to join no other at the same addresses", "error", err)
	}
}
