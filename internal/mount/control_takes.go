package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

func (r controlled) Accept(files []control.Seen) error {
	found, err := r.unchanged(files)
	if err != nil {
		return err
	} else if slices.ContainsFunc(found, func(file client.Attr) bool { return !r.isRootOr(file.UID) && !mayAccess(r.caller, file, fuse.W_OK) }) {
		return syscall.EACCES
	}
	return sideBySide(len(files), func(i int) error {
		acceptance := files[i].Provenance.Acceptance
		acceptance.UID = r.caller.Uid
		return r.client.Accept(r.ctx, found[i], acceptance)
	})
}

func (r controlled) SetProvenance(files []control.Seen) error {
	found, err := r.unchanged(files)
	if err != nil {
		return err
	} else if slices.ContainsFunc(found, func(file client.Attr) bool { return !r.isRootOr(file.UID) }) {
		return syscall.EPERM
	}
	return sideBySide(len(files), func(i int) error { return r.client.SetProvenance(r.ctx, found[i], files[i].Provenance) })
}

// unchanged gives EAGAIN unless each name still has the contents that the caller has seen.
func (r controlled) unchanged(files []control.Seen) ([]client.Attr, error) {
	if len(files) > control.MaxSeen {
		return nil, syscall.E2BIG
	} else if _, err := r.dir(fuse.X_OK); err != nil {
		return nil, err
	}
	found := make([]client.Attr, len(files))
	return found, sideBySide(len(files), func(i int) error {
		seen := files[i]
		file, err := r.client.Lookup(r.ctx, client.Place{Dir: r.here(), Name: string(seen.Name)})
		if client.Errno(err) == syscall.ENOENT || err == nil && (file.Node.Ino != seen.Ino || file.Generation != seen.Generation || file.Dirty) {
			return syscall.EAGAIN
		}
		found[i] = file
		return err
	})
}

// sideBySide lets some calls share their round trips and their commits.
func sideBySide(count int, call func(i int) error) error {
	var calls errgroup.Group
	for i := range count {
		calls.Go(func() error { return call(i) })
	}
	return calls.Wait()
}

// PinInput asks for no more than Pin does.
func (r controlled) PinInput() (uint64, error) {
	pinned, release, err := r.client.Pin(r.ctx, r.here())
	if err == nil {
		r.dirs.get(r.handle).setDraft(&draft{pinned.Snapshot, release})
	}
	return pinned.Snapshot, err
}

func (r controlled) ChangeTake(deed client.TakeDeed, take client.Take) error {
	if _, err := r.dir(fuse.W_OK | fuse.X_OK); err != nil {
		return err
	} else if len(take.Inputs) > wire.MaxInputs {
		return syscall.E2BIG
	} else if deed != client.BeginTake {
		take.Inputs, take.Links = nil, nil
	} else if err := r.vouchFor(&take); err != nil {
		return err
	}
	return r.client.ChangeTake(client.AsUser(r.ctx, r.caller.Uid), r.here(), deed, take)
}

func (r controlled) HasLosses(shard realm.Shard) (bool, error) {
	return r.client.HasLosses(r.ctx, shard)
}
