package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/coding"
	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/meta/shard/readlease"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

const (
	// tick is the pace of background work, and the unit of the leader's deadlines.
	// Counting ticks means that a pause of this node is held against nobody.
	tick = 250 * time.Millisecond
	// stalledAfter is how long an operation across shards may hold its locks.
	stalledAfter = time.Second
	// orphanGrace lets a client open a file that it has just looked up.
	orphanGrace = 2 * time.Second
)

func ticksIn(d time.Duration) int { return int(d / tick) }

// leader is what a shard knows and does only while this node leads it.
type leader struct {
	*Service
	ctx   context.Context
	term  uint64
	tasks sync.WaitGroup

	position   watermark // The shard has applied at least this.
	warrants   atomic.Pointer[warrant.Key]
	sealed     atomic.Pointer[pb.LogPoint] // The last that was handed out.
	lostTree   atomic.Pointer[lostTree]
	tries      atomic.Uint64
	sourceless atomic.Pointer[time.Time] // When a store last said that some version has no copy.
	drivers    turns[laneID]
	spenders   turns[realm.Session] // See screen.
	claimants  turns[uint64]        // By quota. See claimLastNames.
	writers    turns[realm.Ino]
	readers    *crowds
	listers    turns[uint64] // By directory, or by snapshot for a subtree.
	searchers  turns[uint64] // By credential.
	editions   editions
	briefMaps  *cache.Cache[mapKey, *pb.ListReply_Map]
	catalog    records.Catalog
	guests     *guests
	readLeases *readlease.Table
	terms      *readlease.TermList
	ahead      recallsAhead
	priors     priors
	alert      alert
	patience   patience
	rollCall   rollCall
	leniency   wire.Leniency
	courier    courier
	closed     closedFiles
	accounts   accounts
	coder      *coding.Coder

	revocations revocations

	backupCount  atomic.Pointer[backupCount]
	backupsAsked atomic.Bool
	// backupsChanged is no lower than the position of the last change to the list of backups.
	backupsChanged atomic.Uint64

	preparedTicks map[*pb.Prepared]int // Only abortStalled uses this.
	firstOrphan   kv.Key               // None comes before it. Only reap uses this,
	sparing       int                  // and this: for how many ticks more it must wait.

	recentMu sync.Mutex
	recent   []uint64 // The Raft index that had been applied at each of the last ticks.
}

func (s *Service) lead(ctx context.Context, term uint64) {
	l := &leader{
		Service: s, ctx: ctx, term: term, firstOrphan: s.machine.keys.orphans, readers: newCrowds(),
		listers: turns[uint64]{width: maxListers}, searchers: turns[uint64]{width: maxSearchers},
		editions:  editions{makers: turns[struct{}]{width: maxBlobMakers, spare: maxBlobMakers}},
		briefMaps: cache.New[mapKey, *pb.ListReply_Map](briefMapBytes),
		courier:   courier{sent: map[queueID]uint64{}, removed: map[queueID]uint64{}, busy: map[queueID]bool{}},
	}
	l.readLeases, l.ahead.changes = readlease.New(term), map[uint64][]*readlease.Change{}
	l.coder = coding.New(s.machine.id, codingHost{l}, s.router.Node, s.log)
	l.accounts.book, l.accounts.urgent, l.accounts.uncounted = quota.NewBook(term), make(chan struct{}, 1), make(chan struct{}, 1)
	s.group.View(func(state pebble.Reader) {
		l.inheritTerms(state)
		l.inheritAlert()
		l.position.Store(s.machine.totals.Position)
		l.backupsChanged.Store(s.machine.totals.Position)
		l.guests = newGuests(s.machine)
	})
	for l.beginReign() != nil || l.noteForced() != nil {
		if wire.Sleep(ctx, tick) != nil {
			return
		}
	}
	s.leader.Store(l)
	defer s.leader.Store(nil)
	defer s.group.Serve()()
	l.tasks.Go(l.follow)
	l.tasks.Go(func() { l.alert.questions.Run(ctx, l.askWhatImpends) })
	l.tasks.Go(l.trim)
	l.tasks.Go(l.keepTermList)
	l.tasks.Go(func() { l.guests.tellPushed(ctx) })
	// These are apart because each may wait for other nodes.
	l.tasks.Go(func() { l.everyTick(l.noteIndex, l.reviewAlert, l.shareUsage, l.sendNotices) })
	l.tasks.Go(func() { l.everyTick(l.abortStalled, l.tendGuests) })
	l.tasks.Go(func() { l.everyTick(l.removeMarks, l.sweepReadLeases, l.catalog.Expire) })
	l.tasks.Go(func() { l.everyTick(l.sweep) })
	l.tasks.Go(l.followHolders)
	l.tasks.Go(l.keepCounting)
	l.tasks.Go(l.keepReporting)
	l.tasks.Go(func() {
		_ = l.awaitReports(ctx) // So that few calls have to.
		l.everyTick(l.storeReports)
	})
	l.tasks.Go(l.keepCountingBackups)
	l.tasks.Go(func() { l.coder.Run(ctx) })
	l.everyTick(l.reap)
	l.tasks.Wait()
}

func (l *leader) everyTick(chores ...func()) {
	for wire.Sleep(l.ctx, tick) == nil {
		for _, chore := range chores {
			chore()
		}
	}
}

