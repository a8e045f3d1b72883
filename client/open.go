package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// OpenOptions say how to open a file.
type OpenOptions struct {
	// Flags are those of package os: the access mode, O_CREATE, O_EXCL, O_TRUNC
	// and O_SYNC. Appending is a property of each write.
	Flags int
	// Mode, UID and GID are for a new file.
	Mode, UID, GID uint32
	// Umask is taken from the mode, unless the directory has a default ACL.
	Umask uint32
	// Check, if set, sees an existing file before anything is changed, and can
	// refuse it.
	Check func(*File, Attr) error
	// Caller is set by a mount, and names the calling thread as Write.Caller does.
	Caller *uint64
	// NoReadAhead keeps the handle from fetching the objects that follow those which it reads.
	NoReadAhead bool
}

func (o OpenOptions) has(flags int) bool { return o.Flags&flags != 0 }

// Open opens a regular file by name, and sees its latest close.
func (c *Client) Open(ctx context.Context, at Place, options OpenOptions) (*File, error) {
	if err := checkLookup(at); err != nil {
		return nil, err
	}
	create := options.has(os.O_CREATE)
	c.expectWrites(options)
	if at.Name == realm.SnapDir || at.Dir.SnapDir {
		_, err := c.Lookup(ctx, at)
		if create && errors.Is(err, syscall.ENOENT) {
			return nil, syscall.EROFS
		} else if err != nil {
			return nil, err
		}
		return nil, syscall.EISDIR
	}
	if create && options.has(os.O_EXCL) {
		return c.create(ctx, at, options)
	}
	// A wrong guess costs a call, and most frames are new.
	for exists := !create || c.mayExist(at); ; exists = !exists {
		if exists {
			f, err := c.open(ctx, options, func(want intent) error { return c.lookup(ctx, at, want) })
			if !create || !errors.Is(err, syscall.ENOENT) {
				return f, err
			}
		} else if f, err := c.create(ctx, at, options); !errors.Is(err, syscall.EEXIST) && !c.existsDespite(ctx, at, err) {
			return f, err
		}
	}
}

// isForbidden knows the refusals of a credential, which come before a shard looks whether a name is taken.
func isForbidden(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EACCES)
}

func (c *Client) existsDespite(ctx context.Context, at Place, refusal error) bool {
	if !isForbidden(refusal) {
		return false
	}
	_, err := c.Lookup(ctx, at)
	return err == nil
}

func (c *Client) mayExist(at Place) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, seen := c.tree.Hint(at.key())
	return seen || at.Dir.ReadOnly() || c.committer.IsStuckLocked()
}

// OpenNode opens a regular file, and sees its latest close.
func (c *Client) OpenNode(ctx context.Context, node Node, options OpenOptions) (*File, error) {
	if node.SnapDir {
		return nil, syscall.EISDIR
	}
	c.expectWrites(options)
	return c.open(ctx, options, func(want intent) error {
		if options.has(os.O_TRUNC) && c.useIfUnleased(node, want.Use) {
			return nil
		}
		return c.stat(ctx, node, want)
	})
}

// useIfUnleased spares a truncating open its read, if the live file was seen recently. The request
// for its write lease, which comes next, brings the latest state. It takes Client.mu.
func (c *Client) useIfUnleased(node Node, use func(*inode)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(node.id())
	if node.Snapshot != 0 || n == nil || !node.means(n.Record()) || !n.IsRecent() || n.IsLeased() {
		return false
	}
	use(n)
	return true
}

func (c *Client) open(ctx context.Context, options OpenOptions, find func(intent) error) (*File, error) {
	opening, err := c.committer.BeginOpen(ctx, callerOf(ctx), options.Flags)
	if err != nil {
		return nil, err
	}
	var f *File
	var attr Attr
	err = find(intent{Pin: true, Objects: objectmap.PageObjects, Use: func(n *inode) {
		f, attr = c.newFile(opening.HoldLocked(n), options), c.attr(n)
	}})
	if err != nil {
		return nil, err
	}
	if options.Check != nil {
		err = options.Check(f, attr)
	}
	if err := opening.Finish(ctx, cmp.Or(err, attr.checkRegular()), options.Caller); err != nil {
		return nil, err
	}
	return f, nil
}

// CreateUnnamed makes a file that has no name, as O_TMPFILE does. Link can give it one, in any
// directory. Otherwise it goes when it is closed, or when this client's session ends.
func (c *Client) CreateUnnamed(ctx context.Context, dir Node, options OpenOptions) (*File, error) {
	return c.create(ctx, Place{Dir: dir}, options)
}

// create makes a file and takes its lease, in one commit. The name is empty only for CreateUnnamed.
func (c *Client) create(ctx context.Context, at Place, options OpenOptions) (*File, error) {
	request := &pb.Make{
		Place: at.encode(), Mode: syscall.S_IFREG | options.Mode&^syscall.S_IFMT, Uid: options.UID, Gid: options.GID,
		Umask: options.Umask, Unnamed: at.Name == "",
	}
	err := c.checkChange(at, syscall.EEXIST)
	if request.Unnamed {
		err = c.checkLive(at.Dir)
	}
	if err != nil {
		return nil, err
	}
	h, err := c.committer.Create(ctx, callerOf(ctx), request, at.Dir.Tag, options.Flags)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newFile(h, options), nil
}
