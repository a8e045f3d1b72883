package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/shard/namespace"
	"github.com/realmfs/realmfs/internal/meta/shard/readlease"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (l *leader) commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitReply, error) {
	if n := len(request.Steps); n == 0 || n > wire.MaxSteps || request.Number == 0 || wire.Home(request.Steps[0]) != l.machine.id {
		return nil, wire.Malformed("a commit has a number and 1 to %d steps, and goes to the shard of the first", wire.MaxSteps)
	}
	if err := wire.CheckLane(request.Lane); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(request.Steps, func(step *pb.Step) bool { return len(step.GetReceiving()) > wire.MaxReceiving }) {
		return nil, errManyReservations
	}
	for _, step := range request.Steps {
		step.DatesPredecessors = true
	}
	if err := l.lighten(ctx, request); err != nil {
		return nil, err
	}
	if err := l.guardHolders(ctx, request); err != nil {
		return nil, err
	}
	if err := l.awaitSnapshots(ctx); err != nil {
		return nil, err
	}
	moved, leave, err := l.screen(ctx, request)
	if err != nil {
		return nil, err
	}
	defer leave()
	var (
		done    *answer
		backoff wire.Backoff
	)
	for across := !request.Local && wire.Crosses(request.Steps[0]); done == nil; {
		if across {
			done, err = l.drive(ctx, request)
		} else {
			done, err = l.commitHere(ctx, request)
		}
		switch {
		case errors.Is(err, errAcross):
			across = true
		case errors.Is(err, errLocked):
			if err := backoff.Wait(ctx); err != nil {
				return nil, err
			}
		case err != nil:
			return nil, err
		}
	}
	if slices.ContainsFunc(done.milestone.GetShards(), func(shard uint32) bool { return realm.Shard(shard) != l.machine.id }) {
		milestone := &pb.Milestone{Position: done.milestone.Position, Shards: done.milestone.Shards}
		if step := request.Steps[0]; step.GetRemove() != nil || step.GetRename() != nil {
			milestone.Vacated = wire.NamedInodes(step)
		}
		if _, err := wire.Reach.Ask(ctx, l.router, realm.Timeline, milestone); err != nil {
			return nil, err
		}
	}
	reply := &pb.CommitReply{}
	if len(done.outcomes) > 0 && done.outcomes[0].Errno == 0 { // A refusal may be about something hidden.
		reply.Regrouped = moved
	}
	l.group.View(func(state pebble.Reader) {
		r := l.machine.records.Read(state)
		reply.Outcomes = scopeOf(ctx, r).shownOutcomes(done.outcomes)
		if reply.Position, reply.Limited = l.machine.totals.Position, l.machine.meter.Any(); reply.Limited {
			reply.Limits = l.outcomeLimits(r, done.outcomes, realm.Session(request.Header.Session))
			l.reviewUsage()
		}
	})
	for i, outcome := range done.outcomes[:min(len(done.outcomes), len(request.Steps))] {
		for j, inode := range outcome.Inodes {
			made := j == 0 && request.Steps[i].GetMake() != nil
			if made || inode.Writer == request.Header.Session {
				// This fails only if the commit is a late repeat, and its file is gone by now.
				_ = l.guests.pin(ctx, request.Header, realm.Ino(inode.Ino), realm.Live)
			}
		}
	}
	return reply, nil
}

// commitHere proposes the steps that need no other shard. A session has one such commit in flight at a
// shard, so a step that waited for a late holder would hold up the session's closes and snapshots too.
// It is postponed instead. That outcome goes through the log, so a repeat of the request gets it too.
func (l *leader) commitHere(ctx context.Context, request *pb.CommitRequest) (*answer, error) {
	done, err := l.proposeSteps(ctx, request)
	if !errors.Is(err, wire.Postponed) {
		return done, err
	}
	for _, step := range request.Steps {
		step.Postponed, step.MayPostpone = step.MayPostpone, false
	}
	return l.proposeSteps(ctx, request)
}

