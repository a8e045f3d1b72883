package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// MaxCommand is the size of the largest command.
const MaxCommand = wire.MaxMessage / 2

// Group is this member's replica of one Raft group.
type Group struct {
	host    *Host
	id      realm.Shard
	machine Machine
	onLead  func(ctx context.Context, term uint64)
	leader  atomic.Uint64 // A Raft id, or 0.

	leaderTerm atomic.Uint64 // The Raft term, or 0 while no leader is known.
	stuck      atomic.Bool   // See Stuck.
	slow       atomic.Bool   // See Slow.

	election atomic.Pointer[chan struct{}] // Set while one is expected, and closed afterwards.

	mu         *stateLock    // Guards the machine, and:
	state      *kv.State     // Its part of the state. Replacing it takes writeTurn too.
	applied    uint64        // Written by the applier alone.
	changed    chan struct{} // Closed and replaced when applied moves.
	installing bool          // The state is being replaced; wait for changed.

	writeTurn            chan struct{} // Full while somebody changes the group's part of Pebble.
	holding, holdingMuch chan struct{} // Tell keepWritingBack that the state is.

	applies   chan applyJob
	installs  chan install
	receiving chan struct{} // Full while somebody uses incoming.
	incoming  *incoming

	comparing chan struct{}                   // Full while this member runs a comparison.
	hashing   atomic.Pointer[hashing]         // For the latest command of one.
	frozen    atomic.Int32                    // How many states are being hashed.
	recorded  atomic.Pointer[pb.Disagreement] // As in the state.
	disputed  atomic.Bool                     // Another member has said that it is undecided.
	// unopposedIn is the era of the last comparison that this member led without a finding against itself.
	unopposedIn atomic.Uint64

	backup uint64              // The one that the machine was last seen to be in. Guarded by mu.
	cut    atomic.Pointer[cut] // For that backup, if this member has it.

	gatherMu  sync.Mutex
	gathering *request // The barrier that the loop has yet to see, which any caller may join.

	consensus // Belongs to the loop.
}

func loadGroup(h *Host, id realm.Shard) (*Group, error) {
	term, index, err := readPair(h.disk.state, appliedKey(id))
	if err != nil {
		return nil, err
	}
	g := &Group{
		host: h, id: id, applied: index, mu: newStateLock(), state: kv.NewState(h.disk.state),
		writeTurn:   make(chan struct{}, 1),
		holding:     make(chan struct{}, 1),
		holdingMuch: make(chan struct{}, 1),
		changed:     make(chan struct{}),
		applies:     make(chan applyJob, 1),
		installs:    make(chan install),
		comparing:   make(chan struct{}, 1),
		receiving:   make(chan struct{}, 1),
	}
	g.recovering = true
	g.log = groupLog{group: id, writer: &h.writer}
	for m := range h.seats {
		g.log.voters = append(g.log.voters, member(m).raftID())
	}
	if err := g.log.load(entryID{term, index}); err != nil {
		return nil, err
	}
	g.machine = h.config.Machine(g)
	return g, g.loadState()
}

// ID returns the group's number.
func (g *Group) ID() realm.Shard { return g.id }

// Forced returns a number that changes whenever an operator forces the crew to recover,
// and is 0 before that. After a change, the group may lack commands that were committed.
func (g *Group) Forced() uint64 { return g.host.identity().Era.GetNumber() }

// Stop stops the whole host, whose Run returns the reason.
func (g *Group) Stop(reason error) { g.host.stop(reason) }

// request is a call of Propose, or some calls of Barrier, on the way through the loop.
type request struct {
	ctx     context.Context
	command []byte
	index   uint64 // Of its entry, or of the entry that a read must wait for.
	result  any
	err     error
	done    chan struct{}
}

func (r *request) end(err error) {
	r.err = err
	close(r.done)
}

func (g *Group) outcome(ctx context.Context, r *request) error {
	if _, err := wait(ctx, g.host, r.done); err != nil {
		return err
	}
	return r.err
}

// Propose commits a command, and returns the machine's result once View shows
// its effect. Only the leader can: others fail with NOT_LEADER, and then the
// command has not entered the log. Nor has it if the context had ended when its
// turn came. After any other error it may yet be applied. The caller must not
// change the command afterwards.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	if len(command) == 0 || len(command) > MaxCommand {
		return nil, wire.Malformed("a command must have 1 to %d bytes, not %d", MaxCommand, len(command))
	}
	if err := g.Leading(); err != nil {
		return nil, err
	}
	return g.submit(ctx, command)
}

