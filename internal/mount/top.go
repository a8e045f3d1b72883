package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// Connection is a client, and the directory that its mount shows: client.Root, or a result of FindTop.
type Connection struct {
	Client *client.Client
	Top    client.Node
}

// FindTop returns a directory, given by its path from the root, in a named snapshot. This process's user must be able
// to walk there. The directories on the way are then out of sight, as after a bind mount, and guard it no longer.
func FindTop(ctx context.Context, c *client.Client, path, name string, log *slog.Logger) (client.Node, error) {
	dir, err := c.FS().Resolve(ctx, path)
	if err != nil {
		return client.Node{}, fmt.Errorf("%q, from the top of the file system: %w", path, err)
	}
	snapshot, err := c.FindSnapshot(ctx, dir, name)
	if errors.Is(err, syscall.ENOTUNIQ) {
		err = fmt.Errorf("%w, so give it as that directory's .snap has it", err)
	}
	if err != nil {
		return client.Node{}, fmt.Errorf("the snapshot %q of %q: %w", name, path, err)
	}
	guards, err := guardsOfTop(ctx, c, dir, snapshot)
	if err != nil {
		return client.Node{}, err
	}
	self := requester{Caller: fuse.Caller{Owner: *fuse.CurrentOwner()}}
	groups, _ := os.Getgroups() // Without them the user only has fewer rights.
	for _, group := range groups {
		self.groups = append(self.groups, uint32(group))
	}
	if slices.ContainsFunc(guards, func(dir client.Attr) bool { return !mayAccess(self, dir, fuse.X_OK) }) {
		return client.Node{}, fmt.Errorf("a directory above %q: %w", path, syscall.EACCES)
	}
	if self.Uid == 0 && slices.ContainsFunc(guards, func(dir client.Attr) bool { return dir.Access().SafeMode()&0o111 != 0o111 }) {
		log.Warn("a directory above the snapshot keeps some users out, which here only those above the mount point can do", "path", path)
	}
	return client.Node{Snapshot: snapshot.Sequence, Ino: dir.Ino}, nil
}

// guardsOfTop adds the live ancestors to client.Guards.
func guardsOfTop(ctx context.Context, c *client.Client, dir client.Node, snapshot client.Snapshot) ([]client.Attr, error) {
	guards, err := c.Guards(ctx, dir, snapshot)
	for at, depth := (client.Place{Dir: dir}), 0; err == nil && at.Dir.Ino != 0 && depth <= realm.MaxDepth; depth++ {
		var attr client.Attr
		if attr, at, err = c.StatPlace(ctx, at.Dir, client.Latest); depth > 0 {
			guards = append(guards, attr)
		}
	}
	return guards, err
}
