package quota

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Book is what one leader of a shard knows of usage. It is safe for concurrent use,
// but a method that takes the meter needs the machine to stand still.
type Book struct {
	mu      sync.Mutex
	base    map[uint64]Usage // The last count, less the meter's changes by then. Nil before the first.
	epoch   uint64           // The meter's, at that count.
	others  map[realm.Shard]report
	own     report
	changed chan struct{} // Closed when own is replaced.
}

// report is what one shard adds to the quotas. Its map never changes.
type report struct {
	term, version uint64
	epoch         uint64 // Of the count on which it rests.
	used          map[uint64]Usage
}

// NewBook returns the book of the leader of a term.
func NewBook(term uint64) *Book {
	return &Book{others: map[realm.Shard]report{}, own: report{term: term}, changed: make(chan struct{})}
}

// Outdated reports whether the shard's inodes have to be counted.
func (b *Book) Outdated(m *Meter) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.epoch != m.epoch
}

// Counted takes over the count of the state at a reading.
func (b *Book) Counted(at Reading, count map[uint64]Usage) {
	for dir, change := range at.changes {
		count[dir] = count[dir].Minus(change)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.base, b.epoch = count, at.epoch
}

// Describe returns a quota with its usage. What is not known yet counts as nothing.
func (b *Book) Describe(m *Meter, dir uint64) *pb.Quota {
	b.mu.Lock()
	defer b.mu.Unlock()
	var used Usage
	if b.base != nil {
		used = b.base[dir].Plus(m.changes[dir])
	}
	for _, other := range b.others {
		used = used.Plus(other.used[dir])
	}
	quota := encode(dir, used)
	quota.Bytes, quota.Files = m.Limits[dir].GetBytes(), m.Limits[dir].GetFiles()
	return quota
}

func encode(dir uint64, used Usage) *pb.Quota {
	return &pb.Quota{Dir: dir, UsedBytes: used.reportedBytes(), UsedFiles: uint64(max(0, used.Files))}
}

// Fits reports whether a quota with its usage has room for more.
func Fits(quota *pb.Quota, more Usage) bool {
	fits := func(limit, used uint64, more int64) bool {
		return limit == 0 || more <= 0 || used+uint64(more) <= limit
	}
	return fits(quota.Bytes, quota.UsedBytes, more.Bytes) && fits(quota.Files, quota.UsedFiles, more.Files)
}

// urgentShare keeps what 16 shards have not told each other below the room that is left.
const urgentShare = 16

// Urgent reports whether the latest change has taken so much of what a quota has left,
// that the other shards should hear of it at once.
func (b *Book) Urgent(m *Meter) bool {
	return slices.ContainsFunc(m.latest, func(dir uint64) bool {
		quota := b.Describe(m, dir)
		b.mu.Lock()
		defer b.mu.Unlock()
		untold := b.base[dir].Plus(m.changes[dir]).Minus(b.own.used[dir])
		return b.base != nil && !Fits(quota, Usage{Bytes: urgentShare * untold.Bytes, Files: urgentShare * untold.Files})
	})
}

// Publish brings this shard's report up to date. There is none before the first
// count, so the others go on with that of the last leader.
func (b *Book) Publish(m *Meter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.base == nil {
		return
	}
	next := report{b.own.term, b.own.version + 1, b.epoch, map[uint64]Usage{}}
	for dir := range m.Limits {
		if used := b.base[dir].Plus(m.changes[dir]); used != (Usage{}) {
			next.used[dir] = used
		}
	}
	if b.own.version == 0 || next.epoch != b.own.epoch || !maps.Equal(next.used, b.own.used) {
		close(b.changed)
		b.own, b.changed = next, make(chan struct{})
	}
}

// Report returns what was last published, and a channel that is closed when there is
// more. It returns nil if the caller has that, or it rests on a count before the epoch.
func (b *Book) Report(request *pb.UsageRequest, epoch uint64) (*pb.UsageReply, <-chan struct{}) {
	b.mu.Lock()
	own, changed := b.own, b.changed
	b.mu.Unlock()
	if own.version == 0 || own.epoch < epoch || request.Term == own.term && request.Version == own.version {
		return nil, changed
	}
	reply := &pb.UsageReply{Term: own.term, Version: own.version}
	for _, dir := range slices.Sorted(maps.Keys(own.used)) {
		reply.Used = append(reply.Used, encode(dir, own.used[dir]))
	}
	return reply, changed
}

// Learn takes another shard's report, unless a later one has overtaken it.
func (b *Book) Learn(shard realm.Shard, reply *pb.UsageReply) {
	next := report{term: reply.Term, version: reply.Version, used: map[uint64]Usage{}}
	for _, quota := range reply.Used {
		next.used[quota.Dir] = Usage{Bytes: int64(quota.UsedBytes), Files: int64(quota.UsedFiles)}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if known := b.others[shard]; cmp.Or(cmp.Compare(next.term, known.term), cmp.Compare(next.version, known.version)) > 0 {
		b.others[shard] = next
	}
}

// ForgetOthers drops the other shards' reports. After a recovery their terms may have gone back.
func (b *Book) ForgetOthers() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.others)
}
