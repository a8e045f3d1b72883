package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A member cannot tell its own disk from an old copy of it, so every start is a
// recovery (R15). The member is deaf to Raft until it has polled enough others to
// meet every majority that it could have been part of. For each group it then
// adopts the newest term, and takes the newest log as its floor: it votes only
// for candidates that reach the floor, and campaigns only once it does so itself.
// That is as good as holding that log, and Raft does the copying.
//
// Until it has caught up and seen a leader of every group it is unproven, and vouches for
// nobody: see outweighsSilence.

const (
	pollTimeout = time.Second
	// offerTimeout is for a poll whose answer waits for a disk.
	offerTimeout = 10 * time.Second
	// Members that start together find each other within the first, quick polls.
	quickPolls     = 50
	quickPollPause = 10 * time.Millisecond
	pollPause      = 200 * time.Millisecond
)

// poll is the outcome of asking all other members.
type poll struct {
	own     *pb.MetaIdentity
	claim   *pb.SeatRun     // This run, with the rank that the others were told.
	cluster uint64          // 0 if neither this member nor any that replied has joined the crew.
	replies []*pb.PollReply // From members of that cluster, or of none yet.
	trusted uint64          // The members that suffice, if this poll told them that recovery is forced.
	heard   uint64          // The set of those, and this member.
	silent  []string        // The others, each with the reason.
	apart   []string        // Those of them whose disks are from the other side of a recovery or a restore.
	foreign []error         // Of those that belong elsewhere.
}

// recoverGroups polls until every group has caught up. A floor may name entries
// that were never committed and are gone, so later polls replace it.
func (h *Host) recoverGroups() {
	h.awaitOwnAddress()
	for round := 0; ; round++ {
		done, err := h.recoverOnce()
		if err != nil {
			h.stop(err)
		}
		pause := pollPause
		if round < quickPolls {
			pause = quickPollPause
		}
		if done || wire.Sleep(h.life, pause) != nil {
			return
		}
	}
}

func (h *Host) recoverOnce() (done bool, err error) {
	var polls uint64
	if done, err = inLoop(h.life, h, func() bool { polls = h.polls; return !h.recovering() }); err != nil {
		return false, err
	}
	if done {
		h.trusted.Store(0)
		h.log.Info("caught up in every group")
		return true, h.disk.changeIdentity(func(id *pb.MetaIdentity) error { id.Blank = false; return nil })
	}
	p := h.pollOthers(h.life, 0)
	if len(p.foreign) >= h.majority() {
		return false, fmt.Errorf("this node and its directory %s do not belong with the other meta nodes: %w",
			h.config.Dir, errors.Join(p.foreign...))
	}
	if h.self == 0 && len(h.unrestored(p)) == 0 {
		return false, h.beginRestoredEra(p)
	}
	if awaits := h.awaited(p); awaits != "" {
		return false, h.post(h.life, func() { h.noteAwaits(awaits) })
	}
	if p.own.Cluster == 0 {
		if p.cluster == 0 && h.Group(realm.Timeline) == nil && !h.mayFound() {
			return false, h.post(h.life, func() { h.noteAwaits("the timeline's word that this crew is new") })
		}
		if err := h.join(p, polls); err != nil || h.identity().Cluster == 0 {
			return false, err
		}
	}
	if err := h.removeRequestToFound(); err != nil {
		return false, err
	}
	if err := h.disk.changeIdentity(h.noteRuns); err != nil {
		return false, err
	}
	h.announce(h.identity().Cluster)
	return false, h.post(h.life, func() { h.adopt(p) })
}

