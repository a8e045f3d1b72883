package send

import (
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// Listing is the snapshots that hold a directory, oldest first. Those of its ancestors are among them.
type Listing struct {
	dir       uint64 // The inode.
	Snapshots []client.Snapshot
}

// List fails unless the directory is in realmfs.
func List(dir string) (l Listing, err error) {
	live, err := os.Stat(dir)
	if err != nil {
		return l, err
	}
	l.dir = live.Sys().(*syscall.Stat_t).Ino
	if l.Snapshots, err = control.Snapshots(dir); err != nil {
		return l, fmt.Errorf("cannot list the snapshots of %s: %w", dir, err)
	}
	return l, nil
}

// Own leaves out the ancestors' snapshots.
func (l Listing) Own() (own []client.Snapshot) {
	for _, snapshot := range l.Snapshots {
		if snapshot.Dir == l.dir {
			own = append(own, snapshot)
		}
	}
	return own
}

// IsCopy reports whether a send took the snapshot. Those have odd origins, and an ordinary one has 0.
func IsCopy(snapshot client.Snapshot) bool { return snapshot.Origin&1 != 0 }

// wholeTag is in the origin of a copy that is known to have all its original's records. Earlier releases left some out, and filled
// those bits by chance. They would not recognise such an origin, so it is given only once the mount floor keeps them out.
const wholeTag = 0xc095 << 48

func isKnownWhole(copied client.Snapshot) bool { return copied.Origin&^client.IdentityBits == wholeTag }

// identityOf is equal for a snapshot and all its copies.
func (l Listing) identityOf(snapshot client.Snapshot) uint64 { return snapshot.IdentityOf(l.dir) }

// History is the snapshots of both sides.
type History struct{ Source, Destination Listing }

// ReadHistory lists the snapshots of two live directories.
func ReadHistory(source, destination string) (h History, err error) {
	if h.Source, err = List(source); err == nil {
		h.Destination, err = List(destination)
	}
	return h, err
}

// Pair is a snapshot as each side has it.
type Pair struct{ Source, Destination client.Snapshot }

// Common returns the snapshots that both sides have whole, in the destination's order.
func (h History) Common() []Pair {
	return slices.DeleteFunc(h.Received(), func(pair Pair) bool { return pair.Source.Remains })
}

// Received is Common, with those of which a recovery has left the source only remains.
func (h History) Received() (pairs []Pair) {
	byOrigin := map[uint64]client.Snapshot{}
	for _, snapshot := range h.Source.Snapshots {
		byOrigin[h.Source.identityOf(snapshot)] = snapshot
	}
	for _, received := range h.Destination.Own() {
		if sent, found := byOrigin[h.Destination.identityOf(received)]; found && !received.Remains {
			pairs = append(pairs, Pair{sent, received})
		}
	}
	return pairs
}
