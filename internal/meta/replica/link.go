package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A member that restarts may have lost what it promised, while the promise is
// still on its way, or counted towards a majority that is not complete yet. Its
// poll finds every majority that was complete. To void the rest:
//
//  1. Each batch tells the sender's run, and how many restarts it has been told
//     of by polls. Any majority that could complete later includes a member that
//     answered the poll, so the news arrives no later than that member's promise.
//  2. On such news, or on being polled, a member forgets the promises that it has
//     counted, and draws a new challenge.
//  3. It hears only batches that echo its challenge, which no dead run can know.
//     A run that is still alive could, and is shut out by its rank (runs.go).

const (
	batchBytes = 1 << 20
	maxOutbox  = 1 << 14
	lookBack   = 64 // How many messages are searched for one that a new one replaces.
	// A batch that overtakes another waits gapWait for it, maxEarly at a time.
	// Raft can take any order, but pays a round trip for each append out of turn.
	gapWait  = 10 * time.Millisecond
	maxEarly = 32
	// maxCounter keeps a peer's terms and indexes far from overflow.
	maxCounter = 1 << 62
)

// link is the traffic with one peer. It belongs to the loop.
type link struct {
	peer    member
	address string
	tenure  uint64

	outbox  []*pb.RaftMessage
	urgency urgency           // Of the outbox.
	commits []*pb.RaftMessage // Appends that bring nothing. Each waits for the tick, or yields to its group's next.
	sent    uint64
	padded  uint64             // The tick of the last batch that was.
	reached map[uint32]entryID // By group, the term and index last sent or acknowledged.

	// From the peer's latest batch.
	run, polls, challenge, echo uint64
	flow                        flow
	limps, stalls               bool
	diskDelay, roundTrip        time.Duration
	speed                       speed
	outvoted                    []uint32
	received                    uint64
	heard                       uint64 // The tick of the last batch that counted.
	early                       []*pb.RaftBatch

	goneUntil uint64 // Before this tick, a batch may have been sent before the peer hung up, and shows no life.
}

// urgency says how soon a message must go.
type urgency int

const (
	routine urgency = iota // Nobody waits for it: with the next batch or tick.
	prompt                 // At once, unless the peer is silent: if it is paused, all piles up.
	urgent
)

func (h *Host) linkTo(m member) *link {
	for _, l := range h.links {
		if l.peer == m {
			return l
		}
	}
	return nil
}

func (l *link) enqueue(g *Group, m *raftpb.Message) {
	if len(l.outbox) >= maxOutbox {
		return
	}
	out := &pb.RaftMessage{
		Group: uint32(g.id), Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	for _, e := range m.Entries {
		out.Entries = append(out.Entries, &pb.RaftMessage_Entry{Term: e.GetTerm(), Command: e.Data})
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		out.Everywhere = g.everywhere
	}
	urgency := l.weigh(out)
	if m.GetType() == raftpb.MsgApp {
		l.commits = slices.DeleteFunc(l.commits, func(earlier *pb.RaftMessage) bool { return earlier.Group == out.Group })
		if urgency == routine {
			l.commits = append(l.commits, out)
			return
		}
	}
	l.urgency = max(l.urgency, urgency)
	recent := l.outbox[max(0, len(l.outbox)-lookBack):]
	if i := slices.IndexFunc(recent, func(earlier *pb.RaftMessage) bool { return standsFor(out, earlier) }); i >= 0 {
		recent[i] = out
	} else {
		l.outbox = append(l.outbox, out)
	}
}

// standsFor reports whether a message says all that an earlier one does.
func standsFor(m, earlier *pb.RaftMessage) bool {
	if m.Group != earlier.Group || m.Type != earlier.Type {
		return false
	}
	kind := raftpb.MessageType(m.Type)
	return kind == raftpb.MsgHeartbeat ||
		kind == raftpb.MsgAppResp && !m.Reject && !earlier.Reject && m.Term == earlier.Term && m.Index >= earlier.Index
}

func (l *link) weigh(m *pb.RaftMessage) urgency {
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgHeartbeat:
		return prompt
	case raftpb.MsgHeartbeatResp:
		if len(m.Context) == 0 && l.reached[m.Group].term == m.Term {
			return routine
		}
	case raftpb.MsgApp:
		// Most appends that reach no further only say that more is committed.
		if !l.reach(m) && len(m.Entries) == 0 {
			return routine
		}
		return prompt
	case raftpb.MsgAppResp:
		if !m.Reject && !l.reach(m) {
			return routine
		}
	default:
	}
	return urgent
}

// reach notes how far an append or its acknowledgement goes, and reports whether
// that is news.
func (l *link) reach(m *pb.RaftMessage) (news bool) {
	if l.reached == nil {
		l.reached = map[uint32]entryID{}
	}
	previous := l.reached[m.Group]
	l.reached[m.Group] = entryID{m.Term, m.Index + uint64(len(m.Entries))}
	return previous != l.reached[m.Group]
}

