package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// The promises to an operator that only whoever runs the cluster can see broken.
const (
	draining = history.Drain
	booting  = history.EarlyMount
)

// operatorRounds are in the deck only with Config.Operator, or when they are named.
func operatorRounds() []round {
	return []round{
		{"drain", 4, 25 * time.Second, (*play).drain},
		{"stuck-drain", 1, 20 * time.Second, (*play).stuckDrain},
		{"rolling", 1, 25 * time.Second, (*play).rolling},
		{"early-mount", 1, 10 * time.Second, (*play).earlyMount},
		{"new-shard", 1, 10 * time.Second, (*play).newShard},
	}
}

// command runs realmfs on this cluster, as an operator would.
func (r *rig) command(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", append(args, "--dir", r.Dir)...)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("realmfs %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

// insist repeats a command, which faults may make fail for a while.
func (p *play) insist(args ...string) bool {
	return p.await(p.ctx, draining, healLimit, func(ctx context.Context) error { return p.command(ctx, args...) })
}

// drain empties a store, dead or alive, while other servers fail. Then it loses its
// disk, and so does one more store.
func (p *play) drain() {
	const length = 8 * time.Second
	store, _ := p.claim(shuffled(p.random, p.Nodes(local.Store)))
	defer p.release(store)
	state := pick(p.random, []string{"live", "dead", "dying"})
	defer p.begin("drain of a "+state+" store", "", store)()
	p.barrage(length, time.Second, p.Nodes(local.Meta), serverFaults())
	p.barrage(length, time.Second, p.Nodes(local.Store), serverFaults())
	p.barrage(length, 2*time.Second, p.Nodes(local.Mount), mountFaults())
	switch state {
	case "dead":
		p.must(p.Kill(store))
	case "dying":
		p.lane(func(random *rand.Rand) {
			sleep(p.ctx, time.Duration(random.Int64N(int64(time.Second))))
			p.must(p.Kill(store))
		})
	}
	if !p.insist("stores", "drain", store.String()) {
		return
	}
	if p.random.IntN(2) == 0 {
		p.lanes.Wait()
		p.must(errors.Join(p.Kill(store), p.disks.wipe(store)))
		p.strike(p.random, p.Nodes(local.Store), emptyDisk)
		p.revive(p.ctx, store)
		p.insist("stores", "undrain", store.String())
		return
	}
	p.once(0, p.Nodes(local.Store), []fault{emptyDisk})
	p.replace(store)
}

// stuckDrain keeps the stores from copying to each other, so a drain must not finish.
// Its command is killed. Once they can copy again, it must finish all the same.
func (p *play) stuckDrain() {
	stores := shuffled(p.random, p.Nodes(local.Store))
	defer p.begin("drain while the stores are cut off from each other", "", stores...)()
	sleep(p.ctx, 2*time.Second) // So that even a new cluster's groups all have data.
	p.must(p.network.change(links(stores, stores), nil))
	limited, cancel := context.WithTimeout(p.ctx, 8*time.Second)
	defer cancel()
	if p.command(limited, "stores", "drain", stores[0].String()) == nil {
		p.alarm(draining, "%s was reported as drained while no store could copy from another", stores[0])
	}
	p.must(p.network.change(nil, links(stores, stores)))
	p.await(p.ctx, draining, healLimit, func(ctx context.Context) error {
		status, err := p.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Stores, admin.StoreReport.Drained) {
			err = fmt.Errorf("the drain of %s did not go on without its command", stores[0])
		}
		return err
	})
	p.insist("stores", "undrain", stores[0].String())
}

