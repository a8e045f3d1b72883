package mount

import (
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func (r controlled) UID() uint32 { return r.caller.Uid }

func (r controlled) at(name string) client.Place { return client.Place{Dir: r.node.ID, Name: name} }

// dir returns the directory's attributes, if it is live and the caller has this access.
func (r controlled) dir(want uint32) (client.Attr, error) {
	if r.node.ID.ReadOnly() {
		return client.Attr{}, syscall.EROFS
	}
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Latest)
	if err == nil && !mayAccess(r.caller, attr, want) {
		err = syscall.EACCES
	}
	return attr, err
}

func (r controlled) FindSnapshot(name string) (client.Snapshot, error) {
	if _, err := r.dir(fuse.X_OK); err != nil {
		return client.Snapshot{}, err
	}
	return r.client.FindSnapshot(r.ctx, r.node.ID, name)
}

// snapshot returns one that holds the directory, if the caller may see the directory in it.
func (r controlled) snapshot(sequence uint64) (client.Snapshot, error) {
	snapshot, err := r.client.SnapshotBySequence(r.ctx, r.node.ID, sequence)
	if err == nil {
		err = r.checkGuards(snapshot)
	}
	return snapshot, err
}

// metered leaves out root and the mount's own user, who could end the mount anyway. So no diff is too large for them.
func (r controlled) metered(reserve func(int) error) func(int) error {
	if r.isRootOr(uint32(os.Geteuid())) {
		return nil
	}
	return reserve
}

func (r controlled) Diff(name string, from, to uint64, options client.DiffOptions) ([]client.Change, error) {
	if _, err := r.dir(fuse.X_OK); err != nil {
		return nil, err
	}
	if options.Fingerprint != nil { // It also covers the directories that the caller may not list.
		if err := r.mayRollBack(); err != nil {
			return nil, err
		}
	}
	for _, sequence := range []uint64{from, to} {
		if sequence == 0 || r.caller.Uid == 0 {
			continue
		}
		if _, err := r.snapshot(sequence); err != nil {
			return nil, err
		}
	}
	options.Reserve = r.metered(options.Reserve)
	var cannotTell atomic.Bool
	if r.caller.Uid != 0 {
		lacksGroups := options.Fingerprint == nil && !r.caller.seen && slices.Contains(r.caller.groups, control.Unproved)
		options.MayList = func(dir client.Attr) bool {
			may := mayAccess(r.caller, dir, fuse.R_OK|fuse.X_OK)
			if !may && lacksGroups && dir.Mode&0o77 != 0 {
				cannotTell.Store(true)
			}
			return may
		}
		// A preview must leave out nothing that the rollback takes back, and no diff what the caller can probably read.
		options.Mention = func(dir client.Attr) bool {
			groups := append([]uint32{r.caller.Gid}, r.caller.groups...)
			return options.Fingerprint != nil || dir.Access().AllowsKnown(r.caller.Uid, groups, fuse.R_OK|fuse.X_OK)
		}
	}
	changes, err := r.client.Diff(r.ctx, r.at(name), from, to, options)
	if cannotTell.Load() {
		return nil, control.ErrUnprovedGroups
	}
	return changes, err
}

// mayRollBack asks for more than the right to write, since a rollback changes everyone's files.
func (r controlled) mayRollBack() error {
	dir, err := r.dir(fuse.X_OK)
	if err == nil && !r.isRootOr(dir.UID) {
		return syscall.EPERM
	}
	return err
}

func (r controlled) Recall(name, id string) (client.Restored, error) {
	if _, err := r.dir(fuse.X_OK); err != nil {
		return client.Restored{}, err
	}
	return r.client.Recall(r.ctx, r.at(name), id)
}

func (r controlled) Rollback(name string, to uint64, options client.RestoreOptions) (client.Snapshot, error) {
	if err := r.mayRollBack(); err != nil {
		return client.Snapshot{}, err
	}
	snapshot, err := r.snapshot(to)
	if err != nil {
		return client.Snapshot{}, err
	}
	if err := r.offerMappedWrites(); err != nil {
		return client.Snapshot{}, err
	}
	defer r.forgetAttr(r.node)
	options.UID, options.Limited, options.Groups = r.caller.Uid, r.caller.Uid != 0, append([]uint32{r.caller.Gid}, r.caller.groups...)
	options.Flush, options.Reserve = client.RollbackFlush, r.metered(options.Reserve)
	return r.client.Rollback(r.ctx, r.at(name), snapshot, options)
}

// Offer asks for what reading the source through .snap would. The clone keeps all
// owners and modes, so it shows nobody more than the snapshot does.
func (r controlled) Offer(name string, from uint64) (source control.Source, err error) {
	if _, err := r.dir(fuse.X_OK); err != nil {
		return source, err
	}
	if source.Snapshot, err = r.snapshot(from); err != nil {
		return source, err
	}
	then, err := r.client.Stat(r.ctx, client.Node{Snapshot: from, Ino: r.node.ID.Ino}, client.Latest)
	if err == nil && !mayAccess(r.caller, then, fuse.X_OK) {
		err = syscall.EACCES
	}
	source.At, source.Attr = r.at(name), then
	if err == nil && name != "" {
		source.Attr, err = r.client.Lookup(r.ctx, client.Place{Dir: then.Node, Name: name})
	}
	return source, err
}

func (r controlled) Clone(source control.Source, name string, options client.RestoreOptions) error {
	dir, err := r.dir(fuse.W_OK | fuse.X_OK)
	if err != nil {
		return err
	} else if !mayPlant(r.caller, source.Attr, dir) {
		return syscall.EPERM
	}
	defer r.forgetAttr(r.node)
	options.UID = r.caller.Uid
	return r.client.Clone(r.ctx, source.At, source.Snapshot, r.at(name), options)
}
