package writelog

import (
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Operation is a change that has a step of its own, such as a create, a rename or a lock.
type Operation interface {
	// Step returns the same step each time.
	Step() *pb.Step
}

// Entry is an element of the queue. It is one of three things: an operation; changes to
// contents with releases of leases; or a barrier, which has no step and completes once the
// writes ahead of it are committed. The host may read its exported fields.
type Entry struct {
	Operation Operation
	Changes   []*Change // All are sealed, and each is of another file.
	Releases  []Inode

	shard          realm.Shard // Where its step is offered, or 0 for a barrier.
	bytes          int         // Bounds the encoding of its step.
	releasesWeight int         // Of the inodes in Releases.
	settles        bool        // It exists only to tell its shard of abandoned versions.
	crosses        bool        // Its step is known or expected to need other shards.

	orphaned bool   // Its caller does not wait, and may have issued more since.
	offered  bool   // It is in a commit in flight,
	lane     uint32 // in this lane.
	refusals int    // How often its shard has found that too few stores hold its versions.

	// over and err are set once, and then done is closed. Only entries that the host made have done.
	over bool
	err  error
	done chan struct{}
}

// NewBarrier returns a barrier for Log.Append.
func NewBarrier() *Entry { return &Entry{done: make(chan struct{})} }

// NewOperation returns an operation's entry for Log.Append. If the step is not expected
// to need other shards but does, it takes one commit more.
func NewOperation(operation Operation, crosses bool) *Entry {
	step := operation.Step()
	return &Entry{
		Operation: operation, shard: wire.Home(step), bytes: proto.Size(step), crosses: crosses || wire.Crosses(step),
		done: make(chan struct{}),
	}
}

func newChangesEntry(changes []*Change) *Entry {
	e := &Entry{shard: changes[0].span.Shard, Changes: changes}
	for _, ch := range changes {
		e.bytes += recordBytes * (1 + len(ch.Patches) + len(ch.Holes))
		e.crosses = e.crosses || ch.span.Shard != e.shard
	}
	return e
}

// Done is closed when an operation or a barrier is over.
func (e *Entry) Done() <-chan struct{} { return e.done }

// Over reports whether the entry has its result.
func (e *Entry) Over() bool { return e.over }

// Err returns the result of an entry that is over.
func (e *Entry) Err() error { return e.err }

// Crosses reports whether the entry's step needs several shards.
func (e *Entry) Crosses() bool { return e.crosses }

// Orphan notes that no caller waits for an operation. Nothing may overtake it from then on,
// since its caller may issue more.
func (e *Entry) Orphan() { e.orphaned = e.Operation != nil }

// Orphaned reports whether Orphan has been called for an operation.
func (e *Entry) Orphaned() bool { return e.orphaned }

// Traits implements oplog.Entry.
func (e *Entry) Traits() oplog.Traits {
	traits := oplog.Traits{
		Shard: e.shard, Ordered: e.ordered(), Ready: true, Crosses: e.crosses, Offered: e.offered, Bytes: e.bytes,
	}
	for _, ch := range e.Changes {
		traits.Ready = traits.Ready && ch.running == 0 && !ch.deferred
	}
	return traits
}

func (e *Entry) isBarrier() bool { return e.shard == 0 }

// ordered reports whether the entry's caller has moved on, so that nothing may overtake it.
func (e *Entry) ordered() bool { return e.orphaned || len(e.Changes) > 0 }

func (e *Entry) complete(err error) {
	e.over, e.err = true, err
	if e.done != nil {
		close(e.done)
	}
}
