package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/reader"
	"github.com/realmfs/realmfs/client/internal/save"
)

// File is an open regular file. It stays readable after its last link has gone.
type File struct {
	// handle is the write path's half. It brings along the methods that only a mount needs, such as Release and EndFill.
	*handle
	client *Client
	inode  *save.Inode
	node   Node
	opened uint64         // The position that the client had heard of.
	reads  reader.Pattern // Guarded by Client.mu,
	source *reader.Source // as is this.
}

type handle = save.File

// newFile needs Client.mu.
func (c *Client) newFile(h *handle, options OpenOptions) *File {
	f := &File{handle: h, client: c}
	f.inode, f.opened = c.committer.Attach(h, f)
	f.node, f.reads.NoReadAhead = nodeOf(f.inode), options.NoReadAhead
	return f
}

// Node returns what is open.
func (f *File) Node() Node { return f.node }

// Stat returns the file's attributes.
func (f *File) Stat(ctx context.Context, fresh Freshness) (Attr, error) {
	return f.client.Stat(ctx, f.Node(), fresh)
}

// Sync commits everything that the client has written so far, in every file.
func (f *File) Sync(ctx context.Context) error { return f.handle.Sync(ctx) }

// Flush does what close(2) must. If the handle has unconfirmed writes, it commits them and all
// before them. The handle stays usable. Its error does not count as the report of a loss.
func (f *File) Flush(ctx context.Context) error { return f.handle.Flush(ctx, false) }

// FlushCopy is Flush for a descriptor that another process has inherited. What has been written does not yet count as finished contents.
func (f *File) FlushCopy(ctx context.Context) error { return f.handle.Flush(ctx, true) }

// Close is Flush, and then ends the handle and its locks, whatever the error. After EINTR its writes are still
// on their way, and Client.Sync waits for them. If they are lost, the next Sync or Client.Close gives EIO, as does a change before that.
func (f *File) Close(ctx context.Context) error { return f.handle.Close(ctx, true) }

// closeAfter closes the file, and returns the first error, unless that would hide a loss.
func (f *File) closeAfter(ctx context.Context, err error) error {
	if closing := f.Close(ctx); err == nil || Errno(err) != syscall.EIO && Errno(closing) == syscall.EIO {
		return closing
	}
	return err
}
