package mount

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
)

// lookupTimes remembers when names were last looked up. The kernel keeps no live name, so a call that changes
// one has looked it up first. That call had therefore begun by the name's latest lookup, whoever made it.
type lookupTimes struct {
	mu    sync.Mutex
	slots [256]struct {
		at   client.Place
		when time.Time
	}
}

var lookupSeed = maphash.MakeSeed()

func (t *lookupTimes) indexOf(at client.Place) uint64 {
	return maphash.Comparable(lookupSeed, at) % uint64(len(t.slots))
}

// note must precede the answer to a lookup. It forgets the name unless all writes so far are in the
// client's log, which those through a mapping may not be.
func (t *lookupTimes) note(at client.Place, allLogged bool) {
	slot := &t.slots[t.indexOf(at)]
	t.mu.Lock()
	defer t.mu.Unlock()
	if slot.at, slot.when = at, time.Now(); !allLogged {
		slot.at = client.Place{}
	}
}

// latest returns the present time for a name that it has forgotten.
func (t *lookupTimes) latest(at client.Place) time.Time {
	slot := &t.slots[t.indexOf(at)]
	t.mu.Lock()
	defer t.mu.Unlock()
	if slot.at != at {
		return time.Now()
	}
	return slot.when
}

// beganWithLookupOf gives the request's change its place among the mount's writes.
func (r *request) beganWithLookupOf(at place) {
	begun := r.lookedUp.latest(at.ByID())
	if first, found := r.firstStep(); found && first.Before(begun) {
		begun = first
	}
	r.ctx = client.BegunBy(r.ctx, begun)
}

// hasLoggedAllWrites reports whether all that programs have written so far is in the client's log.
func (f *fileSystem) hasLoggedAllWrites() bool { return f.mappings.IsEmpty() }