func (l *leader) proposeSteps(ctx context.Context, request *pb.CommitRequest) (*answer, error) {
	header := request.Header
	logged := &pb.CommitRequest{Header: &pb.Header{Session: header.Session}, Number: request.Number, Steps: request.Steps, Local: request.Local, Lane: request.Lane}
	command := &pb.ShardCommand{Limits: limitsOf(ctx), What: &pb.ShardCommand_Commit{Commit: logged}}
	who := readlease.ChangerOf(header.Session, header)
	who.MayPostpone = slices.ContainsFunc(request.Steps, (*pb.Step).GetMayPostpone)
	return proposeChange[answer](ctx, l, who, command, func(r records.Reader) []wire.ReadLease {
		return l.brokenBySteps(scopeOf(ctx, r), request.Steps)
	})
}

// drive makes one attempt at a commit's first step across shards (R4). It fails
// with errLocked if the attempt was aborted.
func (l *leader) drive(ctx context.Context, request *pb.CommitRequest) (done *answer, err error) {
	lane := laneOfCommit(request)
	// A repeat of the request would otherwise abort the attempt that it repeats.
	leave, err := l.drivers.enter(ctx, lane)
	if err != nil {
		return nil, err
	}
	defer leave()
	view := &remoteView{router: l.router}
	l.group.View(func(state pebble.Reader) {
		done, err = l.machine.answeredAcross(state, lane, request.Number)
		view.position, view.level = l.machine.totals.Position, l.machine.level()
	})
	if done != nil || err != nil {
		return done, err
	}
	// The attempt is seen through even if the client goes away, or locks would linger.
	attempt, stop := l.poll(l.ctx)
	defer stop()
	view.ctx = attempt
	decision := &pb.Decision{
		Attempt: &pb.Attempt{
			Session: request.Header.Session, Lane: request.Lane, Number: request.Number, Home: uint32(l.machine.id), Term: l.term, Try: l.tries.Add(1),
		},
	}
	var plan *namespace.Plan
	if err = l.allowAcross(ctx, request.Steps[0], view); err == nil {
		plan, err = namespace.For(request.Steps[0], view)
	}
	if err == nil {
		err = view.handOnHistories(plan, request.Steps[0])
	}
	if err == nil {
		err = l.prepareAll(attempt, plan, decision, request, view.position)
	}
	switch errno, refused := errors.AsType[syscall.Errno](err); {
	case wire.Passing(err), wire.Is(err, pb.Failure_WRONG_CLUSTER):
		// A shard could not be reached. An errno in that, or in another shard's failure, is no outcome of the step.
	case refused:
		decision.Errno = uint32(errno)
	case wire.Is(err, pb.Failure_MALFORMED):
		decision.Errno = uint32(syscall.EINVAL)
	}
	decision.Commit = err == nil
	decided, err := wire.Decide.Ask(l.ctx, l.router, realm.Timeline, decision)
	if err == nil {
		err = l.catchUp(ctx, decided.Position)
	}
	if err != nil {
		return nil, wire.Unavailable("deciding a commit across shards: %v", err)
	}
	l.group.View(func(state pebble.Reader) { done, err = l.machine.answeredAcross(state, lane, request.Number) })
	if done == nil && err == nil {
		err = errLocked
	}
	return done, err
}