func (h *Host) flushLink(l *link, tick bool) {
	if tick {
		l.outbox, l.commits = append(l.outbox, l.commits...), nil
	}
	if tick && (len(l.outbox) > 0 || l.echo != h.challenge) {
		l.urgency = urgent
	}
	for h.started && (l.urgency == urgent || l.urgency == prompt && h.ticks-l.heard <= electionTicks) {
		n := 0
		for size := 0; n < len(l.outbox) && size < batchBytes; n++ {
			size += entryOverhead
			for _, e := range l.outbox[n].Entries {
				size += entryOverhead + len(e.Command)
			}
		}
		l.sent++
		id := h.identity()
		batch := &pb.RaftBatch{
			Cluster: id.Cluster, Era: id.Era, Tenure: id.Tenure, Run: h.run, Number: l.sent,
			Polls: h.polls, Challenge: h.challenge, Echo: l.challenge, Messages: l.outbox[:n:n], Outvoted: h.outvotedIn,
			Limps: h.limps(), Stalls: h.stalls(), Padding: h.pad(l), Clock: time.Since(h.born).Milliseconds(), Hitches: l.flow.hitches,
			Runs: h.knownRuns(), Undecided: h.undecidedIn, DiskDelay: int64(h.disk.watchdog.pace.delay()),
			Held: h.standing.speed.held, Delayed: h.standing.speed.delayed, Reach: int64(h.standing.speed.reach),
		}
		if l.flow.known {
			batch.Lag = new(int64(l.flow.lag))
		}
		if l.outbox = l.outbox[n:]; len(l.outbox) == 0 {
			l.outbox, l.urgency = nil, routine
		}
		sendBatch.Send(h.config.Node, l.address, batch) // Raft makes up for a loss.
	}
}

// admit checks that a call comes from a fellow member of the same era.
func (h *Host) admit(cluster uint64, era *pb.Era, tenure uint64) error {
	_, fellow := h.fellow(tenure)
	switch own := h.identity().Cluster; {
	case own == 0:
		return wire.Unavailable("this node has not joined a cluster yet")
	case cluster != own:
		return wire.Errorf(pb.Failure_WRONG_CLUSTER, "this node belongs to cluster %016x, not %016x", own, cluster)
	case !fellow:
		return refusal("the caller has no seat in this node's crew")
	}
	return h.meetEra(era)
}

func (h *Host) receiveBatch(ctx context.Context, batch *pb.RaftBatch) error {
	if err := h.admit(batch.Cluster, batch.Era, batch.Tenure); err != nil {
		return err
	}
	for _, m := range batch.Messages {
		if !wellFormed(m) {
			return wire.Malformed("a Raft message of type %d for group %d makes no sense", m.Type, m.Group)
		}
	}
	return h.post(ctx, func() { h.sortBatch(batch) })
}

func wellFormed(m *pb.RaftMessage) bool {
	if m.Term == 0 || max(m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint) > maxCounter {
		return false
	}
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgApp:
		term := m.LogTerm
		for _, e := range m.Entries {
			if e.Term < max(term, 1) || len(e.Command) > MaxCommand {
				return false
			}
			term = e.Term
		}
		return term <= m.Term
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(m.Context) == 0 || len(m.Context) == 8
	case raftpb.MsgAppResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}

// sortBatch puts a peer's batches back in the order in which they were sent.
func (h *Host) sortBatch(batch *pb.RaftBatch) {
	from, ok := h.fellow(batch.Tenure) // The seat may have changed hands meanwhile.
	if !h.started || !ok {
		return
	}
	l := h.linkTo(from)
	if batch.Run != l.run {
		l.early = nil
		h.takeBatch(l, batch)
		return
	}
	at, _ := slices.BinarySearchFunc(l.early, batch, func(a, b *pb.RaftBatch) int { return cmp.Compare(a.Number, b.Number) })
	l.early = slices.Insert(l.early, at, batch)
	for len(l.early) > maxEarly || len(l.early) > 0 && l.early[0].Number <= l.received+1 {
		h.takeBatch(l, l.early[0])
		l.early = slices.Delete(l.early, 0, 1)
	}
	if len(l.early) > 0 && !h.gapTimer {
		h.gapTimer = true
		h.workers.Go(func() {
			if wire.Sleep(h.life, gapWait) == nil {
				h.report(h.skipGaps)
			}
		})
	}
}

func (h *Host) skipGaps() {
	h.gapTimer = false
	for _, l := range h.links {
		for _, batch := range l.early {
			h.takeBatch(l, batch)
		}
		l.early = nil
	}
}

