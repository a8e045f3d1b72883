package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/placement"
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
	// ByAddress has what is known of the stores that the manifest or the notes name. See AskHolders.
	ByAddress Notes
	// AcceptMissingData allows a backup that has expired, or has gone without repair through the loss of stores.
	AcceptMissingData bool
	// SetAside allows nodes that still have metadata.
	SetAside bool
}

// Why Check refuses.
var (
	ErrForeign    = errors.New("it is of another cluster")
	ErrFewStores  = errors.New("more than half of the stores must say which backups have expired and which credentials are revoked")
	ErrExpired    = errors.New("it has expired, so the stores may have deleted some of its file data")
	ErrUnrepaired = errors.New("its file data has not been repaired since a recovery, so some may be gone")
	ErrNotEmpty   = errors.New("it still has metadata, which may be newer than the backup")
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
	if lost := r.lostWithoutRepair(); lost >= placement.Replicas && !r.AcceptMissingData {
		return fmt.Errorf("%d stores that held its data are silent or have new disks, and %w", lost, ErrUnrepaired)
	}
	return nil
}

// holders returns nil unless a recovery has dropped the backup from the list. No shard names its versions
// from then on, so they stay on the stores that had them. If no disk is left to say which, those are the manifest's.
func (r *Restore) holders() (addresses []string) {
	isDropped := false
	for _, note := range r.Notes {
		if note.GetCluster() == r.Manifest.Roster.Id && wire.BackupExpired(note.Repaired, r.Manifest.Backup.Position) {
			isDropped, addresses = true, union(addresses, note.Holders)
		}
	}
	if isDropped && len(addresses) == 0 {
		return r.Manifest.Stores
	}
	return addresses
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// AskHolders fills in ByAddress, from Notes that AskStores has given. Stores may have been added since the backup.
func (r *Restore) AskHolders(ctx context.Context, network wire.Network) {
	others := slices.DeleteFunc(slices.Clone(r.holders()), func(address string) bool { _, asked := r.Notes[address]; return asked })
	r.ByAddress = askUntil(ctx, network, others, func(notes Notes) bool { return len(others) == 0 || notes.mostHaveTold() })
	maps.Copy(r.ByAddress, r.Notes)
}

// lostWithoutRepair counts the holders that are silent or have new disks. After the restore of an older
// backup the holders are those of its map, so a new disk counts in the manifest's stores too.
func (r *Restore) lostWithoutRepair() (lost int) {
	holders := r.holders()
	if len(holders) == 0 {
		return 0
	}
	for _, address := range union(holders, r.Manifest.Stores) {
		note := r.ByAddress[address]
		isSilent := note.GetCluster() != r.Manifest.Roster.Id
		if isSilent && slices.Contains(holders, address) || wire.BackupExpired(note.GetFirst(), r.Manifest.Backup.Position) {
			lost++
		}
	}
	return lost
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
