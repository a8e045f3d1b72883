package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Node is a meta node whose data directory is to be restored.
type Node struct {
	Address string
	Files   vfs.FS
	Dir     string
}

// Restore is the restore of a backup to some meta nodes, which must be stopped.
type Restore struct {
	*Backup
	Nodes []Node
	Notes Notes
	// AcceptMissingData allows a backup that has expired.
	AcceptMissingData bool
	// SetAside allows nodes that still have metadata.
	SetAside bool
}

// Why Check refuses.
var (
	ErrForeign   = errors.New("it is of another cluster")
	ErrFewStores = errors.New("more than half of the stores must say which backups have expired and which credentials are revoked")
	ErrExpired   = errors.New("it has expired, so the stores may have deleted some of its file data")
	ErrNotEmpty  = errors.New("it still has metadata, which may be newer than the backup")
)

// Check says why the backup must not be restored, if it must not. It changes nothing.
func (r *Restore) Check() error {
	if err := r.checkNotes(); err != nil {
		return fmt.Errorf("cannot restore %s: %w", r.Path, err)
	}
	if err := roster.Level(r.roster()).Check(); err != nil {
		return fmt.Errorf("cannot restore %s, since the cluster has been upgraded: %w", r.Path, err)
	}
	for _, node := range r.Nodes {
		if !slices.Contains(r.Manifest.Roster.Metas, node.Address) {
			return fmt.Errorf("the backup in %s knows no meta node %s, only %v", r.Path, node.Address, r.Manifest.Roster.Metas)
		}
		if !r.SetAside && replica.HoldsData(node.Files, node.Dir) {
			return fmt.Errorf("cannot restore into %s: %w", node.Dir, ErrNotEmpty)
		}
	}
	return nil
}

// roster returns the one with which the restored nodes start.
func (r *Restore) roster() *pb.Cluster {
	return roster.Restored(r.Manifest.Roster, r.Manifest.Backup.Position, r.Notes.joined(r.Manifest.Roster.Id))
}

func (r *Restore) checkNotes() error {
	cluster := r.Manifest.Roster.Id
	var silent, foreign, expired []string
	for _, name := range slices.Sorted(maps.Keys(r.Notes)) {
		switch note := r.Notes[name]; {
		case note.GetCluster() == 0:
			silent = append(silent, name)
		case note.Cluster != cluster:
			foreign = append(foreign, name)
		case wire.BackupExpired(note.Backups, r.Manifest.Backup.Position):
			expired = append(expired, name)
		}
	}
	switch most := r.Notes.mostAre(func(note *pb.StoreNote) bool { return note.Cluster == cluster }); {
	case !most && len(foreign) > 0:
		return fmt.Errorf("%w (%016x) than the store %s", ErrForeign, cluster, foreign[0])
	case !most && len(silent) > 0:
		return fmt.Errorf("%w, but %d of %d are silent or empty, such as %s", ErrFewStores, len(silent), len(r.Notes), silent[0])
	case !most:
		return ErrFewStores
	case len(expired) > 0 && !r.AcceptMissingData:
		return fmt.Errorf("the store %s says that %w", expired[0], ErrExpired)
	}
	return nil
}

// Run checks, and then rebuilds the nodes' directories. It moves aside whatever they have,
// and returns where to. If it is interrupted, it can be repeated.
func (r *Restore) Run(ctx context.Context) (aside []string, err error) {
	if err := r.Check(); err != nil {
		return nil, err
	}
	var rebuilds []*replica.Rebuild
	for _, node := range r.Nodes {
		rebuild, err := replica.Lock(node.Files, node.Dir)
		if err != nil {
			return nil, err
		}
		defer rebuild.Close()
		rebuilds = append(rebuilds, rebuild)
	}
	// All begin first, so that an interruption leaves no old data beside new.
	for _, rebuild := range rebuilds {
		path, err := rebuild.Begin()
		if err != nil {
			return aside, err
		}
		if path != "" {
			aside = append(aside, path)
		}
	}
	restored := r.roster()
	for i, rebuild := range rebuilds {
		if err := rebuild.Finish(ctx, restored, r.Nodes[i].Address, r.pages); err != nil {
			return aside, fmt.Errorf("restoring %s, which can be repeated: %w", r.Nodes[i].Dir, err)
		}
	}
	return aside, nil
}
