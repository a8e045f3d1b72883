package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/realmfs/realmfs/internal/realm"
)

// The log of all groups is one Pebble, so that one sync serves them all:
//
//	| group (2) | 'b' |             ->  | term (8) | index (8) |  the last entry cut off
//	| group (2) | 'e' | index (8) | ->  | term (8) | command |
//	| group (2) | 'v' |             ->  | term (8) | vote (8) |
//	| 0 (2)     | 'w' |             ->  the last write's stamp (stamp.go)
//
// The commit index is not kept: a member starts from what its state has applied.
const (
	baseKind  = 'b'
	entryKind = 'e'
	voteKind  = 'v'
	stampKind = 'w'

	// entryOverhead is roughly what an entry costs besides its command.
	entryOverhead = 64
	// tailBytes is how much applied log a group keeps in memory.
	tailBytes = 512 << 10
)

func groupKey(group realm.Shard, kind byte) []byte {
	return []byte{byte(group >> 8), byte(group), kind}
}

func encodePair(a, b uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), a), b)
}

func decodePair(value []byte) (a, b uint64, err error) {
	if len(value) != 16 {
		return 0, 0, damaged("a record has %d bytes, not 16", len(value))
	}
	return binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:]), nil
}

// readPair returns zeros for a key that is not there.
func readPair(db pebble.Reader, key []byte) (a, b uint64, err error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	a, b, err = decodePair(value)
	return a, b, errors.Join(err, closer.Close())
}

// entryID names an entry, and with it the whole log up to there.
type entryID struct{ term, index uint64 }

func idOf(e *raftpb.Entry) entryID { return entryID{e.GetTerm(), e.GetIndex()} }

// before is Raft's order of logs.
func (a entryID) before(b entryID) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

// groupLog is one group's log, and its raft.Storage. It belongs to the loop. It
// shows a change at once, and write tells when the disk has it too.
type groupLog struct {
	group  realm.Shard
	writer *logWriter
	voters []uint64

	term, vote uint64
	applied    entryID // As far as Raft knows; the state may be further.
	write      uint64  // The number of the write that holds the last change.
	found      entryID // The last entry that was on the disk at the start.

	base  uint64      // The index of the last entry cut off.
	slots []slot      // For base and each entry after it.
	tail  []tailEntry // The last entries, among them all that are not synced.
}

type slot struct {
	term uint64
	end  uint64 // A running total of the entries' sizes.
}

type tailEntry struct {
	*raftpb.Entry
	write uint64
}

// load reads the log, and makes it agree with a state that has applied so far.
func (l *groupLog) load(applied entryID) error {
	var baseTerm uint64
	var err error
	if l.term, l.vote, err = readPair(l.writer.db, groupKey(l.group, voteKind)); err != nil {
		return err
	}
	if baseTerm, l.base, err = readPair(l.writer.db, groupKey(l.group, baseKind)); err != nil {
		return err
	}
	l.slots, l.applied = []slot{{term: baseTerm}}, applied
	err = l.scan(l.base+1, math.MaxUint64, func(term uint64, command []byte) { l.addSlot(term, command) })
	if err != nil {
		return err
	}
	l.found = l.last()
	if applied.index < l.base {
		return damaged("the state ends at entry %d, and the log starts after %d", applied.index, l.base)
	}
	// A command is applied once a majority has synced it, which this member may
	// not have. A crash may also come between a state transfer and its record here.
	if term, err := l.Term(applied.index); err != nil || term != applied.term {
		l.restart(applied)
	}
	l.term = max(l.term, l.last().term)
	return nil
}

// scan visits the stored entries in [from, to). It may be called outside the loop.
func (l *groupLog) scan(from, to uint64, visit func(term uint64, command []byte)) error {
	it, err := l.writer.db.NewIter(&pebble.IterOptions{LowerBound: l.key(from), UpperBound: l.key(to)})
	if err != nil {
		return err
	}
	index := from
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil || len(value) < 8 || !bytes.Equal(it.Key(), l.key(index)) {
			return errors.Join(damaged("entry %d of the log is missing", index), err, it.Close())
		}
		visit(binary.BigEndian.Uint64(value), value[8:])
		index++
	}
	return it.Close()
}

func (l *groupLog) key(index uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(l.group, entryKind), index)
}

func (l *groupLog) last() entryID {
	return entryID{l.slots[len(l.slots)-1].term, l.base + uint64(len(l.slots)) - 1}
}

// bytes is the size of the entries in (from, to].
func (l *groupLog) bytes(from, to uint64) uint64 {
	return l.slots[to-l.base].end - l.slots[from-l.base].end
}

func (l *groupLog) size() uint64 { return l.bytes(l.base, l.last().index) }

func (l *groupLog) addSlot(term uint64, command []byte) {
	l.slots = append(l.slots, slot{term, l.slots[len(l.slots)-1].end + uint64(len(command)) + entryOverhead})
}

// batch returns where to put a change. Adding to a batch without an index
// cannot fail.
func (l *groupLog) batch() *pebble.Batch {
	l.write = l.writer.number
	return l.writer.batch
}

func (l *groupLog) synced() bool { return l.write <= l.writer.synced }

