package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
)

// Guards returns the directories that a user must be able to search, to be shown a live
// directory in the snapshot of an ancestor.
//
// The directory's own .snap is a short cut to ANCESTOR/.snap/NAME/.../DIR. The long way
// leads through the live ancestors of the snapshot's directory, and then through the
// directories in the snapshot. Guards leaves out those of them that are above the live
// directory too, with the same owner, group, mode and ACL, since the user is past them already.
//
// The error is EACCES if the credential's subtrees hide a part of the long way.
func (c *Client) Guards(ctx context.Context, dir Node, snapshot Snapshot) (guards []Attr, _ error) {
	if snapshot.Dir == dir.Ino && snapshot.Forerunner == 0 {
		return nil, nil
	}
	passed := map[uint64]Attr{}
	if err := c.climb(ctx, dir.Live(), 0, func(attr Attr) { passed[attr.Node.Ino] = attr }); err != nil {
		return nil, err
	}
	shown := cmp.Or(snapshot.Forerunner, dir.Ino)
	note := func(attr Attr) {
		now, above := passed[attr.Node.Ino]
		if attr.Node.Ino != shown && (!above || now.Access() != attr.Access()) {
			guards = append(guards, attr)
		}
	}
	err := c.climb(ctx, Node{Snapshot: snapshot.Sequence, Ino: shown}, snapshot.Dir, note)
	if _, above := passed[snapshot.Dir]; err == nil && !above {
		err = c.climb(ctx, Node{Ino: snapshot.Dir}, 0, note)
	}
	if errors.Is(err, syscall.ESTALE) {
		err = syscall.EACCES
	}
	return guards, err
}

// climb visits a directory and those above it, as far as the given one or the root.
func (c *Client) climb(ctx context.Context, dir Node, top uint64, visit func(Attr)) error {
	fresh := Latest
	if dir.Snapshot != 0 {
		fresh = Recent
	}
	// The live tree is not read at one instant, so it may seem to have a loop.
	for range realm.MaxDepth + 1 {
		var attr Attr
		var parents []uint64
		if err := c.inspect(ctx, dir, fresh, func(n *inode) { attr, parents = c.attr(n), n.Record().Parents }); err != nil {
			return err
		}
		visit(attr)
		if dir.Ino == top || len(parents) == 0 {
			return nil
		}
		dir = dir.beside(parents[0])
	}
	return syscall.ELOOP
}
