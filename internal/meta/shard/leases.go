package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/shard/readlease"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// acquire is R13. Writers take turns, and the one in front recalls the lease.
func (l *leader) acquire(ctx context.Context, request *pb.AcquireRequest) (*pb.AcquireReply, error) {
	m, session, ino := l.machine, realm.Session(request.Header.Session), realm.Ino(request.Ino)
	if len(request.Receiving) > wire.MaxReceiving {
		return nil, errManyReservations
	}
	if err := l.allowLease(ctx, request); err != nil {
		return nil, err
	}
	if request.Mark != 0 {
		return l.markMapped(ctx, request)
	}
	if err := l.awaitReports(ctx); err != nil {
		return nil, err
	}
	poll, done := l.poll(ctx)
	defer done()
	var holder realm.Session
	// A holder that asks again must not queue behind those who wait for it.
	l.group.View(func(pebble.Reader) { holder = m.leases[ino].session })
	wanted := false
	if holder != session {
		if request.MayTimeOut && l.guests.isHopeless(ino, holder) {
			return nil, wire.Denied(syscall.ETIMEDOUT, "session %d has kept inode %d from other writers for %v", holder, ino, wire.RecallPatience)
		}
		leave, err := l.writers.enter(poll, ino)
		if err != nil {
			return nil, errLeased(ino)
		}
		defer leave()
		if l.group.Await(poll, func(pebble.Reader) bool {
			if holder = m.leases[ino].session; holder == session || m.sessions[session] == nil {
				return true
			}
			l.guests.recall(ino, holder)
			return holder == 0
		}) != nil {
			return nil, errLeased(ino)
		}
		wanted = l.writers.waiting(ino) > 0
	}
	if err := l.proposeAcquire(ctx, request); err != nil {
		return nil, err
	}
	var reply *pb.AcquireReply
	l.group.View(func(state pebble.Reader) {
		if m.leases[ino].session != session {
			return
		}
		r := m.records.Read(state)
		file := r.Inode(ino, realm.Live)
		reply = &pb.AcquireReply{
			Position: m.totals.Position, Inode: scopeOf(ctx, r).shown(file, realm.Live), Objects: objects(r, file, 0, request.Objects, realm.Live),
			Context: r.ContextOf(file), Wanted: wanted, Quotas: l.byteLimits(r, file, session), Losses: r.HasLosses() || l.hasSourceless(),
		}
	})
	if reply == nil {
		return nil, errLeased(ino)
	}
	l.permit(ctx, reply.Objects)
	_ = l.guests.pin(ctx, request.Header, ino, realm.Live) // A leased file is not being reaped.
	return reply, nil
}

func (l *leader) markMapped(ctx context.Context, request *pb.AcquireRequest) (*pb.AcquireReply, error) {
	if l.guests.isLate(request.Header) { // The file may have been closed since, and nobody would take the mark back.
		return nil, wire.Malformed("the request for mark %d was answered long ago", request.Mark)
	}
	if err := l.proposeAcquire(ctx, request); err != nil {
		return nil, err
	}
	return &pb.AcquireReply{Position: l.position.Load()}, nil
}

func (l *leader) proposeAcquire(ctx context.Context, request *pb.AcquireRequest) error {
	command := &pb.ShardCommand_Acquire{
		Session: request.Header.Session, Ino: request.Ino, Claim: request.Claim, WriteBack: request.WriteBack, Announce: request.Announce,
		Position: request.Header.Position, Tag: request.Tag, Mark: request.Mark, Receiving: request.Receiving, OnlyReads: request.OnlyReads,
	}
	_, err := proposeChange[pb.Empty](ctx, l, readlease.ChangerOf(command.Session, request.Header),
		&pb.ShardCommand{What: &pb.ShardCommand_Acquire_{Acquire: command}},
		func(r records.Reader) []wire.ReadLease { return leasesOn(r, request.Ino) })
	return err
}

func (l *leader) recall(ctx context.Context, request *pb.RecallRequest) (*pb.RecallReply, error) {
	if err := l.allowLease(ctx, &pb.AcquireRequest{Header: request.Header, Ino: request.Ino}); err != nil {
		return nil, err
	}
	l.guests.noteAwaited(realm.Ino(request.Ino), realm.Session(request.Header.GetSession()), request.Awaits)
	return l.guests.describeRecall(realm.Ino(request.Ino), l.metaTrouble().Outage), nil
}

func errLeased(ino realm.Ino) error {
	return wire.Unavailable("another client is writing inode %d", ino)
}

func (l *leader) attend(ctx context.Context, request *pb.AttendRequest) (reply *pb.AttendReply, err error) {
	session := realm.Session(request.Header.Session)
	l.group.View(func(pebble.Reader) {
		if l.machine.sessions[session] == nil {
			err = wire.Ended(session)
		}
	})
	if err != nil {
		return nil, err
	}
	if news := l.readLeases.Supersede(request.Header.Leases); news != nil && !request.Leaving {
		return &pb.AttendReply{Leases: news, Position: l.position.Load()}, nil
	}
	poll, done := l.poll(ctx)
	defer done()
	l.readLeases.Acknowledge(session, request.Header.Leases)
	if err := l.checkMarks(poll, request); err != nil {
		return nil, err
	}
	if err := l.allowPins(ctx, request); err != nil {
		return nil, err
	}
	reply = l.guests.attend(poll, request, func() { l.readLeases.Reported(session, request.Header.Leases, request.Leaving) })
	reply.Leases = l.readLeases.News(session)
	if reply.Voided > request.Voided {
		l.group.View(func(pebble.Reader) { reply.Spared = l.guests.leased(l.machine, session) })
	}
	reply.Position = l.position.Load()
	return reply, nil
}

