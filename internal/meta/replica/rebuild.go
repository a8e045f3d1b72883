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

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

const (
	// restoringDir is where a directory's new data is built.
	restoringDir   = "restoring"
	replacedPrefix = "replaced-"
)

func checkNotRestoring(config Config) error {
	if _, err := config.FS.Stat(config.FS.PathJoin(config.Dir, restoringDir)); err == nil {
		return errors.New("a restore was interrupted: repeat 'realmfs backup restore'")
	}
	return nil
}

// Rebuild fills one node's data directory from a backup. Its steps are Lock, Begin and
// Finish, and all can be repeated after a crash.
//
// Each node is rebuilt by itself. restored.go says how a crew of such nodes starts.
type Rebuild struct {
	files vfs.FS
	dir   string
	lock  io.Closer
}

// HoldsData reports whether a directory has metadata that no backup has, or may have. That of
// a node that has never been part of a crew, or not since it was restored, does not count.
func HoldsData(files vfs.FS, dir string) bool {
	data := files.PathJoin(dir, dataDir)
	if names, err := files.List(data); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return false
	}
	id, err := readIdentity(files, data)
	return err != nil || id.Cluster != 0 && !awaitsEra(id)
}

// Lock makes the directory if it is missing, and fails if a node is running on it.
func Lock(files vfs.FS, dir string) (*Rebuild, error) {
	lock, err := lockDir(files, dir)
	if err != nil {
		return nil, err
	}
	return &Rebuild{files, dir, lock}, nil
}

// Close unlocks the directory.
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
	if _, err := r.files.Stat(r.files.PathJoin(r.dir, dataDir)); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return moveAside(r.files, r.dir, replacedPrefix)
}

// Finish writes the state of the groups that the node at an address hosts, and puts it in place.
// The roster comes from roster.Restored.
func (r *Rebuild) Finish(ctx context.Context, restored *pb.Cluster, address string, read func(realm.Shard) iter.Seq2[*pb.CutPage, error]) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	building := r.files.PathJoin(r.dir, restoringDir)
	d, err := openDisk(ctx, Config{FS: r.files, Dir: building, Self: address, Founding: restored, Log: slog.New(slog.DiscardHandler)}, &watchdog{}, fail)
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
			id.Cluster, id.Blank, id.Restored = restored.Id, false, true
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

// fill writes a group's state. The group's Raft log starts after the cut's last command.
func (d *disk) fill(ctx context.Context, group realm.Shard, pages iter.Seq2[*pb.CutPage, error]) error {
	prefix := Prefix(group)
	for page, err := range pages {
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		batch := d.state.NewBatch() // Adding to a batch without an index cannot fail.
		_ = batch.Set(appliedKey(group), encodePair(page.Term, page.Index), nil)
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
