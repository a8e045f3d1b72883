package client

import (
	"context"
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
)

// A recovery renames what a rollback or a clone has left half done, so that nobody takes it for whole. A Node or a File from before goes by no
// name. So a client that has lived through a recovery reads there only once it has seen the new name, and never through an older File.

// maxCleared bounds the directories that are remembered to be elsewhere.
const maxCleared = 1 << 16

// asides is what a client knows of such names. It has a lock of its own.
type asides struct {
	firstEra uint64 // That of Connect, or 0 after a takeover.

	mu      sync.Mutex
	entered map[uint64]bool   // The inodes that it has found under one.
	cleared map[uint64]uint64 // The era in which a directory was below none.
}

// noteFound follows a lookup or a listing.
func (c *Client) noteFound(name string, found Node) {
	if a := &c.asides; realm.IsHalfDone([]byte(name), c.Era()) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.entered == nil || len(a.entered) == maxCleared {
			a.entered = map[uint64]bool{}
		}
		a.entered[found.Ino] = true
	}
}

// refuseIfSetAside follows a read in a directory, from which the client may have learnt of a recovery.
func (c *Client) refuseIfSetAside(ctx context.Context, dir Node, evenIfEntered bool) error {
	a, era := &c.asides, c.Era()
	if era == a.firstEra || dir.ReadOnly() {
		return nil
	}
	var way []uint64
	for dir != Root && dir.Ino != 0 && len(way) <= realm.MaxDepth {
		a.mu.Lock()
		isCleared, isEntered := a.cleared[dir.Ino] == era, a.entered[dir.Ino]
		a.mu.Unlock()
		if isCleared {
			break
		}
		_, at, err := c.StatPlace(ctx, dir, Latest)
		switch isAside := realm.IsHalfDone([]byte(at.Name), era); {
		case Errno(err) == syscall.ESTALE, isAside && isEntered && !evenIfEntered:
			return nil
		case err != nil:
			return err
		case isAside:
			return syscall.ESTALE
		}
		way, dir = append(way, dir.Ino), at.Dir
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cleared == nil || len(a.cleared) >= maxCleared {
		a.cleared = map[uint64]uint64{}
	}
	for _, ino := range way {
		a.cleared[ino] = era
	}
	return nil
}

// refuseIfSetAside lets a file be read if any of its names may be.
func (f *File) refuseIfSetAside(ctx context.Context) (err error) {
	c, era := f.client, f.client.Era()
	// After a takeover, nothing tells by which name a file of this era was opened. A mount has checked that itself.
	if era == c.asides.firstEra || c.asides.firstEra == 0 && f.opened >= era || f.Node().ReadOnly() {
		return nil
	}
	c.mu.Lock()
	parents := f.inode.Record().Parents
	c.mu.Unlock()
	for _, parent := range parents {
		if err = c.refuseIfSetAside(ctx, Node{Ino: parent}, f.opened < era); err == nil {
			break
		}
	}
	return err
}
