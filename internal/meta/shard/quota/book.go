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
	base    Ledger // The last count, less the meter's changes by then. Nil before the first.
	epoch   uint64 // The meter's, at that count.
	others  map[realm.Shard]report
	own     report
	changed chan struct{} // Closed when own is replaced.
}

// report is what one shard adds to the quotas. Its map never changes.
type report struct {
	term, version uint64
	epoch         uint64 // Of the count on which it rests.
	used          Ledger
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
func (b *Book) Counted(at Reading, count Ledger) {
	for account, change := range at.changes {
		count.set(account, count[account].Minus(change))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.base, b.epoch = count, at.epoch
}

// Describe returns a quota with its usage. What is not known yet counts as nothing.
func (b *Book) Describe(m *Meter, dir uint64) *pb.Quota {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.describe(m, dir)
}

// DescribeTo is Describe, with what sessions other than the given one have announced.
func (b *Book) DescribeTo(session realm.Session, m *Meter, dir uint64) *pb.Quota {
	b.mu.Lock()
	defer b.mu.Unlock()
	quota, announced := b.describe(m, dir), b.sum(m, Account{dir, allSessions})
	if session != 0 {
		announced = announced.Minus(b.sum(m, Account{dir, session}))
	}
	quota.AnnouncedBytes = announced.reportedBytes()
	return quota
}

func (b *Book) describe(m *Meter, dir uint64) *pb.Quota {
	quota := encode(Account{Dir: dir}, b.sum(m, Account{Dir: dir}))
	quota.Bytes, quota.Files = m.Limits[dir].GetBytes(), m.Limits[dir].GetFiles()
	return quota
}

// sum adds up an account over all shards.
func (b *Book) sum(m *Meter, account Account) (sum Usage) {
	if b.base != nil {
		sum = b.base[account].Plus(m.changes[account])
	}
	for _, other := range b.others {
		sum = sum.Plus(other.used[account])
	}
	return sum
}

func encode(account Account, used Usage) *pb.Quota {
	return &pb.Quota{Dir: account.Dir, Session: uint64(account.Session), UsedBytes: used.reportedBytes(), UsedFiles: uint64(max(0, used.Files))}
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
		account := Account{Dir: dir}
		untold := b.base[account].Plus(m.changes[account]).Minus(b.own.used[account])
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
	next := report{b.own.term, b.own.version + 1, b.epoch, Ledger{}}
	for _, ledger := range []Ledger{b.base, m.changes} {
		for account, amount := range ledger {
			if m.Limits[account.Dir] != nil {
				next.used.set(account, next.used[account].Plus(amount))
			}
		}
	}
	if b.own.version == 0 || next.epoch != b.own.epoch || !maps.Equal(next.used, b.own.used) {
		close(b.changed)
		b.own, b.changed = next, make(chan struct{})
	}
}

// maxReported keeps a report within a message, by leaving out the accounts of single sessions beyond it.
// The other shards then take what such a session has announced here for somebody else's.
const maxReported = 1 << 16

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
	inOrder := func(a, b Account) int { return cmp.Or(cmp.Compare(a.Dir, b.Dir), cmp.Compare(a.Session, b.Session)) }
	for _, account := range slices.SortedFunc(maps.Keys(own.used), inOrder) {
		if account.Session == 0 || account.Session == allSessions || len(reply.Used) < maxReported {
			reply.Used = append(reply.Used, encode(account, own.used[account]))
		}
	}
	return reply, changed
}

// Learn takes another shard's report, unless a later one has overtaken it.
func (b *Book) Learn(shard realm.Shard, reply *pb.UsageReply) {
	next := report{term: reply.Term, version: reply.Version, used: Ledger{}}
	for _, quota := range reply.Used {
		next.used[Account{quota.Dir, realm.Session(quota.Session)}] = Usage{Bytes: int64(quota.UsedBytes), Files: int64(quota.UsedFiles)}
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
