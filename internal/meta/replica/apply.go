package replica

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
)

// The state of all groups is one Pebble, in which each group has a span:
//
//	| group (2) | 0 |       ->  | term (8) | index (8) |  the last entry applied
//	| group (2) | 0 | d |   ->  pb.Disagreement, if there is one (compare_verdict.go)
//	| group (2) | 1 | ... | ->  the machine's own

// Prefix returns what all keys of a group's machine start with.
func Prefix(group realm.Shard) []byte { return groupKey(group, 1) }

func appliedKey(group realm.Shard) []byte { return groupKey(group, 0) }

func span(group realm.Shard) pebble.KeyRange {
	return pebble.KeyRange{Start: groupKey(group, 0), End: groupKey(group, 2)}
}

// maxApplyBatch bounds how long views and results wait behind other commands.
const maxApplyBatch = 64

// applyJob is a run of committed entries, and the proposals that wait for some.
type applyJob struct {
	entries []*raftpb.Entry
	waiting []*request
}

// applyCommitted is the applier: the one goroutine that changes the group's state.
func (g *Group) applyCommitted() {
	h := g.host
	h.workers.Go(g.keepWritingBack)
	for {
		var err error
		select {
		case job := <-g.applies:
			if err = g.apply(job); err == nil {
				h.report(func() { g.noteApplied(job.entries) })
			}
		case transfer := <-g.installs:
			err = g.install(transfer)
			transfer.done <- err
		case <-h.life.Done():
			return
		}
		if err != nil {
			h.stop(fmt.Errorf("changing the state of group %d: %w", g.id, err))
			return
		}
	}
}

func (g *Group) apply(job applyJob) error {
	for entries := range slices.Chunk(job.entries, maxApplyBatch) {
		n, err := g.applyBatch(entries, job.waiting)
		if err != nil {
			return err
		}
		for _, r := range job.waiting[:n] {
			r.end(nil)
		}
		job.waiting = job.waiting[n:]
	}
	return nil
}

// applyBatch returns how many of the waiting proposals now have their results.
func (g *Group) applyBatch(entries []*raftpb.Entry, waiting []*request) (n int, err error) {
	if entries[len(entries)-1].GetIndex() <= g.applied {
		return 0, nil // A state transfer has overtaken them.
	}
	g.mu.Lock() // No defer unlocks it: nobody may see what a panic leaves behind.
	var last entryID
	for _, e := range entries {
		if e.GetIndex() <= g.applied {
			continue
		}
		if len(e.Data) > 0 { // A new leader's first entry is empty.
			result := g.applyCommand(e.GetIndex(), e.Data)
			if unknown, ok := result.(*level.UnknownError); ok {
				err = unknown
				break
			}
			g.followBackup(idOf(e))
			if n < len(waiting) && waiting[n].index == e.GetIndex() {
				waiting[n].result = result
				n++
			}
		}
		last = idOf(e)
	}
	if last.index != 0 {
		kv.Set(g.state, appliedKey(g.id), encodePair(last.term, last.index))
		g.advance(last.index)
	}
	held := g.state.Held()
	g.mu.Unlock()
	if err != nil {
		return n, err
	}
	return n, g.noteHeld(held)
}

// advance wakes those who await a change. The caller holds mu.
func (g *Group) advance(applied uint64) {
	g.applied = applied
	close(g.changed)
	g.changed = make(chan struct{})
}
