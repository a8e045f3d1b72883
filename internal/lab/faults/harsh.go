package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// harshRounds are in the deck only with Config.Harsh, or when they are named. Most
// leave a node half alive, which is harder to notice than a dead one.
func harshRounds() []round {
	return []round{
		{"grey", 8, 10 * time.Second, (*play).grey},
		{"sick", 2, 45 * time.Second, (*play).sick},
		{"fences", 3, 10 * time.Second, (*play).fences},
		{"meta-drain", 3, 20 * time.Second, (*play).metaDrain},
	}
}

// hungDisk lets the node run, but none of its writes return.
func hungDisk(b blow) {
	defer b.begin("hung disk of %s")()
	b.must(b.disks.hang(b.node, b.wait))
}

func slowDisk(b blow) {
	defer b.begin("slow disk of %s")()
	b.stutter(func(stall func()) error { return b.disks.hang(b.node, stall) })
}

// failedDisk gives the running node EIO, also from fsync, and drops what it had not
// synced. The node may stop.
func failedDisk(b blow) {
	defer b.begin("failed disk of %s")()
	b.must(b.disks.fail(b.node))
	b.wait()
	b.length = 0
	b.offline(b.disks.remount)
}

func slowProcess(b blow) {
	defer b.begin("slow %s")()
	b.stutter(func(stall func()) error {
		err := b.Pause(b.node)
		stall()
		return errors.Join(err, b.Resume(b.node))
	})
}

// stutter holds the node up most of the time, for about as long as an election's timeout or less.
func (b blow) stutter(hold func(stall func()) error) {
	for end := time.Now().Add(b.length); time.Now().Before(end) && b.ctx.Err() == nil; sleep(b.ctx, 20*time.Millisecond) {
		b.must(hold(func() { sleep(b.ctx, time.Duration(b.random.Int64N(int64(700*time.Millisecond)))) }))
	}
}

// spoil does something to some of the packets that the node sends and receives.
func spoil(what, verdict string) fault {
	return func(b blow) {
		defer b.begin(what + " of %s")()
		b.must(b.network.spoil(b.node, verdict))
		b.wait()
		b.must(b.network.spoil(b.node, ""))
	}
}

func greyLinks() []fault {
	return []fault{
		spoil("lost packets", "numgen random mod 100 < 15 drop"),
		spoil("lost large packets", "meta length > 1400 drop"),
		spoil("broken connections", "numgen random mod 100 < 3 reject with tcp reset"),
		slowProcess,
	}
}

func greyServers() []fault { return append(greyLinks(), hungDisk, slowDisk, failedDisk) }

// grey is a storm in which most faults are partial.
func (p *play) grey() {
	const length = 8 * time.Second
	for _, kind := range []local.Kind{local.Meta, local.Store} {
		p.barrage(length, time.Second, p.Nodes(kind), greyServers())
		p.barrage(length, 2*time.Second, p.Nodes(kind), append(greyServers(), kill, powerCut, cutOneWay))
	}
	p.barrage(length, time.Second, p.Nodes(local.Mount), greyLinks())
}

// sick keeps one meta and one store half alive, for longer than any call may wait for them.
func (p *play) sick() {
	sleep(p.ctx, calm)
	for _, kind := range []local.Kind{local.Meta, local.Store} {
		do := pick(p.random, greyServers())
		p.once(0, p.Nodes(kind), []fault{func(b blow) { b.length = 32 * time.Second; do(b) }})
	}
}

// fences ends sessions at any moment, as an operator may, while servers are slow or fail.
func (p *play) fences() {
	const length = 8 * time.Second
	p.barrage(length, time.Second, p.Nodes(local.Mount), []fault{fence})
	for _, kind := range []local.Kind{local.Meta, local.Store} {
		p.barrage(length, 2*time.Second, p.Nodes(kind), append(greyLinks(), kill, pause))
	}
}

func fence(b blow) {
	defer b.rig.begin(history.OperatorFence, "", b.node)()
	b.await(b.ctx, recovery, healLimit, func(ctx context.Context) error {
		network, err := b.Network()
		if err != nil {
			return err
		}
		defer network.Close()
		sessions, err := admin.Clients(ctx, network, b.MetaAddresses())
		for _, s := range sessions {
			if strings.HasSuffix(s.Name, b.MountPath(b.node.Index)) {
				_, err = admin.Fence(ctx, network, b.MetaAddresses(), s.Session)
			}
		}
		return err
	})
}

// metaDrain gives a meta's seat to a spare while the others fail. Then it is removed, and
// joins as a new spare. If the cluster has no spare, this is a storm.
func (p *play) metaDrain() {
	const length = 8 * time.Second
	status, err := p.Status(p.ctx)
	if err != nil || !slices.ContainsFunc(status.Metas, func(m admin.MetaReport) bool { return m.Crew < 0 }) {
		p.storm()
		return
	}
	seated := slices.DeleteFunc(status.Metas, func(m admin.MetaReport) bool { return m.Crew < 0 })
	address := pick(p.random, seated).Address
	meta, _ := p.claim([]local.Node{{Kind: local.Meta, Index: slices.Index(p.MetaAddresses(), address)}})
	defer p.release(meta)
	state := pick(p.random, []string{"live", "dying"})
	defer p.begin("drain of a "+state+" meta", "", meta)()
	p.barrage(length, time.Second, p.Nodes(local.Meta), []fault{pause, cutOff, cutOneWay, cutLink, slowDisk, slowProcess})
	p.barrage(length, time.Second, p.Nodes(local.Store), serverFaults())
	p.barrage(length, 2*time.Second, p.Nodes(local.Mount), mountFaults())
	if state == "dying" {
		p.lane(func(random *rand.Rand) {
			sleep(p.ctx, time.Duration(random.Int64N(int64(time.Second))))
			p.must(p.Kill(meta))
		})
	}
	if !p.insist("metas", "drain", address) {
		return
	}
	removed := p.await(p.ctx, draining, healLimit, func(ctx context.Context) error {
		err := p.command(ctx, "metas", "remove", address)
		if err != nil && strings.Contains(err.Error(), "not one of the meta nodes") {
			return nil // An attempt that got no answer took effect.
		}
		return err
	})
	if p.lanes.Wait(); removed {
		p.rejoin(meta)
	}
}

// rejoin waits for a removed meta to stop, and starts a new one in its place.
func (p *play) rejoin(meta local.Node) {
	p.await(p.ctx, draining, healLimit/2, func(context.Context) error {
		if p.running(meta) {
			return fmt.Errorf("%s was removed, and still runs", meta)
		}
		return nil
	})
	p.must(errors.Join(p.Kill(meta), p.disks.wipe(meta)))
	p.mu.Lock()
	p.joined[meta] = true
	delete(p.saved, local.Meta) // It may be the removed node's.
	p.mu.Unlock()
	p.revive(p.ctx, meta)
	p.await(p.ctx, draining, healLimit, func(ctx context.Context) error {
		status, err := p.Status(ctx)
		if err == nil && len(status.Metas) != len(p.MetaAddresses()) {
			err = fmt.Errorf("%s has not joined", meta)
		}
		return err
	})
}
