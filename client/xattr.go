package client

import (
	"bytes"
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The flags of setxattr(2).
const (
	xattrCreate  = 1
	xattrReplace = 2
)

func (c *Client) xattrs(ctx context.Context, node Node, fresh Freshness) (xattrs []*pb.Xattr, err error) {
	if node.SnapDir {
		return nil, nil
	}
	err = c.inspect(ctx, node, fresh, func(n *inode) { xattrs = n.Record().Xattrs })
	return xattrs, err
}

// GetXattr returns the value of an extended attribute, or ENODATA.
func (c *Client) GetXattr(ctx context.Context, node Node, name string, fresh Freshness) ([]byte, error) {
	xattrs, err := c.xattrs(ctx, node, fresh)
	if err != nil {
		return nil, err
	}
	for _, xattr := range xattrs {
		if string(xattr.Name) == name {
			return bytes.Clone(xattr.Value), nil
		}
	}
	return nil, syscall.ENODATA
}

// InheritedXattr returns an extended attribute of a directory, or else of the nearest
// ancestor that has it, or else nil. Given a snapshot that holds the directory, it looks
// there first. A snapshot does not hold the ancestors of its own directory, so for those
// it gives what they have now. Ancestors outside the credential's subtrees show only the rules for frames.
func (c *Client) InheritedXattr(ctx context.Context, dir Node, snapshot Snapshot, name string) ([]byte, error) {
	return c.nearestXattr(ctx, dir, snapshot, name, true)
}

// KeptXattr is InheritedXattr for only what the snapshot itself keeps.
func (c *Client) KeptXattr(ctx context.Context, dir Node, snapshot Snapshot, name string) ([]byte, error) {
	return c.nearestXattr(ctx, dir, snapshot, name, false)
}

func (c *Client) nearestXattr(ctx context.Context, dir Node, snapshot Snapshot, name string, orLive bool) ([]byte, error) {
	var dirs []Node // The nearest is first.
	var err error
	live := dir.Live()
	if snapshot.Sequence != 0 {
		live = Node{Ino: snapshot.Dir}
		err = c.climb(ctx, Node{Snapshot: snapshot.Sequence, Ino: dir.Ino}, live.Ino, func(a Attr) { dirs = append(dirs, a.Node) })
	}
	if err == nil && orLive {
		err = c.climb(ctx, live, 0, func(a Attr) {
			if a.Node.Ino != snapshot.Dir {
				dirs = append(dirs, a.Node)
			}
		})
	}
	for _, node := range dirs {
		value, err := c.GetXattr(ctx, node, name, Recent) // The climb has just fetched it.
		if !errors.Is(err, syscall.ENODATA) {
			return value, err
		}
	}
	if errors.Is(err, syscall.ESTALE) { // That is how a shard hides a directory.
		return nil, nil
	}
	return nil, err
}

// ListXattrs returns the names of a node's extended attributes.
func (c *Client) ListXattrs(ctx context.Context, node Node, fresh Freshness) ([]string, error) {
	xattrs, err := c.xattrs(ctx, node, fresh)
	var names []string
	for _, xattr := range xattrs {
		names = append(names, string(xattr.Name))
	}
	return names, err
}

// SetXattr sets an extended attribute, with the flags of setxattr(2). It sets no ACL, whatever the name: [Client.SetAttr] does.
func (c *Client) SetXattr(ctx context.Context, node Node, name string, value []byte, flags int) error {
	if flags&^(xattrCreate|xattrReplace) != 0 {
		return syscall.EINVAL
	}
	if len(value) > realm.MaxXattrValue {
		return syscall.E2BIG
	}
	return c.changeXattr(ctx, node, &pb.SetXattr{
		Xattr:     &pb.Xattr{Name: []byte(name), Value: bytes.Clone(value)},
		MustBeNew: flags&xattrCreate != 0, MustExist: flags&xattrReplace != 0,
	})
}

// RemoveXattr removes an extended attribute, or gives ENODATA.
func (c *Client) RemoveXattr(ctx context.Context, node Node, name string) error {
	return c.changeXattr(ctx, node, &pb.SetXattr{Xattr: &pb.Xattr{Name: []byte(name)}, Remove: true, MustExist: true})
}

func (c *Client) changeXattr(ctx context.Context, node Node, request *pb.SetXattr) error {
	if err := c.checkLive(node); err != nil {
		return err
	}
	if length := len(request.Xattr.Name); length == 0 || length > realm.MaxXattrName {
		return syscall.ERANGE
	}
	request.Ino = node.Ino
	return c.committer.SetXattr(ctx, callerOf(ctx), request, node.Tag)
}
