package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Node is a meta node whose data directory is to be restored.
type Node struct {
	Address string
	Files   vfs.FS
	Dir     string
}

// Notes holds what stores remember, by their names.
type Notes map[string]*pb.StoreNote

// ErrReleased means that the stores may have deleted some of a backup's file data.
var ErrReleased = errors.New("it has been released, so the stores may have deleted some of its file data")

// AskStores collects the notes of the backup's stores. Stores that are down, or have
// restarted since the loss, give none.
func (b *Backup) AskStores(ctx context.Context, network wire.Network) Notes {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	cluster, node := b.Manifest.Roster.Id, wire.NewNode(network)
	node.SetCluster(cluster)
	var calls sync.WaitGroup
	var mu sync.Mutex
	notes := Notes{}
	for _, address := range b.Manifest.Stores {
		calls.Go(func() {
			note, err := wire.StoreNote.Call(ctx, node, address, &pb.Empty{})
			if wire.Is(err, pb.Failure_WRONG_CLUSTER) {
				note = &pb.StoreNote{Cluster: ^cluster} // Any other id will do.
			} else if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			notes["the store at "+address] = note
		})
	}
	calls.Wait()
	return notes
}

// Check says why the backup must not be restored to these nodes, if it must not. It
// returns how many stores have confirmed that it is of their cluster.
func (b *Backup) Check(nodes []Node, notes Notes) (confirmed int, err error) {
	cluster := b.Manifest.Roster.Id
	var stranger, released string
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		switch note := notes[name]; {
		case note.Cluster == cluster && wire.BackupReleased(note.Backups, b.Manifest.Backup.Position):
			confirmed, released = confirmed+1, name
		case note.Cluster == cluster:
			confirmed++
		case note.Cluster != 0:
			stranger = name
		}
	}
	for _, node := range nodes {
		if owner, _ := replica.Owner(node.Files, node.Dir); owner != 0 && owner != cluster {
			stranger = node.Dir
		}
	}
	// The stores decide. Meta nodes that were started empty have founded a cluster of their own.
	if confirmed == 0 && stranger != "" {
		return 0, fmt.Errorf("the backup in %s is of another cluster (%016x) than %s", b.Path, cluster, stranger)
	}
	for _, node := range nodes {
		if !slices.Contains(b.Manifest.Roster.Metas, node.Address) {
			return 0, fmt.Errorf("the backup in %s knows no meta node %s, only %v", b.Path, node.Address, b.Manifest.Roster.Metas)
		}
	}
	if released != "" {
		return confirmed, fmt.Errorf("the backup in %s is too old, says %s: %w", b.Path, released, ErrReleased)
	}
	return confirmed, nil
}

// Restore rebuilds the nodes' directories, which Check must have accepted. It moves aside
// the data that they have, and returns where to. If it is interrupted, it can be repeated.
func (b *Backup) Restore(ctx context.Context, nodes []Node) (aside []string, err error) {
	var rebuilds []*replica.Rebuild
	for _, node := range nodes {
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
	for i, rebuild := range rebuilds {
		if err := rebuild.Finish(ctx, b.Manifest, nodes[i].Address, b.pages); err != nil {
			return aside, fmt.Errorf("restoring %s, which can be repeated: %w", nodes[i].Dir, err)
		}
	}
	return aside, nil
}
