package client

import (
	"context"
	"errors"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// ErrUnexpected refuses a removal or a rename that has not found what it expected. Nothing has been changed.
const ErrUnexpected = wire.Unexpected

// Expected says what a removal or a rename means by a name. The servers check it and make the change in one step. Until the
// cluster is at level 5 they cannot, so the client checks it just before the change. A nil *Expected accepts anything.
type Expected struct {
	// Node has the name, or nothing has if it is zero. It may be from a snapshot, since only its number and its tag count.
	Node Node
	// AnyFile stands in place of Node, and accepts all but a directory.
	AnyFile bool
	// Contents, if set, are still the file's, and nobody has begun to write it and has yet to close it.
	// If the file loses its last name, handles that are open give ESTALE for a write, from level 5 on.
	Contents *Contents
	// Ctime, unless it is 0, is still the node's. A change to any of its attributes or links alters that.
	Ctime int64
	// Below, if set, holds the name.
	Below *Subtree
}

// Contents names one state of a regular file's bytes.
type Contents struct {
	Generation, Size uint64
	Mtime            int64
}

// Contents returns nil for all but regular files. If the attributes are Dirty, no later state of the file has them.
func (a Attr) Contents() *Contents {
	if a.checkRegular() != nil {
		return nil
	}
	return &Contents{Generation: a.Generation - a.version.Era, Size: a.Size, Mtime: a.Mtime}
}

// Subtree is a live directory with all that is below it.
type Subtree struct {
	Top Node
	At  *Place // If set, Top must still have this name.
}

func (e *Expected) encode() *pb.Expected {
	encoded := &pb.Expected{Ino: e.Node.Ino, Tag: e.Node.tag(), AnyFile: e.AnyFile, Ctime: e.Ctime}
	if c := e.Contents; c != nil {
		encoded.Contents = &pb.Expected_Contents{Generation: c.Generation, Size: c.Size, Mtime: c.Mtime}
	}
	if e.Below != nil {
		encoded.Top = e.Below.Top.Ino
		if e.Below.At != nil {
			encoded.TopAt = e.Below.At.encode()
		}
	}
	return encoded
}

// expect returns what to tell the shard, or else checks it itself.
func (c *Client) expect(ctx context.Context, at Place, expected *Expected) (*pb.Expected, error) {
	switch {
	case expected == nil:
		return nil, nil
	case roster.Level(c.router.Cluster()) >= level.Five:
		return expected.encode(), nil
	}
	return nil, c.checkExpected(ctx, at, expected)
}

func (c *Client) checkExpected(ctx context.Context, at Place, expected *Expected) error {
	if err := c.checkSubtree(ctx, at.Dir, expected.Below); err != nil {
		return err
	}
	return c.checkOccupant(ctx, at, expected.encode())
}

func (c *Client) checkOccupant(ctx context.Context, at Place, expected *pb.Expected) error {
	met := false
	err := c.lookup(ctx, at, intent{Use: func(n *inode) {
		record := n.Record()
		if c.committer.HasOnlyOldMarkLocked(n) {
			record = proto.CloneOf(record)
			record.OpenIn = nil
		}
		met = wire.IsExpectedInode(expected, record.Ino) && wire.IsAsExpected(expected, record) &&
			(expected.Contents == nil || !n.HasChanges())
	}})
	switch {
	case errors.Is(err, syscall.ENOENT) && expected.Ino == 0:
		return nil
	case err == nil && !met:
		return ErrUnexpected
	}
	return err
}

func (c *Client) checkSubtree(ctx context.Context, dir Node, below *Subtree) error {
	for below != nil {
		_, at, err := c.StatPlace(ctx, dir, Latest)
		switch {
		case err != nil:
			return err
		case dir.Ino == below.Top.Ino && (below.At == nil || at.key() == below.At.key()):
			return nil
		case dir.Ino == below.Top.Ino || at == Place{}:
			return ErrUnexpected
		}
		dir = at.Dir
	}
	return nil
}
