package readlease

import (
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// listedFor is how long a session stays listed after its last read. It is longer than a term.
	// A client polls a shard for about so long after using it, and so hears of a new leader at once.
	listedFor = wire.LongPoll
	// listingLimit is how long reads wait for their session to be listed. They then go without leases.
	listingLimit = time.Second
	// maxListChanges is the most sessions that one command adds, and that it removes.
	maxListChanges = 256
)

// TermList is a leader's side of the stored list of the sessions whose terms may be running.
// A session is stored before it gets a term, and removed only after its last term has ended.
type TermList struct {
	began time.Time
	wake  chan struct{}

	mu      sync.Mutex
	listed  map[realm.Session]time.Time // With the start of the latest term.
	waiting map[realm.Session]applicant
}

// applicant is a session that waits to be listed.
type applicant struct {
	listed   chan struct{}
	deadline time.Time
}

// NewTermList takes over the stored list.
func NewTermList(stored map[realm.Session]bool) *TermList {
	t := &TermList{began: time.Now(), wake: make(chan struct{}, 1), listed: map[realm.Session]time.Time{}, waiting: map[realm.Session]applicant{}}
	for session := range stored {
		t.listed[session] = t.began
	}
	return t
}

// Extend reports whether a session may start a term now, and if so keeps it listed.
func (t *TermList) Extend(session realm.Session) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, listed := t.listed[session]
	if listed {
		t.listed[session] = time.Now()
	}
	return listed
}

// Add asks for a session to be listed, and waits a limited time for that.
func (t *TermList) Add(ctx context.Context, session realm.Session) {
	t.mu.Lock()
	a, asked := t.waiting[session]
	if !asked {
		a = applicant{make(chan struct{}), time.Now().Add(listingLimit)}
		t.waiting[session] = a
	}
	t.mu.Unlock()
	select {
	case t.wake <- struct{}{}:
	default:
	}
	select {
	case <-a.listed:
	case <-time.After(time.Until(a.deadline)):
	case <-ctx.Done():
	}
}

// Keep has the list's changes committed, one after another, until the context ends.
func (t *TermList) Keep(ctx context.Context, commit func(*pb.ShardCommand_ListTerms) error) {
	sweeps := time.NewTicker(wire.LeaseTerm)
	defer sweeps.Stop()
	for complete := false; ; {
		sweep := false
		select {
		case <-t.wake:
		case <-sweeps.C:
			sweep = true
		case <-ctx.Done():
			return
		}
		for change := t.next(sweep); len(change.Add)+len(change.Remove) > 0 || change.Complete != complete; change = t.next(sweep) {
			for backoff := (wire.Backoff{}); commit(change) != nil; {
				if backoff.Wait(ctx) != nil {
					return
				}
			}
			complete = change.Complete
			t.admit(change.Add)
		}
	}
}

// next returns the change that is due. The sessions that it removes get no term from now on.
func (t *TermList) next(sweep bool) *pb.ShardCommand_ListTerms {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	change := &pb.ShardCommand_ListTerms{Complete: now.Sub(t.began) >= wire.LeaseTerm}
	for session := range t.waiting {
		if len(change.Add) < maxListChanges {
			change.Add = append(change.Add, uint64(session))
		}
	}
	if !sweep {
		return change
	}
	for session, latest := range t.listed {
		if _, wanted := t.waiting[session]; !wanted && now.Sub(latest) >= listedFor && len(change.Remove) < maxListChanges {
			delete(t.listed, session)
			change.Remove = append(change.Remove, uint64(session))
		}
	}
	return change
}

func (t *TermList) admit(stored []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range stored {
		session := realm.Session(id)
		t.listed[session] = time.Now()
		close(t.waiting[session].listed)
		delete(t.waiting, session)
	}
}