// pollOthers also asks a set of members, which is usually empty, to offer their disks to a new era.
func (h *Host) pollOthers(ctx context.Context, forcing uint64) *poll {
	runs := h.knownRuns()
	p := &poll{own: h.identity(), claim: runs.of(h.identity().Tenure), heard: h.self.bit()}
	if trusted := h.trusted.Load(); trusted == p.own.Era.GetKept() {
		p.trusted = trusted
	}
	replies, errs := make([]*pb.PollReply, h.seats), make([]error, h.seats)
	var calls sync.WaitGroup
	for m := range h.others {
		request := &pb.PollRequest{Asker: p.own, Run: h.run, Target: uint32(m), Forced: p.trusted != 0, Forcing: forcing != 0, Runs: runs}
		if request.Forcing && forcing&m.bit() == 0 {
			errs[m] = wire.Unavailable("it is left out")
			continue
		}
		calls.Go(func() { replies[m], errs[m] = h.pollOne(ctx, request) })
	}
	calls.Wait()

	ours := &pb.Cluster{Id: p.own.Roster.Id}
	named := map[uint64]int{}
	for _, reply := range replies {
		if id := reply.GetIdentity().GetRoster().GetId(); id != 0 && p.own.Roster.Id == 0 {
			if named[id]++; named[id] > named[ours.Id] {
				ours.Id = id
			}
		}
	}
	// First of all, since an answer counts only if its seat has not changed hands.
	for m, reply := range replies {
		theirs := reply.GetIdentity().GetRoster()
		if err := cmp.Or(disagreement(ours, theirs), disagreement(p.own.Roster, theirs)); err != nil {
			errs[m] = wire.Errorf(pb.Failure_WRONG_CLUSTER, "%v", err)
		} else if theirs.GetVersion() > roster.Founding || theirs.GetId() != 0 && !sameCrewSize(p.own.Roster, theirs) {
			if err := h.Learn(ctx, theirs); err != nil {
				p.silent = []string{err.Error()}
				return p
			}
		}
	}
	// Likewise, one answer may show that another comes from a run that has been replaced.
	if _, err := inLoop(ctx, h, func() bool {
		for m, reply := range replies {
			if errs[m] == nil {
				h.mergeRuns(reply.GetRuns())
			}
		}
		return true
	}); err != nil {
		p.silent = []string{err.Error()}
		return p
	}
	h.sortReplies(p, replies, errs)
	return p
}

// sortReplies notes who counts, and why the others do not.
func (h *Host) sortReplies(p *poll, replies []*pb.PollReply, errs []error) {
	var later []*pb.PollReply
	p.cluster = p.own.Cluster
	for m := range h.others {
		err := errs[m]
		if err == nil {
			err = h.checkReply(p, m, replies[m])
		}
		if err == nil {
			p.replies, p.heard = append(p.replies, replies[m]), p.heard|m.bit()
			p.cluster = cmp.Or(p.cluster, replies[m].Identity.Cluster)
			continue
		}
		p.silent = append(p.silent, fmt.Sprintf("%s (%v)", h.address(m), err))
		if wire.Is(err, pb.Failure_WRONG_CLUSTER) {
			p.foreign = append(p.foreign, fmt.Errorf("%s: %w", h.address(m), err))
		} else if areApart(h.identity(), replies[m].GetIdentity()) {
			p.apart = append(p.apart, h.address(m))
		}
		if errs[m] == nil && errors.Is(err, errLeftOut) {
			later = append(later, replies[m])
		}
	}
	if h.goesOnWithout(p, later) {
		_ = h.disk.leaveOut(leftOutOfEra) // That stops the host.
	}
}

// others yields the crew's other members.
func (h *Host) others(yield func(member) bool) {
	for m := range member(h.seats) {
		if m != h.self && !yield(m) {
			return
		}
	}
}

// pollOne asks a member, and failing that asks the others to ask it, so that one
// broken link does not keep this member out.
func (h *Host) pollOne(ctx context.Context, request *pb.PollRequest) (*pb.PollReply, error) {
	patience := pollTimeout
	if request.Forcing {
		patience = offerTimeout
	}
	ask := func(m member) (*pb.PollReply, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return sendPoll.Call(ctx, h.config.Node, h.address(m), request)
	}
	target := member(request.Target)
	reply, err := ask(target)
	if !wire.Is(err, pb.Failure_UNAVAILABLE) {
		return reply, err
	}
	relayed := make([]*pb.PollReply, h.seats)
	var calls sync.WaitGroup
	for m := range h.others {
		if m != target {
			calls.Go(func() { relayed[m], _ = ask(m) })
		}
	}
	calls.Wait()
	if reply = cmp.Or(relayed...); reply != nil {
		return reply, nil
	}
	return nil, err
}

