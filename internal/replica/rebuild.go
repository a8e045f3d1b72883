package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/replica/scrub"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// restoringDir is where a directory's new data is built. No host starts while it exists,
// because nodes that seem empty would found a new cluster.
const restoringDir = "restoring"

// Rebuild fills one node's data directory from a backup. Its steps are Lock, Begin and
// Finish, and all can be repeated after a crash.
//
// The result depends only on the backup, so a crew's members can be rebuilt on separate
// machines. To the groups it looks like a forced recovery that has kept no member: they
// begin a new era, and a member that returns with its old disk is not let in.
type Rebuild struct {
	files vfs.FS
	dir   string
	lock  io.Closer
}

// Owner returns the cluster whose data a directory holds, or 0. It also reports whether
// the directory holds any data, readable or not.
func Owner(files vfs.FS, dir string) (cluster uint64, occupied bool) {
	d := &disk{fs: scrub.Wrap(files), dir: files.PathJoin(dir, dataDir)}
	if _, err := files.Stat(d.dir); errors.Is(err, fs.ErrNotExist) {
		return 0, false
	}
	data, _ := d.readFile(identityFile) // What cannot be read names no cluster.
	id, _ := decodeIdentity(data)
	return id.GetRoster().GetId(), true
}

// Lock makes the directory if it is missing, and fails if a node is running on it.
func Lock(files vfs.FS, dir string) (*Rebuild, error) {
	lock, err := lockDir(files, dir)
	if err != nil {
		return nil, err
	}
	return &Rebuild{files, dir, lock}, nil
}

// Close releases the directory.
func (r *Rebuild) Close() error { return r.lock.Close() }

// Begin makes the directory unusable until Finish. If it has data, Begin moves that
// aside, and returns where to.
func (r *Rebuild) Begin() (aside string, err error) {
	building := r.files.PathJoin(r.dir, restoringDir)
	if err := makeDir(r.files, building); err != nil {
		return "", err
	}
	if err := r.files.RemoveAll(r.files.PathJoin(building, dataDir)); err != nil {
		return "", err
	}
	if _, occupied := Owner(r.files, r.dir); !occupied {
		return "", nil
	}
	return moveAside(r.files, r.dir, "replaced")
}

// Finish writes the state of the groups that the node at an address hosts, and puts it in place.
func (r *Rebuild) Finish(ctx context.Context, manifest *pb.BackupManifest, address string, read func(realm.Shard) iter.Seq2[*pb.CutPage, error]) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// The roster outranks those that were made soon after the backup, and the node's flags.
	restored, taken := proto.CloneOf(manifest.Roster), time.Unix(0, manifest.Backup.Time)
	restored.Version = realm.NextEra(taken, restored.Version)
	building := r.files.PathJoin(r.dir, restoringDir)
	d, err := openDisk(ctx, Config{FS: r.files, Dir: building, Self: address, Founding: restored, Log: slog.New(slog.DiscardHandler)}, fail)
	if err != nil {
		return err
	}
	crew, _ := roster.Seat(restored, address)
	for _, group := range crew.GetGroups() {
		if err := d.fill(ctx, realm.Shard(group), read(realm.Shard(group))); err != nil {
			return errors.Join(fmt.Errorf("restoring group %d: %w", group, err), d.close())
		}
	}
	err = flush(ctx, d.state)
	if err == nil && crew != nil {
		err = d.changeIdentity(func(id *pb.MetaIdentity) error {
			id.Cluster, id.Blank = restored.Id, false
			id.Era = &pb.Era{Number: uint64(taken.UnixMicro()), Backup: manifest.Backup.Position}
			return nil
		})
	}
	if err := errors.Join(err, d.close()); err != nil {
		return err
	}
	if err := r.files.Rename(d.dir, r.files.PathJoin(r.dir, dataDir)); err != nil {
		return err
	}
	if err := durable.SyncDir(r.files, r.dir); err != nil {
		return err
	}
	return errors.Join(r.files.RemoveAll(building), durable.SyncDir(r.files, r.dir))
}

// fill writes a group's state. The group's Raft log starts after the index of the cut,
// because machines use indexes in their keys.
func (d *disk) fill(ctx context.Context, group realm.Shard, pages iter.Seq2[*pb.CutPage, error]) error {
	const term = 1
	prefix := Prefix(group)
	for page, err := range pages {
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		batch := d.state.NewBatch() // Adding to a batch without an index cannot fail.
		_ = batch.Set(appliedKey(group), encodePair(term, page.Index), nil)
		for rest := page.Records; len(rest) > 0; {
			key, keySize := protowire.ConsumeBytes(rest)
			value, valueSize := protowire.ConsumeBytes(rest[max(keySize, 0):])
			if !bytes.HasPrefix(key, prefix) || valueSize < 0 {
				return errors.New("a key is of another group, or has no value")
			}
			_ = batch.Set(key, value, nil)
			rest = rest[keySize+valueSize:]
		}
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}
