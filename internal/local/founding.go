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
	"github.com/realmfs/realmfs/internal/realm"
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
		state, err := c.askFounding(ctx, network)
		switch {
		case state.founded, slices.ContainsFunc(c.firstCrew(), c.cannotAnswer):
			return nil // The cluster may do without that meta, and later steps will tell.
		case err == nil && strings.Contains(state.awaits, c.foundFile()) && !state.remains && c.areEmpty(Store):
			return c.requestFounding()
		case err == nil && strings.HasPrefix(state.awaits, "an operator"):
			return fmt.Errorf("%s awaits %s", founder, state.awaits)
		case wire.Sleep(ctx, probeEvery) != nil:
			return fmt.Errorf("the metas have not formed a cluster: %w", cmp.Or(err, fmt.Errorf("%s awaits %s", founder, state.awaits)))
		}
	}
}

// foundingState is what the metas say of their cluster.
type foundingState struct {
	founded bool   // The timeline's crew has one, or is no longer the first crew.
	remains bool   // Some meta has one.
	awaits  string // What the founder waits for.
}

func (c *Cluster) askFounding(ctx context.Context, network wire.Network) (state foundingState, err error) {
	for _, meta := range slices.DeleteFunc(c.Nodes(Meta), c.cannotAnswer) {
		status, failure := admin.MetaStatus(ctx, network, c.Address(meta))
		if status.GetCluster() != 0 && !status.Empty {
			timeline := roster.Addresses(roster.CrewOf(status.Roster, realm.Timeline))
			if seats := min(len(timeline), len(c.Layout.Metas)); meta.Index < seats || !slices.Equal(timeline, c.Layout.Metas[:seats]) {
				return foundingState{founded: true}, nil
			}
			state.remains = true
		}
		if err = errors.Join(err, failure); meta == founder {
			state.awaits = status.GetAwaits()
		}
	}
	return state, err
}

// firstCrew returns the metas that get the timeline when the cluster is founded.
func (c *Cluster) firstCrew() []Node {
	founding, err := roster.Found(c.Layout.Metas, c.Layout.Shards, c.Layout.Seats)
	if err != nil {
		return c.Nodes(Meta) // They exit, and say why.
	}
	return c.Nodes(Meta)[:len(founding.Crews[0].Seats)]
}

func (c *Cluster) cannotAnswer(node Node) bool {
	pid, paused := c.Process(node)
	return pid == 0 || paused
}