func (h *Host) checkReply(p *poll, m member, reply *pb.PollReply) error {
	other, seat := reply.Identity, h.crew.Load().Seats[m]
	absurd := func(g *pb.PollReply_Group) bool { return max(g.Term, g.LastTerm, g.LastIndex) > maxCounter }
	switch {
	case other.GetAddress() != seat.Address || other.Tenure != seat.Tenure || len(reply.Groups) == 0:
		return wire.Unavailable("it has yet to take its seat")
	case len(reply.Groups) > len(h.crew.Load().Groups) || slices.ContainsFunc(reply.Groups, absurd):
		return wire.Malformed("its answer makes no sense")
	case !h.isLatest(seat.Tenure, reply.Run, reply.Runs):
		return wire.Unavailable("another process has had its seat since it started")
	case awaitsEra(other) && !p.own.Restored:
		return wire.Unavailable("it has been restored from a backup, and this node has not")
	case p.own.Cluster != 0 && other.Cluster != 0:
		return h.meetEra(other.Era)
	}
	return nil
}

// pristine reports whether no election has ever reached those who replied.
func (p *poll) pristine() bool {
	return !slices.ContainsFunc(p.replies, func(reply *pb.PollReply) bool {
		return slices.ContainsFunc(reply.Groups, func(g *pb.PollReply_Group) bool { return g.Term != 0 })
	})
}

// awaited says why a poll is not enough to recover from, or "" if it is.
func (h *Host) awaited(p *poll) string {
	override := "run 'realmfs force-recovery " + h.config.Self + "', which may lose confirmed changes"
	if len(p.replies)+1 < h.majority() { // That would be refused.
		override = "start empty ones at their addresses, and ask again"
	}
	blank := len(p.replies) - p.count(isNotBlank)
	if p.own.Blank {
		blank++
	}
	// Unlike force, this remedy ends no session.
	if absent := h.absent(p); len(absent) == len(p.silent) && len(p.apart) == 0 && len(absent)+blank < h.majority() && p.cluster != 0 {
		override = "and all the others have their latest disks, start an empty meta node at " + strings.Join(absent, " and at ") + "; otherwise " + override
	}
	silent := strings.Join(p.silent, "; ")
	switch trusted := p.trusted; {
	case awaitsEra(p.own):
		return h.awaitedAfterRestore(p)
	case p.cluster == 0 && silent != "":
		return "an answer from " + silent + ". A crew is founded only when all its meta nodes are up and empty: start them all. " +
			"If others have taken their seats, start this node with --join, and give those as --metas"
	case p.cluster == 0 && h.founded():
		return "an operator: all the meta nodes of this crew have lost their data. Put their directories back, or see 'realmfs backup restore'"
	case p.cluster == 0 && h.Group(realm.Timeline) != nil && (h.hasSetDataAside() || slices.ContainsFunc(p.replies, (*pb.PollReply).GetSetAside)):
		return "an operator: the meta nodes of this crew are empty, but have set data aside in damaged-N. " +
			"Put their directories back; to found a new cluster, remove those and start them again"
	case p.cluster == 0 && h.awaitsRequestToFound():
		return "an operator: all the meta nodes of this crew are empty. If there has been a cluster, put their directories back. " +
			"If those are gone, see 'realmfs backup restore'. " +
			"Only to found a new one, create the file " + h.foundFile() + " at " + h.config.Self
	case p.cluster == 0 && h.self != 0:
		return h.address(0) + ", which is founding the crew"
	case trusted != 0 && p.heard&trusted == trusted, trusted == 0 && h.outweighsSilence(p):
		return ""
	case len(p.apart) > 0:
		return "an operator: a recovery or a restore lies between this node's data and that of " + strings.Join(p.apart, ", ") +
			". Choose one side, and give every meta node its directory from that side; keep the others until you have accepted the outcome. " +
			"To go on from this node's side without them, " + override
	case silent != "":
		return "an answer from " + silent + ". This node may have lost changes that only they hold. " +
			"Start them, or mend the network; if they are gone for good, " + override
	case blank >= h.majority() && !p.pristine():
		return fmt.Sprintf("an operator: %d of the %d meta nodes have lost their data, and the rest may not hold every change. "+
			"Put their directories back; if those are gone for good, %s", blank, h.seats, override)
	}
	return ""
}

func isNotBlank(reply *pb.PollReply) bool { return !reply.Identity.Blank }

func isProven(reply *pb.PollReply) bool { return isNotBlank(reply) && !reply.Unproven }