func (h *Host) takeBatch(l *link, batch *pb.RaftBatch) {
	if h.mergeRuns(batch.Runs); h.life.Err() != nil {
		return
	}
	if !h.isLatest(l.tenure, batch.Run, batch.Runs) {
		l.urgency = urgent // Any batch tells it so.
		return
	}
	if batch.Run != l.run {
		l.flow, l.goneUntil = flow{}, 0
	}
	if batch.Run != l.run || batch.Number > l.received {
		l.flow.note(time.Since(h.born), batch)
		h.shakeHands(l, batch)
	}
	// The era may have ended while the batch waited.
	if batch.Echo != h.challenge || !sameEra(batch.Era, h.identity().Era) {
		return
	}
	l.heard, l.limps, l.stalls, l.outvoted = h.ticks, batch.Limps, batch.Stalls, batch.Outvoted
	l.diskDelay, l.speed = time.Duration(batch.DiskDelay), speedOf(batch)
	l.noteTrip(batch)
	for _, id := range batch.Undecided {
		if g := h.Group(realm.Shard(id)); g != nil {
			g.disputed.Store(true)
		}
	}
	for _, m := range batch.Messages {
		if g := h.Group(realm.Shard(m.Group)); g != nil { // A new one may not be known yet.
			g.receive(l.peer, m)
		}
	}
	if h.ticks < l.goneUntil {
		h.replaceLeader(l.peer)
	}
}

func (h *Host) shakeHands(l *link, batch *pb.RaftBatch) {
	if batch.Run != l.run || batch.Polls != l.polls {
		h.forgetPromises()
	}
	changed := batch.Challenge != l.challenge || batch.Echo != l.echo
	if batch.Challenge != l.challenge || batch.Echo != h.challenge {
		l.urgency, l.reached = urgent, nil
	}
	l.run, l.received, l.polls, l.challenge, l.echo = batch.Run, batch.Number, batch.Polls, batch.Challenge, batch.Echo
	if changed && l.echo == h.challenge {
		for _, g := range h.groups {
			g.drain()
			g.resume(l.peer)
		}
	}
}

// forgetPromises is step 2 above. What waits to be sent goes too: it may answer
// a request of the dead run, or rest on what that run had acknowledged.
func (h *Host) forgetPromises() {
	h.challenge = nonce()
	if !h.started {
		return
	}
	for _, g := range h.groups {
		g.drain()
		g.forgetPromises()
		g.drain()
	}
	for _, l := range h.links {
		l.outbox, l.commits, l.urgency, l.reached = nil, nil, urgent, nil
	}
}

// probesAgain reports whether an answer to a heartbeat would make Raft probe a
// follower for the second time in a tick. Each probe reads and sends a stretch of
// the log, and a follower that wakes from a pause has thousands to answer.
func (g *Group) probesAgain(follower member) (again bool) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == follower.raftID() && progress.State == tracker.StateProbe {
			again = g.reign.probed&follower.bit() != 0
			g.reign.probed |= follower.bit()
		}
	})
	return again
}

// receive gives Raft a peer's message, unless R15 forbids it, or it claims what
// cannot be, which Raft would answer with a panic.
func (g *Group) receive(from member, in *pb.RaftMessage) {
	kind := raftpb.MessageType(in.Type)
	switch kind {
	case raftpb.MsgApp:
		if len(in.Entries) > 0 && g.host.writer.overloaded() {
			return
		}
	case raftpb.MsgAppResp:
		if in.Term == g.log.term && in.Index > g.log.last().index {
			return
		}
	case raftpb.MsgHeartbeat:
		if in.Term >= g.log.term && in.Commit > g.log.last().index {
			return
		}
		g.everywhere = max(g.everywhere, min(in.Everywhere, in.Commit))
	case raftpb.MsgHeartbeatResp:
		if len(in.Context) > 0 && (g.reign == nil || binary.LittleEndian.Uint64(in.Context) > g.reign.readsMade) {
			return
		}
		if g.reign != nil && g.probesAgain(from) {
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if g.behind() && (entryID{in.LogTerm, in.Index}).before(g.floor) {
			return
		}
		if kind == raftpb.MsgPreVote && in.Term == g.log.term+1 && g.meetRival(from, entryID{in.LogTerm, in.Index}) {
			// The rival may have ignored the first request, while it still trusted a leader.
			g.campaign()
			g.drain()
			return
		}
	default: // These lead to a campaign, or to its success.
		if g.behind() || kind == raftpb.MsgPreVoteResp && g.yields {
			return
		}
	}
	m := &raftpb.Message{
		Type: &kind, From: new(from.raftID()), To: new(g.host.self.raftID()), Term: &in.Term, LogTerm: &in.LogTerm,
		Index: &in.Index, Commit: &in.Commit, Reject: &in.Reject, RejectHint: &in.RejectHint, Context: in.Context,
	}
	for i, e := range in.Entries {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &e.Term, Index: new(in.Index + 1 + uint64(i)), Data: e.Command})
	}
	g.step(m)
	g.drain()
}
