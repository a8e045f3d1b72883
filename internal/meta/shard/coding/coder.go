// Package coding is the background work with which a shard's leader erasure-codes cold data.
//
// It works in passes over the shard's records. A pass codes the versions that have become cold, and codes again those
// whose stripes waste too much room. It only makes proposals: the stores move and check the bytes, and the shard's
// machine decides what counts. Nothing here survives a crash, or needs to. The next leader begins a new pass.
package coding

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A pass and the rest after it take restPerScan times as long as it has read records. It rests at least for minRest.
	restPerScan = 30
	minRest     = 500 * time.Millisecond
	// retryRest is added after a pass that could not finish its work.
	retryRest = 2 * time.Second
	// fullFor is how long a cluster counts as full after a write has found no room. The map is not
	// enough: a little compaction ends a store's being full, and leaves it all but full.
	fullFor = 10 * time.Minute
)

// Shard is the leader for which a Coder works.
type Shard interface {
	// View keeps commands waiting until use has returned.
	View(use func(State))
	Propose(context.Context, *pb.StripeCommand) error
	GiveUp(ctx context.Context, pieces []*pb.Version) error
}

// State is a shard at one moment. Its Reader and Committable work only during the View.
type State struct {
	records.Reader
	Cluster     *placement.Map
	Index       uint64 // Of the last command.
	Serving     bool   // False during a recovery.
	Committable func(*pb.Version) bool
}

// Coder is safe for concurrent use.
type Coder struct {
	id    realm.Shard
	shard Shard
	node  *wire.Node
	log   *slog.Logger

	lastStripe uint64      // The last id that was given out. Only Run uses it.
	busy       atomic.Bool // Clients were writing when the last stripe was made.

	mu       sync.Mutex
	staged   uint64                   // The newest stripe of which a store has a staged piece.
	broken   map[uint64][]*pb.Version // By stripe: pieces that their stores cannot rebuild.
	exposure exposure
	refused  time.Time // When a store last had no room for a write.
	done     outcome   // Of the last pass that has ended.
	left     int64     // The bytes that the present pass has yet to code, or that the last one could not.
}

// New returns a coder that does nothing until Run.
func New(id realm.Shard, shard Shard, node *wire.Node, log *slog.Logger) *Coder {
	return &Coder{id: id, shard: shard, node: node, log: log, broken: map[uint64][]*pb.Version{}}
}

// Run returns when the context ends, which must be no later than the leadership does.
func (c *Coder) Run(ctx context.Context) {
	for due := time.Now(); wire.Sleep(ctx, minRest) == nil; {
		if c.heedStores(ctx); time.Now().Before(due) && !c.pressed() {
			continue
		}
		if p := c.nextPass(); p != nil {
			var rest time.Duration
			if left := p.run(ctx); left > 0 {
				rest = retryRest
			}
			due = time.Now().Add(max(rest, restPerScan*p.scanning-time.Since(p.began)))
		}
	}
}

// pressed reports whether data may have lost some of its protection since the last pass.
func (c *Coder) pressed() (yes bool) {
	c.shard.View(func(s State) {
		c.mu.Lock()
		defer c.mu.Unlock()
		yes = s.Losses() != c.done.causes.givenUp || s.Cluster.CodeWidth() != c.done.causes.width
	})
	return yes
}

func (c *Coder) seal(ctx context.Context, id uint64, encoded *pb.EncodeReply) error {
	return c.shard.Propose(ctx, &pb.StripeCommand{What: &pb.StripeCommand_Seal_{Seal: &pb.StripeCommand_Seal{Id: id, Encoded: encoded}}})
}

// nextPass returns nil if a pass could find nothing to do.
func (c *Coder) nextPass() (p *pass) {
	c.shard.View(func(s State) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if s.Serving && inUse(s) && (s.Index != c.done.index || c.backlogLocked(s) > 0) {
			p = newPass(c, s)
		}
	})
	return p
}

func inUse(s State) bool {
	return s.Cluster.Coding != nil && (s.Cluster.Coding.Enabled || s.StripeTotals().Stripes > 0)
}

// Status returns how far the shard has got.
func (c *Coder) Status() (status *pb.CodingStatus) {
	c.shard.View(func(s State) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if inUse(s) {
			status = &pb.CodingStatus{Totals: s.StripeTotals(), Backlog: uint64(c.backlogLocked(s)), SharedBytes: uint64(c.done.shared)}
			c.exposure.describe(s, status)
		}
	})
	return status
}

// FreesRoom is for a store that has no room for a write. It reports whether the room of dead versions may be on its way back.
func (c *Coder) FreesRoom() (soon bool) {
	c.shard.View(func(s State) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.refused = time.Now()
		soon = inUse(s) && s.StripeTotals().DeadBytes > 0 && c.causesLocked(s) != c.done.causes && c.done.failed == 0
	})
	return soon
}

// backlogLocked is at least 1 while there may be work that no pass has seen, so that 0 can be believed.
func (c *Coder) backlogLocked(s State) int64 {
	policy, since := s.Cluster.Coding, time.Since(c.done.began)
	after := time.Duration(policy.AfterNanoseconds)
	bytes := c.left + c.done.young.coldAfter(since)
	// A command since the last pass may have brought data that is cold by now, or ended the sharing of some.
	unseen := policy.Enabled && s.Index != c.done.index && (since >= after || c.done.shared > 0)
	if unseen || c.causesLocked(s) != c.done.causes {
		return max(bytes, 1)
	}
	return bytes
}

func (c *Coder) addLeft(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left = max(c.left+bytes, 0)
}

// outcome is what a pass has seen.
type outcome struct {
	began  time.Time
	index  uint64
	causes causes
	young  ripening
	shared int64 // The bytes of cold versions that take less room as copies.
	failed int64 // The bytes that it could not code.
}

// causes holds all that can make work, apart from new data.
type causes struct {
	policy, givenUp     uint64
	width               placement.Width
	stripes, live, dead int64
	backups             realm.Position // The sum of their cuts.
	full                bool           // No replica group has room, or a write has lately found none.
}

func (c *Coder) causesLocked(s State) causes {
	totals := s.StripeTotals()
	found := causes{policy: s.Cluster.Coding.Changed, givenUp: s.Losses(), stripes: totals.Stripes, live: totals.LiveBytes, dead: totals.DeadBytes}
	found.width = s.Cluster.CodeWidth()
	refused := time.Since(c.refused) < fullFor || c.refused.After(c.done.began)
	found.full = refused || !slices.ContainsFunc(s.Cluster.Groups, s.Cluster.HasRoom)
	for _, cut := range s.Backups() {
		found.backups += cut
	}
	return found
}

// ripening counts young bytes by when they will be cold.
type ripening struct {
	step  time.Duration
	bytes [32]int64
}

func (r *ripening) add(wait time.Duration, bytes int64) {
	r.bytes[min(int(wait/r.step), len(r.bytes)-1)] += bytes
}

// coldAfter may count bytes one step early.
func (r *ripening) coldAfter(passed time.Duration) (cold int64) {
	for i, bytes := range r.bytes {
		if time.Duration(i)*r.step <= passed {
			cold += bytes
		}
	}
	return cold
}