func (p *poll) count(counts func(*pb.PollReply) bool) (n int) {
	for _, reply := range p.replies {
		if counts(reply) {
			n++
		}
	}
	return n
}

// outweighsSilence reports whether a poll can do without the members that have not answered. That takes
// a majority of proven others. After a power cut there can be no proof, so there it takes one disk more
// than a majority, this member's among them: any one of those may then be old.
func (h *Host) outweighsSilence(p *poll) bool {
	// A release before level 3 never says that it is unproven, so its answer does not show that there has been no power cut.
	cold := p.count(func(reply *pb.PollReply) bool { return isProven(reply) && reply.Run != 0 }) == 0
	return p.count(isProven) >= h.majority() || cold && !p.own.Blank && p.count(isNotBlank) >= h.majority()
}

// checkProven runs in the loop. It asks for leaders too, since the first member to catch up after a
// power cut would otherwise shut out the rest, whose logs the crew may need to elect any.
func (h *Host) checkProven() bool {
	if !h.proven.Load() && !slices.ContainsFunc(h.groups, func(g *Group) bool { return g.recovering || g.leader.Load() == 0 }) {
		h.proven.Store(true)
	}
	return h.proven.Load()
}

// absent returns the members whose answers a poll lacks.
func (h *Host) absent(p *poll) (addresses []string) {
	for m := range h.others {
		if p.heard&m.bit() == 0 {
			addresses = append(addresses, h.address(m))
		}
	}
	return addresses
}

// hasSetDataAside reports whether this node shows that there has been a cluster before.
func (h *Host) hasSetDataAside() bool {
	return slices.ContainsFunc(h.setAside, func(id *pb.MetaIdentity) bool { return id == nil || id.Cluster != 0 })
}

func (h *Host) hasSetAsideDataOf(cluster uint64) bool {
	return cluster != 0 && slices.ContainsFunc(h.setAside, func(id *pb.MetaIdentity) bool { return id.GetCluster() == cluster })
}

func (h *Host) founded() bool { return roster.Founded(h.Roster(), h.crew.Load()) }

// mayFound tells a new crew from one whose members have all lost their disks, and
// with them the roster that said so.
func (h *Host) mayFound() bool {
	ctx, cancel := context.WithTimeout(h.life, pollTimeout)
	defer cancel()
	latest, err := h.config.Latest(ctx)
	return err == nil && h.Learn(ctx, latest) == nil && h.Roster().Id != 0 && !h.founded()
}

// join stores the cluster's id, which the first member draws if there is none.
// It does nothing if a restart has been heard of since the poll began: the id may
// come from a founder that has lost it, and is about to draw another.
func (h *Host) join(p *poll, polls uint64) error {
	cluster := cmp.Or(p.cluster, h.Roster().Id, nonce())
	// Polls are answered in turn with this change, so none slips in between.
	err := h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
		if quiet, err := inLoop(h.life, h, func() bool { return h.polls == polls }); !quiet || id.Cluster != 0 {
			return err
		}
		// Nothing can have been forgotten before the first election.
		id.Cluster, id.Roster.Id, id.Blank = cluster, cluster, !p.pristine()
		for _, reply := range p.replies {
			takeHistory(id, reply.Identity)
			id.FirstFormat = cmp.Or(id.FirstFormat, reply.Identity.FirstFormat)
			if era := reply.Identity.Era; era.GetNumber() > id.Era.GetNumber() {
				id.Era = era
			}
		}
		return nil
	})
	if err == nil && h.identity().Cluster != 0 {
		h.log.Info("joined", "cluster", fmt.Sprintf("%016x", cluster))
	}
	return err
}

func (h *Host) noteAwaits(awaits string) {
	// At a first start the others are usually only a moment behind.
	if h.ticks > 2*electionTicks && h.ticks >= h.nextWarning {
		h.nextWarning = h.ticks + uint64(time.Minute/tickEvery)
		h.log.Warn("cannot recover yet", "awaits", awaits)
	}
	h.awaits = awaits
}