// prepareAll has each shard lock its part, and fills in the decision to commit.
func (l *leader) prepareAll(ctx context.Context, plan *namespace.Plan, decision *pb.Decision, commit *pb.CommitRequest, position uint64) error {
	shards, header := plan.Shards(), commit.Header
	replies, failures := make([]*pb.PrepareReply, len(shards)), make([]error, len(shards))
	var calls sync.WaitGroup
	for i, shard := range shards {
		request := &pb.PrepareRequest{
			Header:      &pb.Header{Shard: uint32(shard), Position: position, Surrendered: header.Surrendered, Leases: header.Leases},
			Prepared:    &pb.Prepared{Attempt: decision.Attempt, Part: plan.Parts[shard]},
			MayPostpone: commit.Steps[0].MayPostpone,
		}
		if shard == l.machine.id {
			request.Header.Kept = header.Kept
		}
		calls.Go(func() { replies[i], failures[i] = wire.Prepare.Ask(ctx, l.router, shard, request) })
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	// A refusal stands only if the rest of the plan was sound.
	if slices.ContainsFunc(replies, (*pb.PrepareReply).GetRetry) {
		return errLocked
	}
	for i, shard := range shards {
		if replies[i].Errno != 0 {
			return syscall.Errno(replies[i].Errno)
		}
		decision.Shards = append(decision.Shards, uint32(shard))
		decision.Overtaken = append(decision.Overtaken, replies[i].Overtaken...)
		if len(plan.Parts[shard].Changes.GetFiles()) > 0 {
			decision.HoldersChecked = position // The shard was at least this far.
		}
	}
	decision.Planned = position
	decision.Moves, decision.Reaches, decision.Made = plan.Moves, plan.Reaches, plan.Made
	decision.Whereabouts = plan.Whereabouts
	return nil
}

func (l *leader) prepare(ctx context.Context, request *pb.PrepareRequest) (*pb.PrepareReply, error) {
	if request.Prepared.GetAttempt() == nil || request.Prepared.Part == nil {
		return nil, wire.Malformed("a prepare needs an attempt and a part")
	}
	if err := wire.CheckLane(request.Prepared.Attempt.Lane); err != nil {
		return nil, err
	}
	if err := l.checkWeight(request.Prepared.Part); err != nil {
		return nil, err
	}
	defer l.patience.urge()() // After that, its locks keep the shard from being patient.
	who := readlease.ChangerOf(request.Prepared.Attempt.Session, request.Header)
	command := &pb.ShardCommand{What: &pb.ShardCommand_Prepare{Prepare: request.Prepared}}
	who.MayPostpone = request.MayPostpone
	reply, err := proposeChange[pb.PrepareReply](ctx, l, who, command, func(r records.Reader) []wire.ReadLease {
		return brokenByPart(r, request.Prepared.Part)
	})
	if errors.Is(err, wire.Postponed) { // The timeline's decision makes that the outcome.
		return &pb.PrepareReply{Errno: uint32(wire.Postponed)}, nil
	}
	return reply, err
}

// remoteView is the live tree as the shards tell it.
type remoteView struct {
	ctx      context.Context
	router   *wire.Router
	position uint64
	level    level.Level
}

func (v *remoteView) header(ino realm.Ino) *pb.Header {
	return &pb.Header{Shard: uint32(ino.Shard()), Position: v.position}
}

func (v *remoteView) Entry(place *pb.Place) (*pb.Entry, error) {
	dir := realm.Ino(place.Dir)
	reply, err := wire.Lookup.Ask(v.ctx, v.router, dir.Shard(), &pb.LookupRequest{Header: v.header(dir), Place: place})
	v.position = max(v.position, reply.GetPosition())
	return reply.GetEntry(), err
}

func (v *remoteView) Inode(ino realm.Ino) (*pb.Inode, error) {
	reply, err := wire.Stat.Ask(v.ctx, v.router, ino.Shard(), &pb.StatRequest{Header: v.header(ino), Ino: uint64(ino)})
	v.position = max(v.position, reply.GetPosition())
	return reply.GetInode(), err
}

// abortStalled ends the attempts whose driver seems to have died. Being wrong
// costs a retry, since the first decision wins.
func (l *leader) abortStalled() {
	var stalled []*pb.Attempt
	ages := map[*pb.Prepared]int{}
	l.group.View(func(pebble.Reader) {
		for _, prepared := range l.machine.prepared {
			if ages[prepared] = l.preparedTicks[prepared] + 1; ages[prepared] > ticksIn(stalledAfter) {
				stalled = append(stalled, prepared.Attempt)
			}
		}
	})
	l.preparedTicks = ages
	ctx, done := l.poll(l.ctx)
	defer done()
	var aborts sync.WaitGroup
	for _, attempt := range stalled {
		aborts.Go(func() { _, _ = wire.Decide.Ask(ctx, l.router, realm.Timeline, &pb.Decision{Attempt: attempt}) })
	}
	aborts.Wait()
}