func (l *leader) noteIndex() {
	var index uint64
	l.group.View(func(pebble.Reader) { index = l.machine.totals.Index })
	l.recentMu.Lock()
	defer l.recentMu.Unlock()
	l.recent = append(l.recent[max(0, len(l.recent)-ticksIn(max(releaseGrace, orphanGrace))):], index)
}

// indexBefore returns a Raft index that was applied at least so long ago.
func (l *leader) indexBefore(d time.Duration) uint64 {
	l.recentMu.Lock()
	defer l.recentMu.Unlock()
	if i := len(l.recent) - 1 - ticksIn(d); i >= 0 {
		return l.recent[i]
	}
	return 0
}

// follow brings the timeline's events into the shard's own log. Asking for more
// is also what tells the timeline that the last ones are applied.
func (l *leader) follow() {
	defer l.priors.drop(func(uint64, *prior) bool { return true })
	var vouched *pb.LogPoint
	for l.ctx.Err() == nil {
		request := &pb.FollowRequest{Shard: uint32(l.machine.id), Vouched: vouched, RollCall: l.rollCall.list()}
		l.group.View(func(pebble.Reader) {
			request.Point = l.machine.point.Load()
			request.Applied, request.Seeded = l.machine.totals.Position, l.machine.totals.Seeded
			request.AppliedTime, request.Lost = l.machine.totals.EventTime, l.machine.totals.Lost
		})
		news, err := l.askForEvents(request)
		// The wire has stripped an unknown event, so it must not enter the log.
		if unknown := checkKnownEvents(news); unknown != nil {
			l.group.Stop(unknown)
			return
		}
		vouched = request.Point // The timeline now has that one, unless it says otherwise.
		if seen := news.GetSeen(); seen != nil {
			if err = l.vouch(l.ctx, seen); err == nil {
				vouched = seen
			}
		}
		if news.GetDiverged() {
			l.noteDiverged(request)
			continue
		}
		if news.GetEra() != nil {
			l.accounts.book.ForgetOthers()
		}
		if err == nil && (len(news.Events) > 0 || news.Seed != nil || news.Era != nil) {
			l.reviewAlert()
			news.Events = l.lightEvents(news.Events)
			for _, event := range news.Events {
				if event.GetBackups() != nil {
					l.backupsChanged.Store(event.Position)
				}
			}
			command := &pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: news}}
			if slices.ContainsFunc(news.Events, makesMarksLast) {
				command.Finished = l.closed.forSnapshot()
			}
			if err = l.run(l.ctx, command); err == nil {
				l.forgetGone(command.Finished)
			}
		}
		if err != nil {
			_ = wire.Sleep(l.ctx, tick)
			continue
		}
		l.group.View(func(state pebble.Reader) {
			l.reviewPriors(state, news.Events)
			l.position.Store(l.machine.totals.Position)
			l.pushContexts(state, news.Events)
			l.reviewUsage()
			l.guests.announce(l.machine.totals.Voided)
		})
	}
}

// paced runs a command of background work, and then leaves the log to the
// clients for so many times as long as that took.
func (l *leader) paced(command *pb.ShardCommand, rest int) error {
	start := time.Now()
	if err := l.run(l.ctx, command); err != nil {
		return err
	}
	return wire.Sleep(l.ctx, min(time.Duration(rest)*time.Since(start), tick))
}

// reap removes the orphans that have had their grace and that nobody has open.
func (l *leader) reap() {
	if l.sparesOrphans() {
		return
	}
	keys := l.machine.keys.orphans
	last := l.indexBefore(orphanGrace)
	if index, found := l.readLeases.OrphansFrom(); found {
		last = min(last, index)
	}
	from, to := l.firstOrphan, keys.Uint(last+1)
	for first := true; l.guests.complete(); {
		var doomed []*pb.ShardCommand_Orphan
		seen := 0
		l.group.View(func(state pebble.Reader) {
			if l.machine.totals.Orphans == 0 {
				return
			}
			r := l.machine.records.Read(state)
			for key := range kv.Range(state, from, to) {
				if first {
					// Stepping over those that have been removed would keep commits waiting.
					l.firstOrphan, first = slices.Clone(key), false
				}
				if l.guests.condemn(r, realm.Ino(key.LastUint()), l.machine.leases[realm.Ino(key.LastUint())].session) {
					doomed = append(doomed, &pb.ShardCommand_Orphan{Since: key.UintAt(len(keys)), Ino: key.LastUint()})
				}
				from = key.Next()
				if seen++; seen == trimBudget {
					break
				}
			}
		})
		if seen == 0 || l.reapAll(doomed) != nil {
			return
		}
	}
}

// reapAll goes on until each orphan is gone, or has been leased after all.
func (l *leader) reapAll(doomed []*pb.ShardCommand_Orphan) error {
	for len(doomed) > 0 {
		if err := l.paced(&pb.ShardCommand{What: &pb.ShardCommand_Reap_{Reap: &pb.ShardCommand_Reap{Orphans: doomed}}}, 1); err != nil {
			return err
		}
		l.group.View(func(state pebble.Reader) {
			for ; len(doomed) > 0; doomed = doomed[1:] {
				ino := realm.Ino(doomed[0].Ino)
				_, leased := l.machine.leases[ino]
				if !leased && !l.machine.isBeingLinked(ino) && kv.Get[pb.Remains](state, l.machine.keys.orphans.Uint(doomed[0].Since).Uint(uint64(ino))) != nil {
					return
				}
				l.guests.forget(ino)
			}
		})
	}
	return nil
}
