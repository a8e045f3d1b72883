package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

var founder = Node{Meta, 0}

func (c *Cluster) foundFile() string {
	return filepath.Join(c.DataDir(founder), roster.FoundFile)
}

// areEmpty reports whether those servers' directories hold nothing that may be left from a cluster.
// A store that waits for its first cluster has made only its lock.
func (c *Cluster) areEmpty(kinds ...Kind) bool {
	isData := func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" && entry.Name() != "LOCK" }
	return !slices.ContainsFunc(c.Nodes(kinds...), func(node Node) bool {
		entries, err := os.ReadDir(c.DataDir(node))
		return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(entries, isData)
	})
}

func (c *Cluster) requestFounding() error {
	if err := os.MkdirAll(c.DataDir(founder), 0o755); err != nil {
		return err
	}
	return os.WriteFile(c.foundFile(), nil, 0o644)
}

// awaitFounded fails as soon as the metas turn out to have lost their data, unless the stores have none either.
// It is not enough to look at the metas' directories beforehand: a meta that has no cluster makes files too.
func (c *Cluster) awaitFounded(ctx context.Context) error {
	network, err := c.Network()
	if err != nil {
		return err
	}
	defer network.Close()
	for {
		founded, awaits, err := c.askWhetherFounded(ctx, network)
		switch {
		case founded, slices.ContainsFunc(c.Nodes(Meta), c.cannotAnswer):
			return nil // The cluster may do without that meta, and later steps will tell.
		case err == nil && strings.Contains(awaits, c.foundFile()) && c.areEmpty(Store):
			return c.requestFounding()
		case err == nil && strings.Contains(awaits, c.foundFile()):
			return fmt.Errorf("%s awaits %s", founder, awaits)
		case wire.Sleep(ctx, probeEvery) != nil:
			return fmt.Errorf("the metas have not formed a cluster: %w", cmp.Or(err, fmt.Errorf("%s awaits %s", founder, awaits)))
		}
	}
}

// askWhetherFounded returns what the founder awaits if no meta has a cluster.
func (c *Cluster) askWhetherFounded(ctx context.Context, network wire.Network) (founded bool, awaits string, err error) {
	for _, meta := range c.Nodes(Meta) {
		status, failure := admin.MetaStatus(ctx, network, c.Address(meta))
		if status.GetCluster() != 0 {
			return true, "", nil
		}
		if err = errors.Join(err, failure); meta == founder {
			awaits = status.GetAwaits()
		}
	}
	return false, awaits, err
}

func (c *Cluster) cannotAnswer(node Node) bool {
	pid, paused := c.Process(node)
	return pid == 0 || paused
}
