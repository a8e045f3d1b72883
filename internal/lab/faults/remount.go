package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// remountRounds are in the deck only when they are named.
func remountRounds() []round {
	return []round{
		{"remount", 1, 25 * time.Second, (*play).calmRemounts},
		{"remount-faults", 1, 25 * time.Second, (*play).remountsBesideFaults},
		{"remount-kills", 1, 25 * time.Second, (*play).interruptedRemounts},
	}
}

const remountsLength = 20 * time.Second

// remount has a release take over a mount, and returns for how long that held calls back.
// It is a fault that names no node, so the judge excuses no error, no loss and no delay for it.
func (p *play) remount(ctx context.Context, node local.Node, upgraded bool) (paused time.Duration, _ error) {
	defer p.begin(history.RollingPrefix+string(node.Kind), node.String())()
	args := []string{fmt.Sprint("/proc/", os.Getpid(), "/exe"), "remount", "--json", p.MountPath(node.Index)}
	if !upgraded {
		args[0] = cmp.Or(p.config.OldRelease, args[0])
	}
	output, err := exec.CommandContext(ctx, args[0], args[1:]...).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("realmfs remount: %w: %s", err, output)
	}
	var report struct {
		Paused float64 `json:"paused_seconds"`
	}
	err = json.Unmarshal(output, &report)
	return time.Duration(report.Paused * float64(time.Second)), err
}

// remountCalmly demands that the first try succeeds, within a second and with the same session.
func (p *play) remountCalmly(node local.Node, upgraded bool) bool {
	return p.await(p.ctx, upgrading, 0, func(ctx context.Context) error {
		before, unlistedBefore := p.newestSession(ctx)
		paused, err := p.remount(ctx, node, upgraded)
		after, unlistedAfter := p.newestSession(ctx)
		if err = errors.Join(unlistedBefore, err, unlistedAfter); err == nil && (paused > time.Second || before != after) {
			err = fmt.Errorf("the remount of %v held calls back for %v, and the newest session went from %d to %d", node, paused, before, after)
		}
		return err
	})
}

func (p *play) calmRemounts() {
	for end := time.Now().Add(remountsLength); time.Now().Before(end) && p.remountCalmly(pick(p.random, p.Nodes(local.Mount)), true); {
		sleep(p.ctx, 100*time.Millisecond)
	}
}

// remountsBesideFaults accepts a refusal, and nothing else.
func (p *play) remountsBesideFaults() {
	p.barrage(remountsLength, 2*time.Second, p.Nodes(local.Meta), serverFaults())
	p.barrage(remountsLength, 2*time.Second, p.Nodes(local.Store), serverFaults())
	end := time.Now().Add(remountsLength)
	for _, node := range p.Nodes(local.Mount) {
		p.lane(func(random *rand.Rand) {
			for p.ctx.Err() == nil && time.Now().Before(end) {
				_, err := p.remount(p.ctx, node, true)
				if err != nil && p.ctx.Err() == nil && !strings.Contains(err.Error(), "try again") {
					p.alarm(upgrading, "%v", err)
				}
				sleep(p.ctx, time.Duration(random.Int64N(int64(2*time.Second))))
			}
		})
	}
	p.lanes.Wait()
}

// interruptedRemounts kills, pauses and cuts off mounts while they are being remounted.
func (p *play) interruptedRemounts() {
	during := func(hurt fault) fault {
		return func(b blow) {
			var command sync.WaitGroup
			command.Go(func() { _, _ = p.remount(b.ctx, b.node, true) }) // It may fail. The judge excuses only what the fault alone would.
			sleep(b.ctx, time.Duration(b.random.Int64N(int64(400*time.Millisecond))))
			b.length /= 4
			hurt(b)
			command.Wait()
		}
	}
	for range 2 {
		p.barrage(remountsLength, 500*time.Millisecond, p.Nodes(local.Mount), []fault{during(kill), during(pause), during(pause), during(cutOff)})
	}
}
