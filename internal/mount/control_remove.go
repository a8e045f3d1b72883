package mount

import (
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// RemoveFiles implements control.Remover. To the kernel it is as if another client had removed them. It leaves to unlink
// all that has rules of its own: a task's calls, a sticky directory, a name that is made up, and a file that is being written.
func (r controlled) RemoveFiles(after string, files []control.Listed, limit int) ([]bool, error) {
	removed := make([]bool, len(files))
	if err := r.offerMappedWrites(); err != nil {
		return nil, err
	}
	page, err := r.client.List(r.ctx, r.here(), after, limit, true)
	if err != nil {
		return nil, err
	}
	if dir, err := r.dir(fuse.W_OK | fuse.X_OK); err != nil || dir.Mode&syscall.S_ISVTX != 0 || len(r.origin.Tasks) > 0 {
		return removed, err
	}
	var removals sync.WaitGroup
	for _, entry := range page.Entries {
		i, now := slices.IndexFunc(files, func(file control.Listed) bool { return file.Name == entry.Name }), entry.Attr
		if i < 0 || now == nil || now.Node.IsDir() || now.Writing || now.Dirty || r.tasks.isFixed(place{Dir: r.node, Name: entry.Name}) {
			continue
		}
		if files[i].Version == (control.Version{Ino: now.Node.Ino, Size: now.Size, Mtime: now.Mtime}) {
			// The directory may become sticky meanwhile.
			removals.Go(func() {
				removed[i] = r.client.Remove(client.ObeySticky(r.ctx, r.caller.Uid), r.at(entry.Name), false) == nil
			})
		}
	}
	removals.Wait()
	return removed, nil
}
