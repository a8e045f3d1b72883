package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

const upgrading = history.Upgrade

// upgradeRounds are in the deck only when they are named. They need Config.OldRelease, and a cluster can play only one, once.
func upgradeRounds() []round {
	return []round{
		{"upgrade", 1, time.Minute, (*play).calmUpgrade},
		{"upgrade-kills", 1, time.Minute, (*play).upgradeWithKills},
	}
}

func (c Config) checkUpgrade() error {
	named := slices.DeleteFunc(slices.Clone(c.Rounds), func(name string) bool { return !strings.HasPrefix(name, "upgrade") })
	if len(named) > 1 || len(named) == 1 && (c.OldRelease == "" || c.Duration != 0) {
		return errors.New("a cluster can be upgraded once, and that needs --old-release and --duration 0")
	}
	return nil
}

// upgrade takes every node to this release, back, and forward again. The last time, the mounts follow only after the
// level has risen. So each kind of node works with the others in both releases. The steps report whether to go on.
func (p *play) upgrade(replace func(node local.Node, upgraded bool) bool, finish func(flags ...string) bool) {
	roll := func(upgraded bool, kinds ...local.Kind) bool {
		return !slices.ContainsFunc(shuffled(p.random, p.Nodes(kinds...)), func(node local.Node) bool { return !replace(node, upgraded) })
	}
	const forward, back = true, false
	const old, next = level.Highest - 1, level.Highest
	_ = roll(forward) && p.hasLevels(old, old) && roll(back) && roll(forward, local.Meta, local.Store) && p.hasLevels(old, old) &&
		finish() && p.hasLevels(next, old) && roll(forward, local.Mount) && finish("--mounts") && p.hasLevels(next, next)
}

// calmUpgrade follows the runbook. Its faults name no node, so the judge excuses no error and no delay for them.
func (p *play) calmUpgrade() {
	operate := func(args ...string) bool {
		return p.await(p.ctx, upgrading, 0, func(ctx context.Context) error { return p.command(ctx, args...) })
	}
	maintenance := func(step string, node local.Node) bool {
		return node.Kind != local.Store || operate("stores", "maintenance", step, "--domain", node.String())
	}
	// The runbook begins with stores. From their first maintenance on, nothing is evened out.
	if first := p.Nodes(local.Store)[0]; !maintenance("begin", first) || !maintenance("end", first) {
		return
	}
	p.upgrade(func(node local.Node, upgraded bool) bool {
		p.install(node, upgraded)
		if node.Kind == local.Mount {
			return p.disturbsNothing(func() bool { return p.remountCalmly(node, upgraded) })
		}
		defer p.begin(history.RollingPrefix+string(node.Kind), node.String())()
		return p.disturbsNothing(func() bool {
			if !operate("status", "--safe-to-stop", node.String(), "--wait", healLimit.String()) || !maintenance("begin", node) {
				return false
			}
			p.must(errors.Join(p.Stop(node), p.Start(node)))
			return p.awaitHealth() && maintenance("end", node)
		})
	}, func(flags ...string) bool {
		defer sleep(p.ctx, 2*time.Second) // The load runs at the new levels.
		return p.disturbsNothing(func() bool { return operate(finishing(flags)...) })
	})
}

// upgradeWithKills kills each old program, and then the new one while it starts. It kills the command that finishes, and all the servers with it.
func (p *play) upgradeWithKills() {
	p.upgrade(func(node local.Node, upgraded bool) bool {
		name := "kill " + string(node.Kind)
		defer p.begin(name, "for another release", node)()
		p.crash(node)
		p.install(node, upgraded)
		p.must(p.Start(node))
		sleep(p.ctx, time.Duration(p.random.Int64N(int64(300*time.Millisecond))))
		p.crash(node)
		p.revive(p.ctx, node)
		return p.heal(p.ctx)
	}, func(flags ...string) bool {
		servers := p.Nodes(local.Meta, local.Store)
		defer sleep(p.ctx, 2*time.Second)
		defer p.begin("power cut of every server", "while an upgrade is finished", servers...)()
		limited, cancel := context.WithTimeout(p.ctx, time.Duration(p.random.Int64N(int64(150*time.Millisecond))))
		defer cancel()
		_ = p.command(limited, finishing(flags)...) // It may be killed at any point.
		p.each(servers, p.Kill)
		p.each(servers, p.disks.cutPower)
		for _, node := range servers {
			p.lane(func(*rand.Rand) { p.revive(p.ctx, node) })
		}
		p.lanes.Wait()
		return p.await(p.ctx, upgrading, healLimit, func(ctx context.Context) error { return p.command(ctx, finishing(flags)...) }) && p.heal(p.ctx)
	})
}

// crash kills a node, and half the time has a server lose what it had not synced.
func (p *play) crash(node local.Node) {
	if p.must(p.Kill(node)); node.Kind != local.Mount && p.random.IntN(2) == 0 {
		p.must(p.disks.cutPower(node))
	}
}

// install chooses the release of a node's next start.
func (r *rig) install(node local.Node, upgraded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.upgraded[node] = upgraded
}

func finishing(flags []string) []string { return append([]string{"upgrade", "finish"}, flags...) }

func (p *play) hasLevels(servers, mounts level.Level) bool {
	return p.await(p.ctx, upgrading, 0, func(ctx context.Context) error {
		status, err := askTimeline(ctx, p.rig, wire.UpgradeStatus)
		if err == nil && (status.Level != int32(servers) || status.MountFloor != int32(mounts)) {
			err = fmt.Errorf("the level and the mount floor are %d and %d, not %d and %d", status.Level, status.MountFloor, servers, mounts)
		}
		return err
	})
}

// disturbsNothing checks that a step moves no replica group, and has no mount open a new session.
func (p *play) disturbsNothing(step func() bool) bool {
	describe := func() (state string) {
		p.await(p.ctx, upgrading, 0, func(ctx context.Context) error {
			status, err := askTimeline(ctx, p.rig, wire.TimelineStatus)
			session, unlisted := p.newestSession(ctx)
			state = fmt.Sprintf("the newest session is %d, and the groups are ", session)
			for _, group := range status.GetMap().GetGroups() {
				state += fmt.Sprint(group.Members, group.Since)
			}
			return errors.Join(err, unlisted)
		})
		return state
	}
	before, done, after := describe(), step(), describe()
	if done && before != after && p.ctx.Err() == nil {
		p.alarm(upgrading, "before a step, %s; and after it, %s", before, after)
	}
	return done
}

func (p *play) newestSession(ctx context.Context) (id uint64, _ error) {
	list, err := askTimeline(ctx, p.rig, wire.Sessions)
	if sessions := list.GetSessions(); len(sessions) > 0 {
		id = sessions[len(sessions)-1].Session.Id
	}
	return id, err
}

func askTimeline[Q, R any](ctx context.Context, r *rig, method wire.Method[Q, R]) (*R, error) {
	network, err := r.Network()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	router, err := wire.Discover(ctx, wire.NewNode(network), r.MetaAddresses())
	if err != nil {
		return nil, err
	}
	return method.Ask(ctx, router, realm.Timeline, new(Q))
}
