package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestPins is the seeded simulation of pins (R19). Beside the changes and faults of TestLeases, each reader
// runs tasks, which pin a tree and read it a while later. A task must find a state that the tree had
// while it was being pinned, and in the end no living client may hold a pin.
func TestPins(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error { return newLibrary(t).runTasks() })
}

// pinnedTask is what one task has read.
type pinnedTask struct {
	shelf *shelf
	span
	top   client.Node
	nodes map[uint64]*shelfNode
}

func (l *library) runTasks() error {
	ctx, cancel := context.WithTimeout(l.t.Context(), 20*time.Minute)
	defer cancel()
	if err := l.build(ctx); err != nil {
		return err
	}
	var nodes errgroup.Group
	busy, calm := context.WithCancel(ctx)
	done := make([][]pinnedTask, len(l.readers))
	for i, r := range l.readers {
		random := l.stream()
		nodes.Go(func() error {
			for busy.Err() == nil {
				task, err := r.runTask(ctx, random)
				if done[i] = append(done[i], task); err != nil {
					return fmt.Errorf("%s, in %+v: %w", r.name, task.top, err)
				}
			}
			return nil
		})
	}
	err := l.work(ctx)
	calm()
	if err := errors.Join(err, nodes.Wait()); err != nil {
		return err
	}
	pins := map[client.Node]bool{}
	for _, task := range slices.Concat(done...) {
		if err := task.judge(); err != nil {
			return err
		}
		pins[task.top] = true
		l.count("pinned tasks", 1)
	}
	l.count("pins", len(pins))
	return Await(ctx, func(ctx context.Context) error {
		left, err := admin.Pins(ctx, l.Net.Node("operator"), Names(l.Metas))
		if slices.ContainsFunc(left, func(pin admin.Pin) bool { return pin.Fenced == 0 || pin.Clients > pin.Fenced }) {
			err = fmt.Errorf("these pins are left: %+v", left)
		}
		return err
	})
}

func (r *patron) runTask(ctx context.Context, random *rand.Rand) (pinnedTask, error) {
	task := pinnedTask{shelf: pick(random, r.shelves...), span: span{from: r.events.Add(1)}, nodes: map[uint64]*shelfNode{}}
	top, release, err := r.client.Pin(ctx, task.shelf.top)
	if task.top, task.to = top, r.events.Add(1); err != nil {
		return task, err
	}
	defer release()
	if err := wire.Sleep(ctx, upTo(random, 2*time.Second)); err != nil {
		return task, err
	}
	return task, task.read(ctx, r.witness, top) // It caches nothing, so it notices a pin that has gone early.
}

func (t pinnedTask) read(ctx context.Context, c *client.Client, node client.Node) error {
	attr, err := c.Stat(ctx, node, client.Latest)
	if err != nil {
		return err
	}
	n := &shelfNode{mode: attr.Mode, links: attr.Links, names: map[string]uint64{}}
	t.nodes[node.Ino] = n
	if !attr.IsDir() {
		data := make([]byte, attr.Size)
		f, err := c.OpenNode(ctx, node, client.OpenOptions{})
		if err == nil && len(data) > 0 {
			_, err = f.ReadAt(ctx, data, 0)
		}
		n.data = string(data)
		return closeAfter(ctx, f, err)
	}
	page, err := c.List(ctx, node, "", 0, false)
	for _, entry := range page.Entries {
		n.names[entry.Name] = entry.Node.Ino
		err = errors.Join(err, t.read(ctx, c, entry.Node))
	}
	return err
}

func (t pinnedTask) judge() error {
	states := t.shelf.states
	for i, state := range states {
		replaced := i+1 < len(states) && states[i+1].to < t.from
		if !replaced && state.from < t.to && reflect.DeepEqual(state.nodes, t.nodes) {
			return nil
		}
	}
	return fmt.Errorf("the pin %+v shows no state that %s had during the events %+v", t.top, t.shelf.name, t.span)
}
