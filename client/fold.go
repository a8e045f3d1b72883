package client

import (
	"context"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// createLater returns a new file at once, and folds its create into the next commit.
// Until then other clients miss the name, and two of them can both win O_EXCL.
func (c *Client) createLater(ctx context.Context, at Place, request *pb.Make, options OpenOptions) (*File, error) {
	if err := c.checkChange(at, syscall.EEXIST); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.admit(ctx)
	for c.cut(c.session); err == nil && s.open.cutWanted; s, err = c.admit(ctx) {
		if err := c.await(ctx, c.changed.next()); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	}
	s.made++
	request.Place, request.Serial = at.encode(), uint64(s.id)<<24|s.made
	now, ino := time.Now().UnixNano(), uint64(realm.FileIno(at.Dir.shard(), request.Serial))
	e := c.operation(&pb.Step{Time: now, Op: &pb.Step_Make{Make: request}}, func() {}, nil)
	e.shard, e.bytes, e.orphaned = at.Dir.shard(), proto.Size(e.op), true
	s.open.create = e
	n := c.inode(Node{Ino: ino})
	c.absorb(n, &pb.Inode{
		Ino: ino, Mode: request.Mode, Uid: request.Uid, Gid: request.Gid, Links: 1, Atime: now, Mtime: now, Ctime: now,
	}, c.stamp())
	n.lease.state, n.unfinished = held, true
	f := c.newFile(n, options)
	f.created = true
	return f, nil
}
