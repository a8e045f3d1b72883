package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

const (
	// restores is how many of the last backups a run restores.
	restores = 3
	// keptBackups leaves room for attempts that fail after their backup has become complete.
	keptBackups = restores + 3
)

// backup is one that succeeded.
type backup struct {
	Path string `json:"path"`
	name string // In the record.
}

// backUpInTurn makes one backup after another while faults are injected. It stops well before
// the load does, so that much changes after the last one.
func (r *rig) backUpInTurn(ctx context.Context) {
	end := time.Now().Add(r.config.Duration * 3 / 4)
	for n := 1; ctx.Err() == nil && time.Now().Before(end); n++ {
		made := backup{name: strconv.Itoa(n)}
		e := &history.Event{Kind: history.Backup, Name: made.name, Start: r.recorder.Now()}
		output, err := exec.CommandContext(ctx, "/proc/self/exe", "backup", "create", "--dir", r.Dir, "--json",
			"--to", filepath.Join(r.Dir, "vault"), "--keep", strconv.Itoa(keptBackups)).Output()
		e.End = r.recorder.Now()
		if err == nil {
			r.must(json.Unmarshal(output, &made))
			r.backups = append(r.backups, made)
		} else {
			e.Err = err.Error() // A fault may make a backup fail.
		}
		r.recorder.Add(e)
		sleep(ctx, 4*time.Second)
	}
}

// restoreBackups follows the deletion of everything. It restores the last backups, not in their
// order, and has each read through mounts that stayed up. Then it deletes everything again.
func (r *rig) restoreBackups(ctx context.Context) bool {
	if len(r.backups) < restores {
		r.alarm(history.Backups, "only %d backups succeeded", len(r.backups))
		return false
	}
	sleep(ctx, 10*time.Second) // The stores delete what no backup holds.
	last := r.backups[len(r.backups)-restores:]
	for _, b := range slices.Concat(last[1:], last[:1]) {
		if !r.restore(ctx, b) || !r.onAllMounts(ctx, "audit", "--readers", "8", "--record", r.record("restored-"+b.name)) ||
			!r.heal(ctx) || !r.await(ctx, history.Backups, 0, r.fsck) {
			return false
		}
	}
	return r.succeeds(ctx, "accept-recovery") && r.onAllMounts(ctx, "clear") && r.await(ctx, history.Backups, 0, r.releaseBackups)
}

func (r *rig) succeeds(ctx context.Context, args ...string) bool {
	return r.await(ctx, history.Backups, 0, func(ctx context.Context) error { return r.command(ctx, args...) })
}

// restore destroys the disk of every meta, and brings the cluster back from a backup.
func (r *rig) restore(ctx context.Context, b backup) bool {
	r.say("restoring backup %s", b.name)
	now, metas := r.recorder.Now(), r.Nodes(local.Meta)
	r.recorder.Add(&history.Event{Kind: history.Restore, Name: b.name, Start: now, End: now})
	r.each(metas, r.Kill)
	r.each(metas, r.disks.wipe)
	for _, node := range metas {
		args := []string{"backup", "restore", "--yes", "--from", b.Path, "--data", r.DataDir(node), "--advertise", r.Address(node), "--credential", r.Credential()}
		if output, err := exec.CommandContext(ctx, "/proc/self/exe", args...).CombinedOutput(); err != nil {
			r.alarm(history.Backups, "restoring %s from %s failed: %v: %s", node, b.Path, err, output)
			return false
		}
	}
	r.each(metas, r.Start)
	return r.heal(ctx)
}

func (r *rig) releaseBackups(ctx context.Context) error {
	status, err := r.Status(ctx)
	if err != nil {
		return err
	}
	for _, kept := range status.Backups {
		if err := r.command(ctx, "backup", "release", fmt.Sprint(kept.Number), "--yes"); err != nil {
			return err
		}
	}
	return nil
}
