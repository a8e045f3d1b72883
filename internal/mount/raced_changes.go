package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// A removal or a rename expects what its thread was told (told_names.go), and otherwise has the kernel start again. But the kernel does
// that only once, and many machines may keep publishing under one name. So a last try accepts whatever can do the kernel no lasting harm.
// Its mistake about a file ends with the next lookup. A directory that it has moved in error is put right like one that another client
// has moved (moved.go). Only the mark that it leaves on a removed or replaced directory cannot be taken back.

// maxLastAttempts bounds the commits of a last try.
const maxLastAttempts = 8

// expectedMover returns what the shard must find under a name whose owner moves into a directory.
func (r *request) expectedMover(o operand, to *node) *client.Expected {
	switch {
	case !r.isLastTry || o.node == nil || r.answersFor(o.node):
		return o.exactly()
	case o.Dir.ID == to.ID:
		return nil
	case !o.node.ID.IsDir():
		return &client.Expected{AnyFile: true}
	}
	// A directory gets another parent only from a user who may write it, and the kernel has checked that of its own.
	if now, err := r.client.Lookup(r.ctx, o.ByID()); err == nil && (!now.IsDir() || mayAccess(r.caller, now, fuse.W_OK)) {
		return &client.Expected{Node: now.Node}
	}
	return o.exactly()
}

// answersFor reports whether one of the caller's tasks keeps track of the very node that it moves.
func (r *request) answersFor(n *node) bool {
	return r.origin != nil && slices.ContainsFunc(r.origin.Tasks, func(t *client.Task) bool { return n.ID.IsDir() || t.Take.Take != 0 })
}

// expectedVictim returns what the shard must find under a name that is removed or replaced. For any other, it applies the sticky bit itself.
func (r *request) expectedVictim(o operand) (*client.Expected, error) {
	switch {
	case o.node == nil, r.isLastTry && !o.node.ID.IsDir():
		return nil, nil
	case !r.isLastTry || o.node.ID.ReadOnly():
		return o.exactly(), nil
	}
	switch page, err := r.client.ListNames(r.ctx, o.node.ID, "", 1, false); {
	case isGone(err) || err == nil && page.Dir.Links == 0: // It has been removed, and may as well be marked so.
		return nil, nil
	case err == nil && len(page.Entries) > 0: // That is the answer for the directory which the call has found, wherever it is by now.
		return nil, syscall.ENOTEMPTY
	default:
		return o.exactly(), err
	}
}

// insisting repeats a last try's change while that meets further races. The change works out anew what it expects.
func (r *request) insisting(change func(context.Context) error, names ...operand) error {
	err := r.removing(change, names)
	for attempts := 1; r.isLastTry && errors.Is(err, client.ErrUnexpected) && attempts < maxLastAttempts; attempts++ {
		err = r.removing(change, names)
	}
	if errors.Is(err, client.ErrUnexpected) {
		return errWalkAgain
	}
	return err
}

// removeName is the change of an unlink or an rmdir.
func (r *request) removeName(at operand, dir bool) error {
	return r.insisting(func(ctx context.Context) error {
		expected, err := r.expectedVictim(at)
		if err != nil {
			return err
		}
		return r.client.RemoveIf(ctx, at.ByID(), dir, expected)
	}, at)
}

// moveName is the change of a rename.
func (r *request) moveName(from, to operand, flags client.RenameFlags) error {
	return r.insisting(func(ctx context.Context) (err error) {
		var target *client.Expected
		switch {
		case flags == client.Exchange:
			target = r.expectedMover(to, from.Dir)
		case from.ByID() == to.ByID(): // It changes nothing.
		default:
			if target, err = r.expectedVictim(to); err != nil {
				_, sourceErr := r.client.Lookup(r.ctx, from.ByID()) // The target may be the source, which another client has moved there.
				return cmp.Or(sourceErr, err)
			}
		}
		return r.client.RenameIf(ctx, from.ByID(), to.ByID(), flags, r.expectedMover(from, to.Dir), target)
	}, from, to)
}
