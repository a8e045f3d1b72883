package wire

import (
	"context"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Once a snapshot's deletion has returned, no mount may learn more of it. So a store or a site cache gives out a pointer only under
// the timeline's promise that the snapshot stays for a term, and a deletion waits for those promises to run out. No mount's clock takes part.

const (
	// editionTermPatience ends the wait for the timeline. The readers then ask the shards, which do without it.
	editionTermPatience = time.Second
	maxEditionTerms     = 4096
)

// ErrNoBlobNow tells a mount to ask the shards for a while. As a refusal, it counts against no store and no cache.
var ErrNoBlobNow = Denied(syscall.EAGAIN, "the metas have not confirmed the snapshot, or not given the blob, in time")

// EditionTerms are the promises that one store or cache holds. The zero value is ready, and safe for concurrent use.
type EditionTerms struct {
	mu    sync.Mutex
	terms map[editionTermKey]*editionTerm
}

// editionTermKey has the name, so that one reader's false name cannot fail another.
type editionTermKey struct {
	snapshot uint64
	name     string
}

type editionTerm struct {
	promised time.Time     // When the latest request was sent that has got a promise.
	refused  time.Time     // When the latest ended that has got none.
	asking   chan struct{} // Nil unless a request is under way. It is closed afterwards.
}

// Await returns nil once an edition's snapshot is known to have existed at some time since the call began. It gives
// start each request to run, with a context that outlives the call.
func (e *EditionTerms) Await(ctx context.Context, r *Router, edition *pb.Edition, start func(func(context.Context))) error {
	for began := time.Now(); ; {
		asking, err := e.check(r, edition, began, start)
		if asking == nil {
			return err
		}
		select {
		case <-asking:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// check returns the request for which to wait, or else the outcome. It renews a term in its second half, so that steady readers never wait.
func (e *EditionTerms) check(r *Router, edition *pb.Edition, began time.Time, start func(func(context.Context))) (asking <-chan struct{}, _ error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.termOf(editionTermKey{edition.Snapshot, string(edition.SealedName)})
	if t == nil {
		return nil, ErrNoBlobNow
	}
	isRefused := IsWithin(ClientTerm, t.refused, began)
	if t.asking == nil && !isRefused && !IsWithin(ClientTerm/2, t.promised, began) {
		t.asking = make(chan struct{})
		start(func(ctx context.Context) { e.renew(ctx, r, edition, t) })
	}
	switch {
	case IsWithin(ClientTerm, t.promised, began):
		return nil, nil
	case isRefused:
		return nil, ErrNoBlobNow
	}
	return t.asking, nil
}

// termOf returns nil if there is no room. It needs the lock.
func (e *EditionTerms) termOf(key editionTermKey) *editionTerm {
	if e.terms[key] != nil {
		return e.terms[key]
	}
	if len(e.terms) >= maxEditionTerms {
		maps.DeleteFunc(e.terms, func(_ editionTermKey, t *editionTerm) bool { return t.asking == nil })
	}
	if e.terms == nil {
		e.terms = map[editionTermKey]*editionTerm{}
	}
	if len(e.terms) < maxEditionTerms {
		e.terms[key] = &editionTerm{}
	}
	return e.terms[key]
}

func (e *EditionTerms) renew(ctx context.Context, r *Router, edition *pb.Edition, t *editionTerm) {
	ctx, cancel := context.WithTimeout(ctx, editionTermPatience+r.Node.FirstCall())
	defer cancel()
	var sent time.Time
	reply, _ := ConfirmEdition.AskAfresh(ctx, r, realm.Timeline, func() *pb.ConfirmEditionRequest {
		sent = time.Now()
		return &pb.ConfirmEditionRequest{Snapshot: edition.Snapshot, SealedName: edition.SealedName}
	})
	e.mu.Lock()
	defer e.mu.Unlock()
	if reply.GetPromised() {
		t.promised = sent
	} else {
		t.refused = time.Now()
	}
	close(t.asking)
	t.asking = nil
}