// replace removes a drained store, which must stop and stay out. Then it joins as a new one.
func (p *play) replace(store local.Node) {
	defer p.begin("removal of a store, and a new one", "", store)()
	removed := p.await(p.ctx, draining, healLimit, func(ctx context.Context) error {
		err := p.command(ctx, "stores", "remove", store.String())
		if err != nil && strings.Contains(err.Error(), "has no store") {
			return nil // An attempt that got no answer took effect.
		}
		return err
	})
	if p.lanes.Wait(); !removed {
		return
	}
	for range 2 {
		p.await(p.ctx, draining, healLimit/2, func(context.Context) error {
			if p.running(store) {
				return fmt.Errorf("%s was removed, and still runs", store)
			}
			return nil
		})
		p.must(p.Start(store))
	}
	p.must(errors.Join(p.Kill(store), p.disks.wipe(store)))
	p.revive(p.ctx, store)
}

// rolling restarts one server after another, as the guide says. The faults name
// no node, so the judge excuses no error and no delay.
func (p *play) rolling() {
	sleep(p.ctx, calm)
	for _, node := range shuffled(p.random, p.Nodes(local.Meta, local.Store)) {
		end := p.begin(history.RollingPrefix+string(node.Kind), node.String())
		p.must(errors.Join(p.Stop(node), p.Start(node)))
		healthy := p.awaitHealth()
		if end(); !healthy {
			return
		}
	}
}

// awaitHealth waits as an operator would, and so restarts no node.
func (p *play) awaitHealth() bool {
	return p.await(p.ctx, recovery, 0, func(ctx context.Context) error { return p.command(ctx, "status", "--wait", healLimit.String()) })
}

// earlyMount cuts all power, and lets the mounts come back first. They must mount,
// and a program that opens one must wait for the servers and then succeed.
func (p *play) earlyMount() {
	servers, mounts := p.Nodes(local.Meta, local.Store), p.Nodes(local.Mount)
	defer p.begin(history.PowerCutAll, "the mounts start first", p.Nodes()...)()
	p.each(p.Nodes(), p.Kill)
	p.each(servers, p.disks.cutPower)
	p.early.Store(true)
	p.each(mounts, p.Start)
	p.early.Store(false)
	for _, node := range mounts {
		path := p.MountPath(node.Index)
		p.await(p.ctx, booting, 20*time.Second, func(context.Context) error {
			if mounted, err := local.Mounted(path); err != nil || !mounted {
				return errors.Join(fmt.Errorf("%s has not mounted without its servers", node), err)
			}
			return nil
		})
		p.lane(func(*rand.Rand) {
			p.await(p.ctx, booting, 0, func(ctx context.Context) error {
				if output, err := exec.CommandContext(ctx, "ls", filepath.Join(path, history.StagesDir)).CombinedOutput(); err != nil {
					return fmt.Errorf("a listing that began before the servers did: %w: %s", err, output)
				}
				return nil
			})
		})
	}
	sleep(p.ctx, 3*time.Second)
	p.each(servers, p.Start)
	p.lanes.Wait()
}

// newShard adds one during a storm. The command may fail, and the shard come all the same.
func (p *play) newShard() {
	p.storm()
	defer p.begin("a new shard", "")()
	sleep(p.ctx, time.Duration(p.random.Int64N(int64(4*time.Second))))
	limited, cancel := context.WithTimeout(p.ctx, healLimit)
	defer cancel()
	if err := p.command(limited, "shards", "add"); err != nil {
		p.say("%v", err)
	}
}

// recordDeeds adds the cluster's audit to the record.
func (r *rig) recordDeeds(ctx context.Context) error {
	network, err := r.Network()
	if err != nil {
		return err
	}
	defer network.Close()
	e := &history.Event{Kind: history.Deeds, Start: r.recorder.Now()}
	deeds, err := admin.Audit(ctx, network, r.MetaAddresses())
	if err != nil {
		return err
	}
	for _, deed := range slices.DeleteFunc(deeds, func(d admin.Deed) bool { return d.Credential == "" || d.Refused != "" }) {
		e.Names = append(e.Names, deed.Action+" "+deed.Path+" "+deed.Snapshot)
	}
	e.End = r.recorder.Now()
	r.recorder.Add(e)
	return nil
}
