package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// backedUp says when the newest backup was asked for, and when its command ended.
type backedUp struct{ start, end history.Time }

func (r *rig) vault() string { return filepath.Join(r.Dir, "vault") }

// backups makes some during a storm, and kills some of their commands. The last one succeeds.
func (p *play) backups() {
	p.storm()
	p.lane(func(random *rand.Rand) {
		create := func(ctx context.Context) error {
			p.backup.start = p.recorder.Now()
			err := p.command(ctx, "backup", "create", "--to", p.vault(), "--keep", "1")
			p.backup.end = p.recorder.Now()
			return err
		}
		for range 3 {
			limited, cancel := context.WithTimeout(p.ctx, time.Duration(random.Int64N(int64(time.Second))))
			_ = create(limited) // It may be killed at any point.
			cancel()
			sleep(p.ctx, time.Duration(random.Int64N(int64(2*time.Second))))
		}
		p.await(p.ctx, history.Backups, healLimit, create)
	})
}

// restoreBackup destroys every meta's disk, restores the newest backup, and reads what it holds.
// By now all of that has been deleted, so the stores have only what they keep for the backup.
func (r *rig) restoreBackup(ctx context.Context) bool {
	once := func(args ...string) bool {
		return r.await(ctx, history.Backups, 0, func(ctx context.Context) error { return r.command(ctx, args...) })
	}
	var number string
	if !r.await(ctx, space, freeLimit, func(ctx context.Context) (err error) { number, err = r.holdsOnlyBackup(ctx); return err }) {
		return false
	}
	end := r.begin("loss of every meta's disk", "", r.Nodes()...)
	r.each(r.Nodes(local.Mount), r.Stop)
	r.each(r.Nodes(), r.Kill)
	r.each(r.Nodes(local.Meta), r.disks.wipe)
	restored := once("backup", "restore", "--from", r.vault(), "--yes")
	if restored {
		r.each(r.Nodes(), func(node local.Node) error { r.revive(ctx, node); return nil })
		if restored = r.heal(ctx); !restored && ctx.Err() == nil {
			r.alarm(history.Backups, "the restored cluster did not become healthy")
		}
	}
	end()
	return restored && r.await(ctx, history.Backups, 0, r.fsck) && r.await(ctx, history.Backups, 0, r.readRestored) &&
		once("accept-recovery") && once("backup", "expire", number, "--yes")
}

// holdsOnlyBackup passes once nothing more waits to be freed, and returns the backup's number.
func (r *rig) holdsOnlyBackup(ctx context.Context) (number string, _ error) {
	status, err := r.Status(ctx)
	if err != nil || status.LastBackup == nil {
		return "", errors.Join(errors.New("status shows no backup"), err)
	}
	if err = r.holdsOnly(ctx, status, status.StoredBytes); err == nil {
		r.say("the stores keep %d bytes for the backup, and status counts %d", status.StoredBytes, status.BackupBytes)
	}
	return fmt.Sprint(status.LastBackup.Number), err
}

// readRestored records the tree and its snapshots as if they had been read while the backup was made.
func (r *rig) readRestored(ctx context.Context) error {
	path := filepath.Join(r.Dir, "restored.jsonl")
	if err := r.onMounts(ctx, "audit", "--record", path).Run(); err != nil {
		return err
	}
	events, err := history.ReadFiles(path)
	for _, e := range events {
		if e.Stage == "" && e.Reel == "" && slices.Contains([]history.Kind{history.Audit, history.List, history.Review}, e.Kind) {
			e.Mount, e.Start, e.End = history.Restored, r.backup.start, r.backup.end
			r.recorder.Add(e)
		}
	}
	return errors.Join(err, os.Remove(path))
}
