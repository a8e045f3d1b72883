package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	upLimit = 2 * time.Minute
	// healthLimit is how long a cold start waits for more than a working cluster.
	healthLimit = 5 * time.Second
	probeLimit  = 5 * time.Second
	probeEvery  = 20 * time.Millisecond
)

// Up is Prepare and then Cluster.Up. If that fails, it stops the cluster.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	c, err := Prepare(options)
	if err != nil {
		return nil, err
	}
	if err := c.Up(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// Up starts the nodes that are not running, and returns once those answer and
// every mount works. It does not wait for paused nodes, removed stores, or repair.
func (c *Cluster) Up(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, upLimit)
	defer cancel()

	servers, err := c.startMissing(Meta, Store)
	if err != nil {
		return err
	}
	if err := c.awaitListening(ctx, servers, Meta); err != nil {
		return err // Stores and mounts would wait for metas that have exited.
	}
	someRan := slices.ContainsFunc(c.firstCrew(), func(node Node) bool { return !slices.Contains(servers, node) })
	if !someRan || c.areEmpty(Store) {
		if err := c.awaitFounded(ctx); err != nil {
			return err
		}
	}
	// A running cluster works without a store, so its failure keeps no mount down.
	failedStores := c.awaitListening(ctx, servers, Store)
	if len(servers) == len(c.Nodes(Meta, Store)) {
		if failedStores != nil {
			return failedStores
		}
		if err := c.awaitColdStart(ctx, servers); err != nil {
			return err
		}
	}
	caches, failedCaches := c.startMissing(Cache)
	if failedCaches == nil {
		failedCaches = c.awaitListening(ctx, caches, Cache)
	}
	if _, err = c.startMissing(Mount); err == nil {
		err = each(c.Nodes(Mount), func(node Node) error { return c.AwaitMount(ctx, node.Index) })
	}
	return errors.Join(failedStores, failedCaches, err)
}

func (c *Cluster) awaitListening(ctx context.Context, servers []Node, kind Kind) error {
	return each(slices.DeleteFunc(slices.Clone(servers), func(node Node) bool { return node.Kind != kind }), func(node Node) error {
		return c.probeUntil(ctx, node, func(ctx context.Context) error { return listens(ctx, c.Address(node)) })
	})
}

// wasRemoved reports whether a server that is not running ended because an operator had removed it.
// Up starts such a server all the same: with its directory emptied, it joins as a new one.
func (c *Cluster) wasRemoved(node Node) bool {
	return (node.Kind == Meta || node.Kind == Store) && strings.Contains(c.LogTail(node, 1), "has been removed from the cluster")
}

func (c *Cluster) startMissing(kinds ...Kind) ([]Node, error) {
	if err := checkPrivate(c.Dir, false); err != nil {
		return nil, err
	}
	unlock, err := lockDir(c.Dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	missing := slices.DeleteFunc(c.Nodes(kinds...), func(node Node) bool { return !gone(c.Process(node)) })
	if len(missing) > 0 && missing[0].Kind == Mount {
		if err := CheckFUSE(); err != nil {
			return nil, err
		}
	}
	if slices.Equal(missing, c.Nodes(Meta, Store)) && c.areEmpty(Meta, Store) {
		if err := c.requestFounding(); err != nil {
			return nil, err
		}
	}
	return missing, errors.Join(each(missing, c.Start), c.writeTargets())
}

func listens(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// awaitColdStart waits for health, so that a new cluster does not begin by moving
// its first files around. If repair takes long, somewhere to put data is enough.
func (c *Cluster) awaitColdStart(ctx context.Context, servers []Node) error {
	for began := time.Now(); ; {
		report, err := c.Status(ctx)
		if err == nil {
			if report.Healthy || report.ReplicaGroups > 0 && time.Since(began) > healthLimit {
				return nil
			}
			err = errors.New(strings.Join(report.Problems, "; "))
		}
		for _, node := range servers {
			if gone(c.Process(node)) && !c.wasRemoved(node) {
				return c.exited(node)
			}
		}
		if wire.Sleep(ctx, probeEvery) != nil {
			return fmt.Errorf("the cluster is not ready: %w", err)
		}
	}
}

// AwaitMount waits until mount k works. A paused one is passed over: whoever
// paused it knows.
func (c *Cluster) AwaitMount(ctx context.Context, k int) error {
	return c.probeUntil(ctx, Node{Mount, k}, func(ctx context.Context) error { return probeMount(ctx, c.MountPath(k)) })
}

// probeUntil tries until probe succeeds, or the node is found paused or dead.
func (c *Cluster) probeUntil(ctx context.Context, node Node, probe func(context.Context) error) error {
	for {
		if pid, paused := c.Process(node); paused || pid == 0 && c.wasRemoved(node) {
			return nil
		} else if pid == 0 {
			return c.exited(node)
		}
		attempt, cancel := context.WithTimeout(ctx, probeLimit)
		err := probe(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if wire.Sleep(ctx, probeEvery) != nil {
			return fmt.Errorf("%s is not ready: %w (see %s, and 'realmfs status --dir %s')", node, err, c.LogPath(node), c.Dir)
		}
	}
}

func (c *Cluster) exited(node Node) error {
	return fmt.Errorf("%s has exited; %s ends with:\n%s", node, c.LogPath(node), c.LogTail(node, 3))
}

// Down unmounts and stops every node, and keeps the data. Mounts go first, so
// that they can still commit what they hold.
func (c *Cluster) Down() error {
	unlock, err := lockDir(c.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	servers := c.Nodes(Meta, Store)
	return errors.Join(each(servers, c.Resume), each(c.Nodes(Mount, Cache, Console), c.Stop), each(servers, c.Stop))
}

// IsDown reports whether every node was stopped on purpose, or never started.
func (c *Cluster) IsDown() bool {
	return !slices.ContainsFunc(c.Nodes(), func(node Node) bool {
		_, err := os.Stat(c.pidPath(node))
		return err == nil
	})
}

// each runs f on all the nodes at once.
func each(nodes []Node, f func(Node) error) error {
	failures := make([]error, len(nodes))
	var running sync.WaitGroup
	for i, node := range nodes {
		running.Go(func() { failures[i] = f(node) })
	}
	running.Wait()
	return errors.Join(failures...)
}