// submit is Propose, also for a leader that serves nobody.
func (g *Group) submit(ctx context.Context, command []byte) (any, error) {
	r := &request{ctx: ctx, command: command, done: make(chan struct{})}
	if err := g.host.post(ctx, func() { g.enqueue(&g.proposals, r) }); err != nil {
		return nil, err
	}
	if err := g.outcome(ctx, r); err != nil {
		return nil, err
	}
	return r.result, nil
}

// Ask is Propose for a machine whose result is a *R, or an error that refuses the command.
func Ask[R any](ctx context.Context, g *Group, command []byte) (*R, error) {
	result, err := g.Propose(ctx, command)
	if err != nil {
		return nil, err
	}
	if refusal, ok := result.(error); ok {
		return nil, refusal
	}
	return result.(*R), nil
}

// Barrier returns once View shows all that was committed before the call. Only
// the leader can, and it asks a majority whether it still is, not a clock.
func (g *Group) Barrier(ctx context.Context) error {
	if err := g.Leading(); err != nil {
		return err
	}
	r := g.gather()
	if err := g.outcome(ctx, r); err != nil {
		return err
	}
	return g.awaitApplied(ctx, r.index)
}

func (g *Group) awaitApplied(ctx context.Context, index uint64) error {
	return g.Await(ctx, func(pebble.Reader) bool { return g.applied >= index })
}

// gather returns a barrier about which no majority has been asked yet. Readers share
// it, so that a crowd of them takes one place among the loop's events, and cannot keep
// out the proposals and Raft messages of all the host's groups.
func (g *Group) gather() *request {
	g.gatherMu.Lock()
	r, first := g.gathering, g.gathering == nil
	if first {
		r = &request{ctx: g.host.life, done: make(chan struct{})}
		g.gathering = r
	}
	g.gatherMu.Unlock()
	if first {
		g.host.report(func() {
			g.gatherMu.Lock()
			g.gathering = nil
			g.gatherMu.Unlock()
			g.enqueue(&g.barriers, r)
		})
	}
	return r
}

// View runs a function while the machine's memory and the state agree and stand
// still. Views run side by side, and must not wait or nest. The state is a *kv.State.
func (g *Group) View(view func(state pebble.Reader)) {
	for {
		done, changed := g.look(func(state pebble.Reader) bool { view(state); return true })
		if done {
			return
		}
		<-changed
	}
}

// TryView is View, but does nothing and reports false where that would wait.
func (g *Group) TryView(view func(state pebble.Reader)) bool {
	if !g.mu.TryRLock() {
		return false
	}
	defer g.mu.RUnlock()
	if !g.installing {
		view(g.state)
	}
	return !g.installing
}

// Await runs a function as View does, now and whenever commands have been
// applied, until it returns true.
func (g *Group) Await(ctx context.Context, ready func(state pebble.Reader) bool) error {
	for {
		done, changed := g.look(ready)
		if done {
			return nil
		}
		if _, err := wait(ctx, g.host, changed); err != nil {
			return err
		}
	}
}

func (g *Group) look(ready func(pebble.Reader) bool) (done bool, changed <-chan struct{}) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return !g.installing && ready(g.state), g.changed
}

// Leading returns nil if this member takes itself for the leader, and else
// NOT_LEADER. Only Barrier and Propose can be sure.
func (g *Group) Leading() error {
	if g.host.disk.watchdog.wedged.Load() || g.barred() || g.undecided() {
		return wire.NotLeader("")
	}
	if g.leader.Load() == g.host.self.raftID() {
		return nil
	}
	return wire.NotLeader(g.leaderAddress())
}

// Stuck reports whether this member's disk hangs, or it leads and has for seconds got none of its
// entries committed, as when its followers' disks hang. No caller can bring either about.
func (g *Group) Stuck() bool { return g.stuck.Load() || g.host.Hung() }

// Slow reports whether this member leads, and an entry has lately waited for over a second to be committed.
func (g *Group) Slow() bool { return g.slow.Load() }

func (g *Group) leaderAddress() string {
	if id := g.leader.Load(); id != 0 {
		return g.host.address(memberOf(id))
	}
	return ""
}

// OnLead sets, from Config.Machine, what is called in a goroutine once this member leads
// and has applied all of earlier terms. The context ends as it stops leading,
// before it can take a proposal in another term. Calls never overlap.
func (g *Group) OnLead(lead func(ctx context.Context, term uint64)) { g.onLead = lead }
