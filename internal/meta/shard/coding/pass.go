package coding

import (
	"bytes"
	"context"
	"iter"
	"time"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// scanPage is how many records are read from one frozen state.
	scanPage = 4096
	// Coding all of a large shard takes weeks. So old stripes and cold data take turns of at least this length.
	minTurn = 10 * time.Minute
)

// pass reads the stripes and the object records twice: first to size up the work, and then to do it.
type pass struct {
	*Coder
	outcome
	policy  *pb.Coding
	width   placement.Width
	backups []realm.Position
	newest  uint64 // Stripes from this id on are the pass's own.
	urgent  bool   // It is rescuing versions, and gives way to nothing.
	growing bool   // Its new stripes take more room than they free.

	scanning time.Duration // How long it has read records.
	turnEnds time.Time
	sets     setChooser
}

// newPass needs the coder's lock.
func newPass(c *Coder, s State) *pass {
	p := &pass{
		Coder: c, outcome: outcome{began: time.Now(), index: s.Index, causes: c.causesLocked(s)},
		policy: s.Cluster.Coding, width: s.Cluster.CodeWidth(), backups: s.Backups(), newest: s.StripeTotals().Next,
	}
	c.lastStripe = max(c.lastStripe, p.newest)
	p.young.step = time.Duration(p.policy.AfterNanoseconds) / time.Duration(len(p.young.bytes))
	return p
}

// run returns the bytes that are left for the next pass.
func (p *pass) run(ctx context.Context) (left int64) {
	stripes := p.surveyStripes(ctx)
	p.noteExposure(stripes.exposed, stripes.sets)
	cold := p.surveyObjects(ctx)
	p.mu.Lock()
	p.left = stripes.toMove() + max(cold-p.done.shared, 0)
	p.done.young = ripening{} // Those that are cold by now have just been counted.
	p.mu.Unlock()

	// Old stripes come first, since room that deletions have freed may be waited for.
	turn := max(minTurn, restPerScan*p.scanning)
	p.turnEnds = time.Now().Add(turn)
	p.tendStripes(ctx, stripes)
	p.noteExposure(0, stripes.sets)
	if cold > 0 {
		p.turnEnds = time.Now().Add(turn)
		p.codeCold(ctx)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	p.done, p.left = p.outcome, p.failed
	return p.left
}

// scan yields what pick makes of each record. Only pick may use the frozen state,
// so that a slow consumer keeps no old data on the disk.
func scan[R, T any](ctx context.Context, p *pass, list func(records.Reader, kv.Key) iter.Seq2[kv.Key, R], pick func(records.Reader, R) (T, bool)) iter.Seq[T] {
	return func(yield func(T) bool) {
		var after kv.Key
		for count := scanPage; count == scanPage; {
			p.heedStores(ctx)
			var r records.Reader
			var frozen *kv.State
			p.shard.View(func(s State) { r, frozen = s.FreezeSnapshot(realm.Live) })
			var picked []T
			began := time.Now()
			count = 0
			for key, record := range list(r, after) {
				if item, wanted := pick(r, record); wanted {
					picked = append(picked, item)
				}
				if count++; count == scanPage {
					after = bytes.Clone(key)
					break
				}
			}
			if p.scanning += time.Since(began); frozen.Close() != nil || ctx.Err() != nil {
				p.failed++
				return
			}
			for _, item := range picked {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// propose is for commands that move no data. A failure has the pass repeated.
func (p *pass) propose(ctx context.Context, command *pb.StripeCommand) {
	if p.shard.Propose(ctx, command) != nil {
		p.failed++
	}
}

// batch hands items on, so many at a time.
type batch[T any] struct {
	size  int
	use   func([]T)
	items []T
}

func (b *batch[T]) add(items ...T) {
	if b.items = append(b.items, items...); len(b.items) >= b.size {
		b.flush()
	}
}

func (b *batch[T]) flush() {
	if len(b.items) > 0 {
		b.use(b.items)
		b.items = nil
	}
}
