package save

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// closeGrace is how long a change waits for the Release that may follow a Flush. The
// kernel sends that only after close(2) has returned, so a program that saw the
// error and tries again can get here first.
const closeGrace = time.Second

// holdUp is a handle's reason for keeping the client stuck (fenced.go).
type holdUp struct {
	// It has lost writes, or may have lost stores, and no program has heard. Otherwise its inode has lost locks of it.
	writes, stores bool
	storedAt       uint64 // The tick of the first write-back that may have had those stores.
	path           string // Found when it is first needed.
}

func (h *holdUp) unheard() bool { return h.writes || h.stores }

// holdUpLocked returns a handle's reason, for the caller to fill in.
func (c *Committer) holdUpLocked(f *File) *holdUp {
	if c.holdUps[f] == nil {
		c.holdUps[f] = &holdUp{}
		c.BeatSoon()
	}
	return c.holdUps[f]
}

// heardLocked notes that a program knows of the writes that a handle has lost.
func (f *File) heardLocked() {
	f.heard = f.heard || f.failureLocked() != nil
	if h := f.committer.holdUps[f]; h != nil {
		h.writes, h.stores = false, false
		f.reviewHoldUpLocked()
	}
	for other, h := range f.committer.holdUps {
		// An exec keeps a process's id, and a later process can get it again. But the kernel writes a
		// mapping back before either, so a handle that is older than the write-back is no later program's.
		if other.inode == f.inode && other.process == f.process && f.process != 0 && f.openedAt < h.storedAt {
			h.stores = false
			other.reviewHoldUpLocked()
		}
	}
}

// reviewHoldUpLocked forgets the handle's reason if that has ended.
func (f *File) reviewHoldUpLocked() {
	c := f.committer
	if h := c.holdUps[f]; h != nil && !h.unheard() && !f.inode.locks.lost.through(f) {
		delete(c.holdUps, f)
		c.changed.Raise()
		c.BeatSoon()
	}
}

// HoldsUp reports whether the client refuses changes because of what this handle has lost.
func (f *File) HoldsUp() bool {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.committer.holdUps[f] != nil
}

// MayHoldUp is like HoldsUp, and also true if that may yet follow from the write-back of a mapping.
func (f *File) MayHoldUp() bool {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.committer.holdUps[f] != nil || f.mappable && !f.heard
}

// IsStuckLocked reports whether changes are refused because of a loss.
func (c *Committer) IsStuckLocked() bool { return len(c.holdUps) > 0 }

// refuseIfStuckLocked returns errStuck if the client is stuck. If every handle that keeps it so
// may have just had its last close(2), it first waits for their Release, with Committer.mu held.
func (c *Committer) refuseIfStuckLocked(ctx context.Context) error {
	if !c.IsStuckLocked() {
		return nil
	}
	grace, cancel := context.WithTimeout(ctx, closeGrace)
	defer cancel()
	for c.IsStuckLocked() {
		for f := range c.holdUps {
			if f.closed || time.Since(f.toldKernel) >= closeGrace {
				return errStuck
			}
		}
		if c.await(grace, c.changed.Next()) != nil && c.IsStuckLocked() {
			return errStuck
		}
	}
	return nil
}

// sayStuck tells the timeline what holds the client up, if anything does, and carries out an
// operator's reset. The next report confirms that, even if nothing is left to list. It takes Committer.mu.
func (c *Committer) sayStuck(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := cmp.Or(c.lostSession, c.session) // A refused write-back costs no session.
	if !c.IsStuckLocked() && c.resetsSaid == c.resets {
		return
	}
	request := &pb.HeartbeatRequest{
		Session: uint64(s.id), Pass: s.pass, Stuck: true, Client: c.config.Name,
		HoldUps: c.describeHoldUpsLocked(wire.MaxHoldUps), Resets: c.resets,
	}
	c.mu.Unlock()
	reply, err := c.heartbeat(ctx, request)
	c.mu.Lock()
	if err != nil {
		return // The next one says the same.
	}
	c.resetsSaid = request.Resets
	if reply.Reset_ {
		c.resetLocked()
	}
}

// Reset lets a stuck client accept changes again, and needs no server. It returns what had held
// the client up, of which no program may know. That is nothing if it was not stuck.
func (c *Committer) Reset() (heldUpBy []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.IsStuckLocked() {
		return nil
	}
	return c.resetLocked()
}

func (c *Committer) resetLocked() (heldUpBy []string) {
	c.resets++
	heldUpBy = c.describeHoldUpsLocked(len(c.holdUps))
	c.config.Log.Warn("an operator has reset this client", "held_up_by", heldUpBy)
	clear(c.holdUps)
	c.changed.Raise()
	c.BeatSoon()
	return heldUpBy
}

// describeHoldUpsLocked names open files first, so that nobody resets a client in the belief that no program is left to tell.
func (c *Committer) describeHoldUpsLocked(limit int) (lines []string) {
	all := slices.SortedFunc(maps.Keys(c.holdUps), func(a, b *File) int { return cmp.Compare(a.openedAt, b.openedAt) })
	files := slices.Concat(
		slices.DeleteFunc(slices.Clone(all), func(f *File) bool { return f.closed }),
		slices.DeleteFunc(all, func(f *File) bool { return !f.closed }))
	for _, f := range files[:min(len(files), limit)] {
		h := c.holdUps[f]
		if h.path == "" {
			h.path = c.lastPathLocked(f.inode)
		}
		switch {
		case f.closed:
			lines = append(lines, h.path+" lost writes, and was closed with no program told: it needs a reset")
		case h.unheard():
			lines = append(lines, h.path+" lost writes, and its writer has yet to be told")
		default:
			lines = append(lines, h.path+" lost a lock, and its holder has yet to let go")
		}
	}
	return lines
}

// lastPathLocked says where the client last saw a file, as far as it remembers. That is for people.
func (c *Committer) lastPathLocked(n *Inode) string {
	places := map[tree.ID]tree.Name{}
	for at, id := range c.tree.Hints() {
		places[id] = at
	}
	if _, known := places[n.id]; !known && len(n.Record().GetParents()) > 0 && len(n.Record().Name) > 0 {
		places[n.id] = tree.Name{Dir: tree.ID{Ino: n.Record().Parents[len(n.Record().Parents)-1]}, Name: string(n.Record().Name)}
	}
	below := ""
	for node, depth := n.id, 0; node != (tree.ID{Ino: uint64(realm.Root)}); depth++ {
		at, known := places[node]
		if !known || depth > realm.MaxDepth { // Old names can form a circle.
			return path.Join(fmt.Sprintf("(inode %d)", node.Ino), below)
		}
		node, below = at.Dir, path.Join(at.Name, below)
	}
	return "/" + below
}
