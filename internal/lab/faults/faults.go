package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// blow is one fault in the making. Its node has been claimed.
type blow struct {
	*rig
	ctx    context.Context
	random *rand.Rand
	node   local.Node
	role   string // What to call the node.
	length time.Duration
}

// fault afflicts a node, and returns when it is over.
type fault func(blow)

func (b blow) begin(format string) (end func()) {
	return b.rig.begin(fmt.Sprintf(format, b.role), "", b.node)
}

func (b blow) alone() []local.Node { return []local.Node{b.node} }

func (b blow) wait() { sleep(b.ctx, b.length) }

func (b blow) cut(links []link) {
	b.must(b.network.change(links, nil))
	b.wait()
	b.must(b.network.change(nil, links))
}

func (b blow) freeze() {
	b.must(b.Pause(b.node))
	b.wait()
	b.must(b.Resume(b.node))
}

// offline kills the node, and does something to its disk before it returns.
func (b blow) offline(do ...func(local.Node) error) {
	b.must(b.Kill(b.node))
	for _, each := range do {
		b.must(each(b.node))
	}
	b.wait()
	b.revive(b.ctx, b.node)
}

func kill(b blow) {
	defer b.begin("kill %s")()
	b.offline()
}

func restart(b blow) {
	defer b.begin("restart %s")()
	b.must(b.Stop(b.node))
	b.revive(b.ctx, b.node)
}

func powerCut(b blow) {
	defer b.begin("power cut of %s")()
	b.offline(b.disks.cutPower)
}

func pause(b blow) {
	defer b.begin("pause %s")()
	b.freeze()
}

func cutOff(b blow) {
	defer b.begin("cut off %s")()
	b.cut(bothWays(b.alone(), b.Nodes()))
}

func cutOneWay(b blow) {
	defer b.begin("cut off %s one way")()
	if b.random.IntN(2) == 0 {
		b.cut(links(b.alone(), b.Nodes()))
	} else {
		b.cut(links(b.Nodes(), b.alone()))
	}
}

func cutFrom(kind local.Kind) fault {
	return func(b blow) {
		defer b.begin("cut %s from the " + string(kind) + "s")()
		b.cut(bothWays(b.alone(), b.Nodes(kind)))
	}
}

// cutLink parts a node from one server, while both can reach everyone else.
func cutLink(b blow) {
	kind := pick(b.random, []local.Kind{local.Meta, local.Store})
	if b.node.Kind == local.Meta {
		kind = local.Meta
	}
	other := pick(b.random, slices.DeleteFunc(b.Nodes(kind), func(n local.Node) bool { return n == b.node }))
	defer b.rig.begin("cut one link of "+b.role, "", b.node, other)()
	b.cut(bothWays(b.alone(), []local.Node{other}))
}

// fullDisk lets the node stop, as long as it can start again afterwards.
func fullDisk(b blow) {
	defer b.begin(history.FullPrefix + " of %s")()
	b.setStarved(b.node, true)
	b.must(b.disks.fill(b.node, 2*time.Second+b.length))
	sleep(b.ctx, time.Second) // It may be on its way out.
	b.revive(b.ctx, b.node)
}

func emptyDisk(b blow) {
	defer b.begin(history.EmptyPrefix + " of %s")()
	b.offline(b.disks.wipe)
}

// oldDisk goes back a few seconds, or to a copy from an earlier round.
func oldDisk(b blow) {
	defer b.begin(history.OldPrefix + " of %s")()
	if b.saveDisk() {
		b.wait()
	}
	b.length /= 4
	b.offline(b.disks.restore)
}

// saveDisk makes sure that there is a copy, and reports whether it is new.
func (b blow) saveDisk() bool {
	b.mu.Lock()
	earlier := b.saved[b.node.Kind] == b.node
	b.saved[b.node.Kind] = b.node
	b.mu.Unlock()
	if !earlier {
		b.must(b.Pause(b.node))
		b.must(b.disks.save(b.node))
		b.must(b.Resume(b.node))
	}
	return !earlier
}

// corruptDisk lasts until the end of the round. See rig.cleanse.
func corruptDisk(b blow) {
	end := b.begin("corrupt disk of %s")
	b.mu.Lock()
	b.rotten[b.node] = end
	b.mu.Unlock()
	corrupt := func(node local.Node) error { return b.disks.corrupt(node, b.random) }
	if b.length = 0; b.random.IntN(2) == 0 {
		b.offline(corrupt)
		return
	}
	b.must(b.Pause(b.node))
	b.must(corrupt(b.node))
	b.must(b.Resume(b.node))
}

// outlast makes a fault last longer than a client may be silent, or than a
// store may be before its groups get other members.
func outlast(name string, do fault) fault {
	return func(b blow) {
		b.length = 40*time.Second + b.length/2
		if b.node.Kind != local.Mount {
			b.length += 30 * time.Second
		}
		defer b.rig.begin(name, "", b.node)()
		do(b)
	}
}

func longMountFaults() []fault {
	return []fault{
		outlast(history.LongPause, blow.freeze),
		outlast(history.LongPause, blow.freeze),
		outlast(history.LongCut, func(b blow) { b.cut(bothWays(b.alone(), b.Nodes())) }),
		outlast(history.LongMetaCut, func(b blow) { b.cut(bothWays(b.alone(), b.Nodes(local.Meta))) }),
		outlast("cut mount from the stores over 30 s", func(b blow) { b.cut(bothWays(b.alone(), b.Nodes(local.Store))) }),
	}
}

func longServerFaults(kind local.Kind) []fault {
	return []fault{
		outlast(fmt.Sprintf("pause %s over 60 s", kind), blow.freeze),
		outlast(fmt.Sprintf("kill %s for over 60 s", kind), func(b blow) { b.offline() }),
		outlast(fmt.Sprintf("cut off %s over 60 s", kind), func(b blow) { b.cut(bothWays(b.alone(), b.Nodes())) }),
	}
}

// nearlyTooLong must lose nothing.
func nearlyTooLong(b blow) {
	if b.length = 26 * time.Second; b.random.IntN(2) == 0 {
		defer b.begin("pause %s for 26 s")()
		b.freeze()
	} else {
		defer b.begin("cut off %s for 26 s")()
		b.cut(bothWays(b.alone(), b.Nodes()))
	}
}

func mountFaults() []fault {
	return []fault{kill, pause, pause, cutOff, cutOneWay, cutFrom(local.Meta), cutFrom(local.Store), cutLink}
}

func serverFaults() []fault {
	return []fault{kill, kill, restart, powerCut, powerCut, pause, pause, cutOff, cutOneWay, cutFrom(local.Meta), cutLink, fullDisk}
}

// losses destroy what a server had synced.
func losses() []fault { return []fault{emptyDisk, oldDisk, corruptDisk} }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func shuffled[T any](random *rand.Rand, all []T) []T {
	random.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
	return all
}
