package mount

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

// This file implements control.Remover. To the kernel it is as if another client had made these changes.

// A shard hears of a file's last close a moment after its writer has gone on. Until then it takes the file for being written.
const (
	closePatience = 5 * time.Second
	closePoll     = 50 * time.Millisecond
)

func (r controlled) RemoveFiles(after string, files []control.Listed, limit int, below *client.Subtree) ([]error, error) {
	ctx, err := r.prepareRemoval()
	var page client.Page
	if err == nil && len(files) > 1 { // It spares a lookup for each.
		page, err = r.client.List(r.ctx, r.here(), after, limit, true)
	}
	if err != nil {
		return nil, err
	}
	outcomes := make([]error, len(files))
	var removals sync.WaitGroup
	for i, file := range files {
		var listed *client.Attr
		if at := slices.IndexFunc(page.Entries, func(entry client.Entry) bool { return entry.Name == file.Name }); at >= 0 {
			listed = page.Entries[at].Attr
		}
		removals.Go(func() {
			outcomes[i] = r.ifUnchanged(file, listed, below, func(victim *client.Expected) error {
				return r.client.RemoveIf(ctx, r.at(file.Name), false, victim)
			})
		})
	}
	removals.Wait()
	return outcomes, nil
}

func (r controlled) Replace(old control.Listed, with string, below *client.Subtree) error {
	ctx, err := r.prepareRemoval()
	if err != nil {
		return err
	} else if r.isFixed(with) {
		return syscall.EBUSY
	}
	return r.ifUnchanged(old, nil, below, func(target *client.Expected) error {
		return r.client.RenameIf(ctx, r.at(with), r.at(old.Name), 0, nil, target)
	})
}

func (r controlled) RemoveDir(name string, ino uint64, below *client.Subtree) error {
	ctx, err := r.prepareRemoval()
	if err != nil {
		return err
	} else if r.isFixed(name) {
		return syscall.EBUSY
	}
	return r.client.RemoveIf(ctx, r.at(name), true, &client.Expected{Node: client.Node{Ino: ino}, Below: below})
}

// prepareRemoval does what the kernel and begin do before an unlink. The shard judges a sticky directory by the result.
func (r controlled) prepareRemoval() (context.Context, error) {
	dir, err := r.dir(fuse.W_OK | fuse.X_OK)
	if err != nil {
		return nil, err
	}
	r.noteChangeBelow()
	if err := r.offerMappedWrites(); err != nil {
		return nil, err
	}
	if r.caller.Uid == 0 && (dir.Mode&syscall.S_ISVTX == 0 || r.isCapable(1<<unix.CAP_FOWNER, 0, 0)) {
		return r.ctx, nil
	}
	return client.ObeySticky(r.ctx, r.caller.Uid), nil
}

func (r controlled) isFixed(name string) bool { return r.tasks.isFixed(place{Dir: r.node, Name: name}) }

// ifUnchanged makes a change that expects a file to be as the caller has seen it. The attributes are recent ones, or nil.
func (r controlled) ifUnchanged(seen control.Listed, now *client.Attr, below *client.Subtree, change func(*client.Expected) error) error {
	if r.isFixed(seen.Name) {
		return syscall.EBUSY
	}
	for began := time.Now(); ; now = nil {
		if now == nil {
			found, err := r.client.Lookup(r.ctx, r.at(seen.Name))
			if err != nil {
				return err
			}
			now = &found
		}
		if now.IsDir() || !seen.Matches(*now) {
			return client.ErrUnexpected
		}
		err := change(&client.Expected{Node: now.Node, Contents: now.Contents(), Ctime: seen.Ctime, Below: below})
		if !errors.Is(err, client.ErrUnexpected) || time.Since(began) > closePatience {
			return err
		}
		if err := r.client.CheckBelow(r.ctx, r.here(), below); err != nil {
			return err
		}
		if wire.Sleep(r.ctx, closePoll) != nil {
			return syscall.EINTR
		}
	}
}
