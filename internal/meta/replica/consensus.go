package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxRequests bounds a group's unfinished proposals, and its barriers.
	maxRequests = 1 << 14
	// maxReadRounds is how many batches of barriers may await a majority. Each costs a
	// message to every follower and its answer, so further ones wait and go together.
	maxReadRounds = 4
	// handBackTicks is how long a group's preferred leader must keep up before it
	// gets the group back, and retryTicks how much longer after a vain attempt.
	handBackTicks = 30
	retryTicks    = 100
	// maxPatience is how many times longer than usual an election may be given.
	maxPatience = 8
)

// consensus is the part of a group that drives its Raft node.
type consensus struct {
	raft    *raft.RawNode // Nil until a poll has succeeded.
	log     groupLog
	role    raft.StateType
	touched bool

	preferred member // Who should lead.
	// everywhere is an entry that every member's log has reached, as some leader has told.
	// It only rises, since a new leader knows nothing of a member that is away.
	everywhere uint64

	// While recovering, the member takes its log to reach floor when it votes,
	// and does not campaign.
	recovering bool
	floor      entryID
	floorWrite uint64 // The write with which the log reaches it.

	held      []heldMessage // In the order of their writes.
	voteWrite uint64        // The write that holds the present term and vote.
	elections uint64        // How many it has seen since it last saw a leader.
	electedBy uint64        // The tick by which a lost leader is usually replaced. Until then no operator need hear of a wait.
	stood     uint64        // The tick in which it last asked for pre-votes.
	yields    bool          // It has met a better rival in this tick, and counts no pre-votes.

	proposals []*request // Not given to Raft yet.
	barriers  []*request
	committed applyJob // Not given to the applier yet.
	applying  bool

	reign     *reign        // Nil unless this member leads.
	lastReign chan struct{} // Closed when the last call of onLead has returned.
}

// heldMessage is a vote or an acknowledgement that waits for a write.
type heldMessage struct {
	*raftpb.Message
	write uint64
}

// reign is what a leader keeps for one term.
type reign struct {
	term    uint64
	ctx     context.Context
	end     context.CancelFunc
	current bool // All of earlier terms is applied.

	serving context.Context // The machine's part of ctx.
	suspend context.CancelFunc

	proposed  []*request   // In the log, in order, and not committed yet.
	reads     [][]*request // The batches of barriers that await a majority, in order.
	readsMade uint64       // How many batches there have been.

	transfers  uint64 // The members to which the state is on its way.
	replays    uint64 // Those of them that get the archive instead.
	probed     uint64 // The members that have been probed in this tick.
	lastCommit uint64 // As of the last tick.
	stuckFor   int    // For how many ticks entries have waited, and none was committed.
	wasCurrent bool   // Likewise.
	abreast    uint64 // The followers that had all that was committed a tick before the last.
	keptUp     int    // For how many ticks the preferred leader has.

	timed      uint64    // The entry whose wait is being timed,
	timedSince time.Time // and since when.
	slowUntil  time.Time
}

// start gives the group its Raft node. A vote for itself keeps the member from
// voting in the term that it adopts, in which it may have voted already.
func (g *Group) start(term uint64) (err error) {
	self := g.host.self.raftID()
	g.log.setVote(max(term, g.log.term), self)
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        self,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   &g.log,
		Applied:                   g.log.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 32 << 20,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          4 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		Logger:                    durable.Logger{Log: g.host.log.With("group", g.id)},
	})
	return err
}

func (g *Group) touch() {
	if !g.touched && g.raft != nil {
		g.touched = true
		g.host.touched = append(g.host.touched, g)
	}
}

// step gives Raft a message. It refuses only kinds that are never passed here.
func (g *Group) step(m *raftpb.Message) {
	_ = g.raft.Step(m)
	g.touch()
}

func (g *Group) behind() bool { return g.recovering && g.log.last().before(g.floor) }

func (g *Group) campaign() {
	_ = g.raft.Campaign()
	g.touch()
}

// resume makes up at once for what a handshake with a peer has dropped.
func (g *Group) resume(peer member) {
	switch {
	case g.reign != nil:
		g.countAlive(peer)
		if len(g.reign.reads) > 0 {
			g.readIndex(nil)
		}
	case g.role == raft.StatePreCandidate,
		g.role == raft.StateFollower && g.leader.Load() == 0 && g.preferred == g.host.self:
		g.campaign()
	}
}

