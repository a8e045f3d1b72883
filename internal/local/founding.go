package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

var founder = Node{Meta, 0}

func (c *Cluster) foundFile() string {
	return filepath.Join(c.DataDir(founder), roster.FoundFile)
}

// foundIfEmpty lets the metas found a cluster, unless any server's disk may be left from one. None may be running.
func (c *Cluster) foundIfEmpty() error {
	for _, node := range c.Nodes(Meta, Store) {
		entries, err := os.ReadDir(c.DataDir(node))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
			return nil
		}
	}
	if err := os.MkdirAll(filepath.Dir(c.foundFile()), 0o755); err != nil {
		return err
	}
	return os.WriteFile(c.foundFile(), nil, 0o644)
}

// awaitFounded is for when all metas have just started. It fails as soon as they turn out to have lost their data.
func (c *Cluster) awaitFounded(ctx context.Context) error {
	network, err := c.Network()
	if err != nil {
		return err
	}
	defer network.Close()
	var refusal error
	err = c.probeUntil(ctx, founder, func(ctx context.Context) error {
		var awaits string
		var failures []error
		for _, meta := range c.Nodes(Meta) {
			status, err := admin.MetaStatus(ctx, network, c.Address(meta))
			if status.GetCluster() != 0 {
				return nil
			}
			if failures = append(failures, err); meta == founder {
				awaits = status.GetAwaits()
			}
		}
		if err := errors.Join(failures...); err != nil {
			return err
		}
		if !strings.Contains(awaits, c.foundFile()) {
			return fmt.Errorf("it awaits %s", awaits)
		}
		refusal = fmt.Errorf("%s awaits %s", founder, awaits)
		return nil
	})
	return errors.Join(err, refusal)
}