// adopt takes each group's floor, and at first its term, from a sufficient poll.
func (h *Host) adopt(p *poll) {
	if h.ownRun() != p.claim {
		return // Somebody knew of a higher rank, so the others have yet to hear the new one.
	}
	h.awaits = ""
	for i, g := range h.groups {
		var term uint64
		g.floor = entryID{}
		for _, reply := range p.replies {
			if i >= len(reply.Groups) {
				continue // The group is newer than the answer.
			}
			theirs := reply.Groups[i]
			term = max(term, theirs.Term)
			if last := (entryID{theirs.LastTerm, theirs.LastIndex}); g.floor.before(last) {
				g.floor = last
			}
		}
		if !h.started {
			if err := g.start(term); err != nil {
				h.stop(fmt.Errorf("starting group %d: %w", g.id, err))
				return
			}
			if len(h.links) == 0 {
				g.campaign()
			}
		}
		g.touch()
	}
	if !h.started {
		h.started = true
		h.forgetPromises()
	}
}

// checkRecovered ends a group's recovery once its log reaches the floor on disk.
func (g *Group) checkRecovered() {
	if !g.recovering {
		return
	}
	if g.behind() {
		g.floorWrite = 0
		return
	}
	if g.floorWrite == 0 {
		g.floorWrite = g.log.write
	}
	g.recovering = g.floorWrite > g.host.writer.synced
}

func (h *Host) recovering() bool {
	return slices.ContainsFunc(h.groups, func(g *Group) bool { return g.recovering })
}

func (h *Host) answerPoll(ctx context.Context, request *pb.PollRequest) (*pb.PollReply, error) {
	asker := request.Asker
	if err := disagreement(h.Roster(), asker.GetRoster()); err != nil {
		return &pb.PollReply{Identity: h.identity()}, nil // The asker will see why.
	}
	// An empty node cannot tell a stranger, and finds its cluster by asking, unless it has set that cluster's data aside.
	if h.Roster().Id != 0 || h.hasSetAsideDataOf(asker.GetCluster()) {
		if err := h.learnFromFellow(ctx, asker); err != nil {
			return nil, err
		}
	}
	from, ok := h.fellow(asker.GetTenure())
	if !ok || h.address(from) != asker.Address || asker.Roster.GetVersion() > h.Roster().Version {
		return &pb.PollReply{Identity: h.identity(), Run: h.run, Unproven: !h.proven.Load()}, nil
	}
	if target := member(request.Target); target != h.self && target < member(h.seats) {
		if request.Relayed {
			return nil, wire.Malformed("%s leads to %s", h.address(target), h.config.Self)
		}
		request.Relayed = true
		return sendPoll.Call(ctx, h.config.Node, h.address(target), request)
	}
	// One of an earlier era is answered too, so that it learns of this one.
	if own := h.identity(); own.Cluster != 0 && asker.Cluster != 0 && asker.Era.GetNumber() > own.Era.GetNumber() {
		if err := h.meetEra(asker.Era); err != nil {
			return nil, err
		}
	}
	if request.Forced && asker.Era.GetKept()&h.self.bit() != 0 && asker.Era.GetNumber() >= h.identity().Era.GetNumber() {
		if err := h.standIn(asker); err != nil {
			return nil, err
		}
		h.trusted.Store(asker.Era.Kept)
	}
	var reply *pb.PollReply
	err := h.disk.changeIdentity(func(id *pb.MetaIdentity) (err error) {
		reply, err = inLoop(ctx, h, func() *pb.PollReply { h.mergeRuns(request.Runs); return h.describe(from, request.Run) })
		if err != nil {
			return err
		}
		if request.Forcing {
			// It is on the disk before the answer leaves, so a restart does not cost this disk its place.
			id.OfferedBy, reply.Identity.OfferedBy = h.run, h.run
		}
		return h.noteRuns(id)
	})
	return reply, err
}

func (h *Host) describe(asker member, run uint64) *pb.PollReply {
	if h.askers[asker] != run {
		h.askers[asker] = run
		h.polls++
		h.forgetPromises()
	}
	reply := &pb.PollReply{Identity: proto.CloneOf(h.identity()), SetAside: h.hasSetDataAside()}
	reply.Runs, reply.Run, reply.Unproven = h.knownRuns(), h.run, !h.checkProven()
	reply.Identity.Blank = reply.Identity.Blank && h.recovering() || awaitsEra(reply.Identity)
	for _, g := range h.groups {
		last := g.log.last()
		reply.Groups = append(reply.Groups, &pb.PollReply_Group{Term: g.log.term, LastTerm: last.term, LastIndex: last.index})
	}
	return reply
}