// countAlive has a leader act as if a follower had answered a heartbeat.
func (g *Group) countAlive(peer member) {
	g.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(peer.raftID()), Term: new(g.reign.term)})
}

// forgetPromises drops every vote and acknowledgement that the group has
// counted but not yet acted on, and those that it has yet to send.
func (g *Group) forgetPromises() {
	self := g.host.self.raftID()
	g.held = slices.DeleteFunc(g.held, func(m heldMessage) bool { return m.GetTo() != self })
	switch {
	case g.role == raft.StateCandidate:
		g.campaign()
	case g.reign != nil:
		// Raft has no call to lower a follower's Match, but a voter that is removed
		// and added again starts from nothing. An odd number of voters less one has
		// the same majority, so the moment in between commits nothing new.
		for _, l := range g.host.links {
			id := new(l.peer.raftID())
			g.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: id})
			g.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: id})
		}
		g.touch()
	}
}

func (g *Group) tick() {
	g.yields = false
	g.touch()
	g.drain()
	if g.reign != nil {
		g.reign.probed = 0
		g.noteEverywhere()
		g.bearWithFollowers()
		g.raft.Tick()
		g.drain()
		g.noteStuck()
		g.noteSlow()
		g.balance()
		return
	}
	// Votes wait for disks. If those are slow, a hasty next election would undo
	// each one before it could end.
	patience := min(max(g.elections, 1), maxPatience)
	if g.leader.Load() != 0 {
		patience = g.host.patience()
	}
	if g.voteWrite <= g.host.writer.synced && g.host.ticks%patience == 0 {
		g.raft.Tick()
	}
}

// noteStuck comes before balance, which moves lastCommit on.
func (g *Group) noteStuck() {
	r := g.reign
	if r == nil {
		return
	}
	r.stuckFor++
	if status := g.raft.BasicStatus(); status.GetCommit() != r.lastCommit || status.GetCommit() >= g.log.last().index {
		r.stuckFor = 0
	}
	g.stuck.Store(r.stuckFor >= int(hangAfter/tickEvery))
}

// slowAfter is how long an entry may wait for its commit before the group counts as slow.
const slowAfter = time.Second

// noteSlow times one entry after another. The verdict lasts for hangAfter, which bridges the gap to the next stall.
func (g *Group) noteSlow() {
	r := g.reign
	if r == nil {
		return
	}
	now := time.Now() // Ticks come half as often while the disk stalls, since the crew then looks idle.
	if status := g.raft.BasicStatus(); status.GetCommit() >= r.timed {
		r.timed, r.timedSince = g.log.last().index, now
	}
	if now.Sub(r.timedSince) >= slowAfter {
		r.slowUntil = now.Add(hangAfter)
	}
	g.slow.Store(now.Before(r.slowUntil))
}

// balance hands the group back to its preferred leader, or to anyone if this
// member limps, is being drained or stopped, or its disk has fallen far behind.
// One that is being drained would hand it straight back, so it is only a last resort.
// One whose disk hangs is none.
func (g *Group) balance() {
	h, r := g.host, g.reign
	if r == nil {
		return
	}
	var heir uint64
	leaving := h.leaving || r.ctx.Err() != nil // See resignWhereBarred.
	streak := min(r.keptUp, 0)
	r.abreast = 0
	g.eachLiveFollower(func(m member, progress tracker.Progress) {
		if progress.State != tracker.StateReplicate || progress.Match < r.lastCommit {
			return
		}
		if r.wasCurrent {
			r.abreast |= m.bit()
		}
		l := h.linkTo(m)
		if l.stalls || slices.Contains(l.outvoted, uint32(g.id)) {
			return
		}
		if h.draining&m.bit() != 0 {
			if (leaving || h.stalls()) && heir == 0 {
				heir = m.raftID()
			}
			return
		}
		own := &h.disk.watchdog.pace
		fit := !l.limps && !crawlsBeside(l.diskDelay, own.delay())
		crawls := crawlsBeside(time.Duration(own.sustained.Load()), l.diskDelay)
		if m == g.preferred && fit && !l.flow.halts(time.Since(h.born)) {
			streak = r.keptUp + 1
		}
		wanted := h.stalls() || (h.limps() || crawls) && fit && g.mayGiveWay(m) || m == g.preferred && streak >= handBackTicks && h.mayHandBack()
		if heir == g.preferred.raftID() && h.turmoil.crowded.Load() {
			return
		}
		if wanted || h.writer.overloaded() || h.draining&h.self.bit() != 0 || leaving {
			heir = m.raftID()
		}
	})
	status := g.raft.BasicStatus()
	r.keptUp, r.lastCommit, r.wasCurrent = streak, status.GetCommit(), r.current
	if heir != 0 && status.LeadTransferee == 0 {
		r.keptUp = -retryTicks
		g.raft.TransferLeader(heir)
	}
}