func (l *groupLog) setVote(term, vote uint64) {
	l.term, l.vote = term, vote
	_ = l.batch().Set(groupKey(l.group, voteKind), encodePair(term, vote), nil)
}

// append adds entries, in place of any from the same index on.
func (l *groupLog) append(entries []*raftpb.Entry) {
	batch := l.batch()
	if first, last := entries[0].GetIndex(), l.last().index; first <= last {
		_ = batch.DeleteRange(l.key(first), l.key(last+1), nil)
		l.slots = l.slots[:first-l.base]
		l.tail = l.tail[:max(0, len(l.tail)-int(last+1-first))]
	}
	for _, e := range entries {
		value := binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(e.Data)), e.GetTerm())
		_ = batch.Set(l.key(e.GetIndex()), append(value, e.Data...), nil)
		l.addSlot(e.GetTerm(), e.Data)
		l.tail = append(l.tail, tailEntry{e, l.write})
	}
}

// restart empties the log, to follow a state that is durable up to base.
func (l *groupLog) restart(base entryID) {
	l.cutOff(base, math.MaxUint64)
	l.slots, l.tail, l.applied = []slot{{term: base.term}}, nil, base
}

// keeping returns the last entry that can be cut off, so that keep bytes remain before upTo.
func (l *groupLog) keeping(upTo, keep uint64) uint64 {
	if upTo <= l.base {
		return l.base
	}
	return l.base + uint64(sort.Search(int(upTo-l.base), func(i int) bool { return l.bytes(l.base+uint64(i)+1, upTo) < keep }))
}

// lastSynced returns the entry up to which the disk holds what the log shows.
func (l *groupLog) lastSynced() uint64 {
	synced := sort.Search(len(l.tail), func(i int) bool { return l.tail[i].write > l.writer.synced })
	return l.last().index - uint64(len(l.tail)-synced)
}

// truncate drops the entries up to an index. The state must be durable that far.
func (l *groupLog) truncate(upTo uint64) {
	if upTo <= l.base {
		return
	}
	n := upTo - l.base
	l.cutOff(entryID{l.slots[n].term, upTo}, upTo+1)
	l.slots = slices.Clone(l.slots[n:])
	l.tail = l.tail[max(0, len(l.tail)-(len(l.slots)-1)):]
}

func (l *groupLog) cutOff(base entryID, end uint64) {
	_ = l.batch().DeleteRange(l.key(0), l.key(end), nil)
	_ = l.batch().Set(groupKey(l.group, baseKind), encodePair(base.term, base.index), nil)
	l.base = base.index
}

// setApplied notes progress, and frees the memory that it allows.
func (l *groupLog) setApplied(id entryID) {
	if id.index <= l.applied.index {
		return
	}
	l.applied = id
	for len(l.tail) > 0 {
		e := l.tail[0]
		if e.write > l.writer.synced || e.GetIndex() > id.index || l.bytes(e.GetIndex(), id.index) < tailBytes {
			break
		}
		l.tail[0], l.tail = tailEntry{}, l.tail[1:]
	}
}

// InitialState implements raft.Storage.
func (l *groupLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.applied.index)},
		&raftpb.ConfState{Voters: l.voters}, nil
}

// Entries implements raft.Storage.
func (l *groupLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base {
		return nil, raft.ErrCompacted
	}
	hi = lo + 1 + uint64(sort.Search(int(hi-lo-1), func(i int) bool { return l.bytes(lo-1, lo+1+uint64(i)) > maxSize }))
	entries := make([]*raftpb.Entry, 0, hi-lo)
	inMemory := l.last().index + 1 - uint64(len(l.tail))
	if stored := min(hi, inMemory); lo < stored {
		err := l.scan(lo, stored, func(term uint64, command []byte) {
			entries = append(entries, &raftpb.Entry{Term: &term, Index: new(lo + uint64(len(entries))), Data: bytes.Clone(command)})
		})
		if err != nil || lo+uint64(len(entries)) != stored {
			panic(unreadableLog{fmt.Errorf("reading entries %d to %d of group %d: got %d: %w", lo, stored-1, l.group, len(entries), err)})
		}
	}
	for index := max(lo, inMemory); index < hi; index++ {
		entries = append(entries, l.tail[index-inMemory].Entry)
	}
	return entries, nil
}

// unreadableLog unwinds the loop. Raft has no way to take such an error.
type unreadableLog struct{ error }

// Term implements raft.Storage.
func (l *groupLog) Term(index uint64) (uint64, error) {
	if index < l.base {
		return 0, raft.ErrCompacted
	}
	if index > l.last().index {
		return 0, raft.ErrUnavailable
	}
	return l.slots[index-l.base].term, nil
}

// FirstIndex implements raft.Storage.
func (l *groupLog) FirstIndex() (uint64, error) { return l.base + 1, nil }

// LastIndex implements raft.Storage.
func (l *groupLog) LastIndex() (uint64, error) { return l.last().index, nil }

// Snapshot implements raft.Storage. The state itself goes by transfer.go.
func (l *groupLog) Snapshot() (*raftpb.Snapshot, error) { return l.snapshotAt(l.applied), nil }

func (l *groupLog) snapshotAt(id entryID) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: &id.term, Index: &id.index, ConfState: &raftpb.ConfState{Voters: l.voters},
	}}
}
