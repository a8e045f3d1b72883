package quota

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Book is what one leader of a shard knows of usage. It is safe for concurrent use,
// but a method that takes the meter needs the machine to stand still.
type Book struct {
	mu      sync.Mutex
	made    uint64 // The meter's, at the last report.
	others  map[realm.Shard]report
	own     report
	claimed Ledger        // What the leader is about to admit.
	changed chan struct{} // Closed when own is replaced.
}

// report is what one shard adds to the quotas. Its map never changes.
type report struct {
	term, version uint64
	used          Ledger
}

// NewBook returns the book of the leader of a term.
func NewBook(term uint64) *Book {
	return &Book{others: map[realm.Shard]report{}, own: report{term: term}, claimed: Ledger{}, changed: make(chan struct{})}
}

// Describe returns a quota with its usage. A shard that has not reported to this leader counts with its stored report.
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
	quota.AnnouncedBytes = announced.ClampedBytes()
	return quota
}

func (b *Book) describe(m *Meter, dir uint64) *pb.Quota {
	quota := encode(Account{Dir: dir}, b.sum(m, Account{Dir: dir}))
	quota.Bytes, quota.Files = m.Limits[dir].GetBytes(), m.Limits[dir].GetFiles()
	return quota
}

// sum adds up an account over all shards.
func (b *Book) sum(m *Meter, account Account) (sum sums.Sum) {
	sum = m.used[account]
	for _, other := range b.others {
		sum = sum.Plus(other.used[account])
	}
	for shard, used := range m.reported {
		if _, heard := b.others[shard]; !heard {
			sum = sum.Plus(used[account])
		}
	}
	return sum
}

func decode(used *pb.Quota) (Account, sums.Sum) {
	return Account{used.Dir, realm.Session(used.Session)}, sums.Sum{Bytes: int64(used.UsedBytes), Files: int64(used.UsedFiles)}
}

func encode(account Account, used sums.Sum) *pb.Quota {
	return &pb.Quota{Dir: account.Dir, Session: uint64(account.Session), UsedBytes: used.ClampedBytes(), UsedFiles: uint64(max(0, used.Files))}
}

// Fits reports whether a quota with its usage has room for more.
func Fits(quota *pb.Quota, more sums.Sum) bool {
	fits := func(limit, used uint64, more int64) bool {
		return limit == 0 || more <= 0 || used+uint64(more) <= limit
	}
	return fits(quota.Bytes, quota.UsedBytes, more.Bytes) && fits(quota.Files, quota.UsedFiles, more.Files)
}

// urgentShare keeps what 16 shards have not told each other below the room that is left.
const urgentShare = 16

// Urgent reports whether the other shards should get a report at once: a quota is new, or
// the latest change has taken much of what one has left.
func (b *Book) Urgent(m *Meter) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.made != m.made || slices.ContainsFunc(m.latest, func(dir uint64) bool {
		account := Account{Dir: dir}
		untold := m.used[account].Minus(b.own.used[account])
		return !Fits(b.describe(m, dir), sums.Sum{Bytes: urgentShare * untold.Bytes, Files: urgentShare * untold.Files})
	})
}

// Publish brings this shard's report up to date.
func (b *Book) Publish(m *Meter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.made = m.made; b.own.version == 0 || !maps.Equal(m.used, b.own.used) {
		close(b.changed)
		b.own, b.changed = report{b.own.term, b.own.version + 1, maps.Clone(m.used)}, make(chan struct{})
	}
}

// maxReported keeps a report within a message, by leaving out the accounts of single sessions beyond it.
// The other shards then take what such a session has announced here for somebody else's.
const maxReported = 1 << 16

// Report returns what was last published, and a channel that is closed when there is
// more. It returns nil if the caller has that.
func (b *Book) Report(request *pb.UsageRequest) (*pb.UsageReply, <-chan struct{}) {
	b.mu.Lock()
	own, changed := b.own, b.changed
	b.mu.Unlock()
	if own.version == 0 || request.Term == own.term && request.Version == own.version {
		return nil, changed
	}
	return own.encode(), changed
}