func hasSnapshot(events []*pb.Event) bool {
	return slices.ContainsFunc(events, func(event *pb.Event) bool { return event.GetCreated() != nil })
}

// pushContexts tells the writers in a realm of its new snapshot. Nothing waits
// for them to hear: a write with a late context only costs a correction. That is also
// what a file gets that is in the realm by a link which its lease leaves out.
func (l *leader) pushContexts(state pebble.Reader, events []*pb.Event) {
	if !hasSnapshot(events) {
		return
	}
	r := l.machine.records.Read(state)
	holder := r.HoldersSince(realm.Position(events[0].Position - 1))
	for ino, lease := range l.machine.leases {
		var newest realm.Position
		for _, parent := range lease.parents {
			newest = max(newest, holder(realm.Ino(parent)))
		}
		if newest != 0 {
			l.guests.push(lease.session, ino, r.Context(newest))
		}
	}
}

func (l *leader) flush(ctx context.Context, request *pb.FlushRequest) (*pb.Empty, error) {
	if request.Recall || request.Closer != 0 {
		return &pb.Empty{}, l.drain(ctx, request)
	}
	var writers []realm.Session
	var doubtful []realm.Ino
	l.group.View(func(state pebble.Reader) {
		below := l.machine.records.Read(state).Below(realm.Ino(request.Dir))
		for ino, lease := range l.machine.leases {
			if below(lease.parents) {
				writers = append(writers, lease.session)
			} else if lease.partial {
				doubtful = append(doubtful, ino)
			}
		}
		for _, marked := range l.machine.marks { // These files may have mapped writes.
			doubtful = slices.AppendSeq(doubtful, maps.Keys(marked))
		}
	})
	slices.Sort(doubtful)
	doubtful = slices.Compact(doubtful)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	// The search may be long, and the writers that are known should not lose their time to it.
	known := make(chan error, 1)
	go func() { known <- l.guests.flush(ctx, writers) }()
	err := l.guests.flush(ctx, l.writersBelow(ctx, realm.Ino(request.Dir), doubtful))
	return &pb.Empty{}, cmp.Or(<-known, err, ctx.Err())
}

// writersBelow reads some files, and returns the sessions with a lease or a mark on those that have a link below a directory.
func (l *leader) writersBelow(ctx context.Context, dir realm.Ino, files []realm.Ino) (writers []realm.Session) {
	for _, ino := range files {
		if ctx.Err() != nil {
			break
		}
		l.group.View(func(state pebble.Reader) { // Commits get their turn in between.
			r := l.machine.records.Read(state)
			file := r.Inode(ino, realm.Live)
			if file == nil || !r.Below(dir)(file.Parents) {
				return
			}
			if file.Writer != 0 {
				writers = append(writers, realm.Session(file.Writer))
			}
			for _, session := range file.OpenIn {
				if !l.closed.has(markID{session, file.Ino}, l.machine.marks[realm.Session(session)][ino]) {
					writers = append(writers, realm.Session(session))
				}
			}
		})
	}
	return writers
}

// tendGuests fences the sessions that have ignored a recall (R14), unless it is
// the servers that keep them from flushing.
func (l *leader) tendGuests() {
	if l.leniency.Excuses(l.router.Node) {
		return
	}
	var overdue []realm.Session
	metas := l.metaTrouble()
	l.group.View(func(pebble.Reader) {
		l.guests.tend(l.machine)
		overdue = l.guests.tendRecalls(l.machine, func() serverTrouble { return troubleOf(metas, l.machine.cluster) })
	})
	l.fence(overdue, "ignored a recall for "+wire.FenceAfter.String())
	l.callRoll(metas.Outage)
}

func troubleOf(metas MetaTrouble, cluster *placement.Map) serverTrouble {
	// Any group may hold the base of a write that the client has to finish.
	broken := func(group *pb.Group) bool { return cluster.Up(group) < placement.Quorum }
	return serverTrouble{
		outage: metas.Outage || slices.ContainsFunc(cluster.Groups, broken) ||
			!slices.ContainsFunc(cluster.Groups, cluster.Writable) || !slices.ContainsFunc(cluster.Groups, cluster.HasRoom),
		// If another member has lost its disk, the one that is away may alone have that base.
		storeAway:  slices.ContainsFunc(cluster.Groups, func(group *pb.Group) bool { return cluster.MayWaitForStore(group, time.Now()) }),
		storeDown:  slices.ContainsFunc(cluster.GroupsAndColumns(), cluster.Degraded),
		slowCommit: metas.Slow,
	}
}

// fence is called again at the next tick if it fails.
func (l *leader) fence(sessions []realm.Session, reason string) {
	ctx, done := l.poll(l.ctx)
	defer done()
	for _, session := range sessions {
		_, _ = wire.EndSession.Ask(ctx, l.router, realm.Timeline, &pb.EndSessionRequest{Session: uint64(session), Reason: reason})
	}
}