func (g *Group) eachLiveFollower(visit func(member, tracker.Progress)) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if l := g.host.linkTo(memberOf(id)); l != nil && l.run != 0 && g.host.ticks-l.heard < electionTicks {
			visit(l.peer, progress)
		}
	})
}

// settle does all that the group can do without waiting.
func (g *Group) settle(tick bool) {
	for len(g.held) > 0 && g.held[0].write <= g.host.writer.synced {
		g.route(g.held[0].Message)
		g.held[0], g.held = heldMessage{}, g.held[1:]
	}
	g.drain()
	g.propose()
	g.confirmBarriers()
	g.drain()
	// Nobody waits for a follower to apply, so it gathers a batch first.
	pressing := tick || g.role != raft.StateFollower || g.recovering || len(g.committed.waiting) > 0
	if n := len(g.committed.entries); !g.applying && (n >= maxApplyBatch || n > 0 && pressing) {
		g.applies <- g.committed
		g.committed, g.applying = applyJob{}, true
	}
	g.checkRecovered()
}

// drain takes from Raft all that it wants done. Afterwards role, reign and log
// are up to date.
func (g *Group) drain() {
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil || ready.HardState != nil && ready.GetTerm() != g.log.term {
			g.noteRole()
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.store(m)
			case raft.LocalApplyThread:
				g.commit(m.Entries)
			default:
				g.route(m)
			}
		}
		for _, state := range ready.ReadStates {
			g.releaseBarriers(state)
		}
	}
}

func (g *Group) noteRole() {
	h, status := g.host, g.raft.BasicStatus()
	g.role = status.RaftState
	if g.reign != nil && (g.role != raft.StateLeader || g.reign.term != status.GetTerm()) {
		g.stepDown()
	}
	if g.role == raft.StateLeader && g.reign == nil {
		g.reign = &reign{term: status.GetTerm()}
		g.reign.ctx, g.reign.end = context.WithCancel(h.life)
		g.reign.serving, g.reign.suspend = context.WithCancel(g.reign.ctx)
		h.log.Info("leading", "group", g.id, "term", g.reign.term)
	}
	before := g.leader.Swap(status.Lead)
	if before != 0 {
		g.electedBy = h.ticks + 2
	}
	if before != status.Lead {
		h.noteChange()
	}
	if status.Lead != 0 {
		g.leaderTerm.Store(status.GetTerm())
		g.elections = 0
		g.expectElection(false)
		return
	}
	g.leaderTerm.Store(0)
	if status.GetTerm() != g.log.term {
		g.elections++
	}
}

func (g *Group) stepDown() {
	r := g.reign
	if r == nil {
		return
	}
	g.reign = nil
	g.stuck.Store(false)
	g.slow.Store(false)
	r.end()
	finish(r.proposed, wire.Unavailable("the leader of group %d changed before the command was committed", g.id))
	for _, batch := range r.reads {
		finish(batch, wire.NotLeader(""))
	}
}

func finish(requests []*request, err error) {
	for _, r := range requests {
		r.end(err)
	}
}

// store changes the log. Raft is told at once that it can read the entries back,
// so that it commits and applies with any majority, even if this member's disk
// is the slow one. Only the promises wait for the sync.
func (g *Group) store(m *raftpb.Message) {
	if m.Snapshot != nil {
		at := m.Snapshot.GetMetadata()
		g.log.restart(entryID{at.GetTerm(), at.GetIndex()})
	}
	if len(m.Entries) > 0 {
		g.log.append(m.Entries)
	}
	if m.Term != nil && (m.GetTerm() != g.log.term || m.GetVote() != g.log.vote) {
		g.log.setVote(m.GetTerm(), m.GetVote())
		g.voteWrite = g.log.write
	}
	for _, response := range m.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp || g.log.synced() && len(g.held) == 0 {
			g.route(response)
		} else if len(g.held) < maxRequests || response.GetTo() == g.host.self.raftID() {
			g.held = append(g.held, heldMessage{response, g.log.write})
		}
	}
}