func (r report) encode() *pb.UsageReply {
	reply := &pb.UsageReply{Term: r.term, Version: r.version}
	inOrder := func(a, b Account) int { return cmp.Or(cmp.Compare(a.Dir, b.Dir), cmp.Compare(a.Session, b.Session)) }
	for _, account := range slices.SortedFunc(maps.Keys(r.used), inOrder) {
		if account.Session == 0 || account.Session == allSessions || len(reply.Used) < maxReported {
			reply.Used = append(reply.Used, encode(account, r.used[account]))
		}
	}
	return reply
}

// Learn takes another shard's report, unless a later one has overtaken it.
func (b *Book) Learn(shard realm.Shard, reply *pb.UsageReply) {
	next := report{term: reply.Term, version: reply.Version, used: Ledger{}}
	for _, quota := range reply.Used {
		next.used.set(decode(quota))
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

// Latest returns the term and version of another shard's report, or zeros.
func (b *Book) Latest(shard realm.Shard) (term, version uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.others[shard].term, b.others[shard].version
}

// PassOn returns another shard's last report, or nil. A stored one counts as older than all others.
func (b *Book) PassOn(m *Meter, shard realm.Shard) *pb.UsageReply {
	b.mu.Lock()
	defer b.mu.Unlock()
	if last, heard := b.others[shard]; heard {
		return last.encode()
	} else if len(m.reported[shard]) > 0 {
		return report{term: 1, used: m.reported[shard]}.encode()
	}
	return nil
}

// maxUnstored bounds a command.
const maxUnstored = 1024

// Unstored returns some of what the others have reported, and the meter lacks.
func (b *Book) Unstored(m *Meter) (parts []*pb.ShardCommand_Reported_Part) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for dir := range m.Limits {
		for shard, other := range b.others {
			if account := (Account{Dir: dir}); other.used[account] != m.reported[shard][account] && len(parts) < maxUnstored {
				parts = append(parts, &pb.ShardCommand_Reported_Part{Shard: uint32(shard), Used: encode(account, other.used[account])})
			}
		}
	}
	slices.SortFunc(parts, func(x, y *pb.ShardCommand_Reported_Part) int {
		return cmp.Or(cmp.Compare(x.Used.Dir, y.Used.Dir), cmp.Compare(x.Shard, y.Shard))
	})
	return parts
}

// Claim notes an amount in each of some quotas, until release is called.
func (b *Book) Claim(wanted map[uint64]sums.Sum) (release func()) {
	enter := func(apply func(sums.Sum, sums.Sum) sums.Sum) {
		b.mu.Lock()
		defer b.mu.Unlock()
		for dir, more := range wanted {
			b.claimed.set(Account{Dir: dir}, apply(b.claimed[Account{Dir: dir}], more))
		}
	}
	enter(sums.Sum.Plus)
	return func() { enter(sums.Sum.Minus) }
}

// Claimed returns how many names and bytes are claimed in each of some quotas.
func (b *Book) Claimed(dirs []uint64) (names, bytes []int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, dir := range dirs {
		claimed := b.claimed[Account{Dir: dir}]
		names, bytes = append(names, claimed.Files), append(bytes, claimed.Bytes)
	}
	return names, bytes
}

// spareNames is room for the names that other shards have admitted, and whose reports are on their way.
const spareNames = 1024

// spareBytes is by how much each mount may overshoot a quota.
const spareBytes = 64 << 20

// IsLarge reports whether an amount has more bytes than a quota may admit by mistake.
func IsLarge(more sums.Sum) bool { return more.Bytes > spareBytes }

// NeedsClaim reports whether a quota might not have room for some names, if every shard admitted as many,
// or for more bytes than may be admitted by mistake.
func NeedsClaim(quota *pb.Quota, more sums.Sum) bool {
	return more.Files > 0 && !Fits(quota, sums.Sum{Files: urgentShare*more.Files + spareNames}) || quota.Bytes != 0 && IsLarge(more)
}
