package save

import (
	"cmp"
	"context"
	"math/rand/v2"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An operation is a change to names, attributes or locks. It follows all earlier writes in the log, and its caller waits for
// the outcome. The client has checked the request, whose nodes are all live. The request must not be changed afterwards.
// With it come the tags that the caller means, for the inodes of wire.NamedInodes. One that is 0 means whatever has the number.

func nameOf(at *pb.Place) tree.Name {
	return tree.Name{Dir: tree.ID{Ino: at.Dir}, Name: string(at.Name)}
}

// Make creates a node of any type, and shows it to a function under Committer.mu.
func (c *Committer) Make(ctx context.Context, by Caller, request *pb.Make, dirTag uint64, made func(*Inode)) error {
	return c.make(ctx, by, request, dirTag, false, func(_ *operation, n *Inode) { made(n) })
}

func (c *Committer) make(ctx context.Context, by Caller, request *pb.Make, dirTag uint64, pin bool, made func(*operation, *Inode)) error {
	name := nameOf(request.Place)
	request.Tag = rand.Uint64() | 1
	var op *operation
	op = c.operation(&pb.Step{Op: &pb.Step_Make{Make: request}, Tags: []uint64{dirTag}}, func() { c.tree.Forget(name) },
		func(outcome *pb.Outcome, sent stamp) error {
			if len(outcome.Inodes) == 0 {
				return syscall.EIO
			}
			n := c.inode(outcome.Inodes[0].Ino)
			if err := c.tree.CheckTag(n, outcome.Inodes[0]); err != nil {
				return err
			}
			c.tree.Absorb(n, outcome.Inodes[0], sent.Stamp)
			if !request.Unnamed {
				c.tree.Remember(name, n.id, c.tree.Stamp())
			}
			made(op, n)
			return nil
		})
	op.pins = pin
	return c.submit(ctx, by, op)
}

// Link gives a file another name.
func (c *Committer) Link(ctx context.Context, by Caller, request *pb.Link, dirTag, tag uint64) error {
	name, file := nameOf(request.Place), tree.ID{Ino: request.Ino}
	if err := c.refuseIfLostAndNameless(file); err != nil {
		return err
	}
	err := c.submit(ctx, by, c.operation(&pb.Step{Op: &pb.Step_Link{Link: request}, Tags: []uint64{dirTag, tag}},
		func() { c.tree.Forget(name); c.tree.Doubt(c.inode(file.Ino)) },
		func(*pb.Outcome, stamp) error { c.tree.Remember(name, file, c.tree.Stamp()); return nil }))
	if err != nil {
		return cmp.Or(c.refuseIfLostAndNameless(file), err)
	}
	return nil
}

// Remove takes a name away.
func (c *Committer) Remove(ctx context.Context, by Caller, request *pb.Remove, dirTag uint64) error {
	name := nameOf(request.Place)
	op := c.operation(&pb.Step{Op: &pb.Step_Remove{Remove: request}, Tags: []uint64{dirTag}}, func() { c.tree.Forget(name) }, nil)
	op.crosses = c.leadsAway(name)
	return c.submit(ctx, by, op)
}

// Rename moves a name.
func (c *Committer) Rename(ctx context.Context, by Caller, request *pb.Rename, fromTag, toTag uint64) error {
	from, to := nameOf(request.From), nameOf(request.To)
	step := &pb.Step{Op: &pb.Step_Rename{Rename: request}, Tags: []uint64{fromTag, toTag}}
	op := c.operation(step, func() { c.tree.Forget(from); c.tree.Forget(to) }, nil)
	op.crosses = c.leadsAway(from) || c.leadsAway(to)
	return c.submit(ctx, by, op)
}

// leadsAway guesses whether changing a name needs more than its own shard. A wrong
// guess costs only time. It takes Committer.mu.
func (c *Committer) leadsAway(name tree.Name) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	to, known := c.tree.Hint(name)
	return known && (to.IsDir() || to.Shard() != name.Dir.Shard())
}

// SetAttr changes attributes other than the size.
func (c *Committer) SetAttr(ctx context.Context, by Caller, request *pb.SetAttr, tag uint64) error {
	return c.changeInode(ctx, by, request.Ino, &pb.Step{Op: &pb.Step_SetAttr{SetAttr: request}, Tags: []uint64{tag}})
}

// SetXattr sets or removes an extended attribute.
func (c *Committer) SetXattr(ctx context.Context, by Caller, request *pb.SetXattr, tag uint64) error {
	return c.changeInode(ctx, by, request.Ino, &pb.Step{Op: &pb.Step_SetXattr{SetXattr: request}, Tags: []uint64{tag}})
}

func (c *Committer) changeInode(ctx context.Context, by Caller, ino uint64, step *pb.Step) error {
	return c.submit(ctx, by, c.operation(step, func() { c.tree.Doubt(c.inode(ino)) }, nil))
}

// operation returns the operation for a step. Under Committer.mu, touched is called when
// there is an outcome, to drop what is outdated, and then succeeded, if it did.
func (c *Committer) operation(step *pb.Step, touched func(), succeeded func(*pb.Outcome, stamp) error) *operation {
	return &operation{step: step, apply: func(outcome *pb.Outcome, sent stamp) error {
		touched()
		if outcome.Errno != 0 {
			return syscall.Errno(outcome.Errno)
		}
		// These records show the step, so they are exempt from the doubts just cast. But they
		// may lack a step of another lane, whose doubts must stand.
		if !sent.overlapped {
			sent.Tick = c.tree.Stamp().Tick
		}
		for _, record := range outcome.Inodes {
			if n := c.inode(record.Ino); !c.tree.Absorb(n, record, sent.Stamp) {
				c.tree.Doubt(n) // The answer to a write is on its way in another lane, and its record lacks this step.
			}
		}
		if succeeded == nil {
			return nil
		}
		return succeeded(outcome, sent)
	}}
}

// refuseIfLostAndNameless keeps a file that may have lost writes from being published before its shard has reaped it. It takes Committer.mu.
func (c *Committer) refuseIfLostAndNameless(node tree.ID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch n := c.tree.Known(node); {
	case n == nil || n.Record().GetLinks() != 0:
	case n.fenced > 0: // Its writer must not take the loss for a missing directory.
		return errFenced
	case n.wasFenced:
		return syscall.ESTALE
	}
	return nil
}