func (g *Group) route(m *raftpb.Message) {
	switch {
	case m.GetTo() == g.host.self.raftID():
		g.step(m)
	case m.GetType() == raftpb.MsgSnap:
		g.startTransfer(memberOf(m.GetTo()))
	case m.GetType() == raftpb.MsgPreVote && g.behind():
	default:
		if m.GetType() == raftpb.MsgPreVote {
			g.stood = g.host.ticks
		}
		g.host.linkTo(memberOf(m.GetTo())).enqueue(g, m)
	}
}

func (g *Group) commit(entries []*raftpb.Entry) {
	g.committed.entries = append(g.committed.entries, entries...)
	if r := g.reign; r != nil {
		n, last := 0, entries[len(entries)-1].GetIndex()
		for n < len(r.proposed) && r.proposed[n].index <= last {
			n++
		}
		g.committed.waiting = append(g.committed.waiting, r.proposed[:n]...)
		r.proposed = slices.Delete(r.proposed, 0, n)
	}
}

func (g *Group) noteApplied(entries []*raftpb.Entry) {
	g.applying = false
	g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	g.log.setApplied(idOf(entries[len(entries)-1]))
	r := g.reign
	if r == nil || r.current || g.log.applied.term != r.term {
		return
	}
	r.current = true
	if g.onLead == nil {
		return
	}
	previous, done := g.lastReign, make(chan struct{})
	g.lastReign = done
	g.host.workers.Go(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		if g.undecided() {
			r.suspend()
		}
		if r.serving.Err() == nil && !g.barred() {
			g.onLead(r.serving, r.term)
		}
	})
}

func (g *Group) enqueue(queue *[]*request, r *request) {
	if len(*queue) >= maxRequests {
		r.end(g.busy())
		return
	}
	*queue = append(*queue, r)
	g.touch()
}

func (g *Group) busy() error { return wire.Unavailable("group %d has too much to do", g.id) }

// take empties a queue, and returns the requests that are still wanted and that
// this member can serve.
func (g *Group) take(queue *[]*request) []*request {
	requests := slices.DeleteFunc(*queue, func(r *request) bool { return r.ctx.Err() != nil })
	*queue = nil
	if g.reign == nil {
		finish(requests, wire.NotLeader(g.leaderAddress()))
		return nil
	}
	return requests
}

func (g *Group) propose() {
	// During a hand-over they wait, and then go to whoever leads.
	if len(g.proposals) == 0 || g.reign != nil && g.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	requests := g.take(&g.proposals)
	if len(requests) == 0 {
		return
	}
	m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.host.self.raftID())}
	for i, r := range requests {
		r.index = g.log.last().index + 1 + uint64(i)
		m.Entries = append(m.Entries, &raftpb.Entry{Data: r.command})
	}
	if len(g.reign.proposed) >= maxRequests || g.host.writer.overloaded() || g.raft.Step(m) != nil {
		finish(requests, g.busy())
		return
	}
	g.reign.proposed = append(g.reign.proposed, requests...)
}

func (g *Group) confirmBarriers() {
	// A new leader does not know yet how much is committed.
	if len(g.barriers) == 0 || g.reign != nil && (!g.reign.current || len(g.reign.reads) >= maxReadRounds) {
		return
	}
	if requests := g.take(&g.barriers); len(requests) > 0 {
		g.readIndex(requests)
	}
}

func (g *Group) readIndex(requests []*request) {
	r := g.reign
	r.reads = append(r.reads, requests)
	r.readsMade++
	g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.term))
}

// releaseBarriers takes Raft's answer to the oldest batch: it answers in order.
func (g *Group) releaseBarriers(state raft.ReadState) {
	r := g.reign
	if r == nil || binary.BigEndian.Uint64(state.RequestCtx) != r.term {
		return
	}
	batch := r.reads[0]
	r.reads[0], r.reads = nil, r.reads[1:]
	for _, barrier := range batch {
		barrier.index = state.Index
	}
	finish(batch, nil)
}
