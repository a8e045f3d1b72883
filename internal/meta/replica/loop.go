package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// tickEvery is the time between heartbeats. A process that is held up loses
	// its ticks, and so does not blame the others for the silence.
	tickEvery = 100 * time.Millisecond
	// A follower campaigns after electionTicks to twice that without a leader.
	electionTicks = 5

	maxEvents = 1024
	// maxTurns is how many turns in a row a caller takes for the sake of others.
	maxTurns = 2
	// maxBacklog is how much log may wait for the disk before no more is taken.
	maxBacklog = 32 << 20
)

// post hands work to the loop. The loop is no goroutine but a baton: whoever posts
// while it lies free takes the turn, which spares a hand-over and the waking of a
// thread for each step of a commit.
func (h *Host) post(ctx context.Context, event func()) error {
	select {
	case h.events <- event: // This is much cheaper than the full select.
	default:
		select {
		case h.events <- event:
		case <-ctx.Done():
			return ctx.Err()
		case <-h.life.Done():
			return wire.Unavailable("%v", errStopped)
		}
	}
	h.takeTurns()
	return nil
}

// report is post for the host's own goroutines, which stop when the loop does.
func (h *Host) report(event func()) { _ = h.post(h.life, event) }

// wait receives from a channel, unless the caller gives up or the host stops.
func wait[T any](ctx context.Context, h *Host, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
	case <-ctx.Done():
		err = ctx.Err()
	case <-h.life.Done():
		err = wire.Unavailable("%v", errStopped)
	}
	return value, err
}

// inLoop returns what a function returns in the loop.
func inLoop[T any](ctx context.Context, h *Host, f func() T) (value T, err error) {
	result := make(chan T, 1)
	if err := h.post(ctx, func() { result <- f() }); err != nil {
		return value, err
	}
	return wait(ctx, h, result)
}

// takeTurns works while there are events and the baton is free.
func (h *Host) takeTurns() {
	for turns := 0; len(h.events) > 0 && h.life.Err() == nil; turns++ {
		if turns == maxTurns {
			ring(h.relief)
			return
		}
		select {
		case <-h.baton:
			h.turn(false)
		default:
			return // Its holder looks again after giving it back.
		}
	}
}

// keepTime takes the turns that posters leave, and the ticks. When it returns it
// has the baton for good.
func (h *Host) keepTime() {
	h.baton <- struct{}{}
	// Members that start together must not time out together.
	share := tickEvery / time.Duration(max(h.seats, 1))
	pause := time.Duration(h.self)*share + rand.N(share/2)
	ticker, due := time.NewTimer(pause), time.Now().Add(pause)
	defer ticker.Stop()
	for {
		h.takeTurns()
		select {
		case <-h.relief:
		case <-ticker.C:
			<-h.baton
			h.noteTick(time.Since(due))
			h.disk.watchdog.ticked.Store(true)
			h.turn(true)
			pause = time.Duration(h.pause.Load())
			due = time.Now().Add(pause)
			ticker.Reset(pause)
		case <-h.life.Done():
			<-h.baton
			return
		}
	}
}

// turn is one round of the loop. It gives back the baton.
func (h *Host) turn(tick bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case unreadableLog:
			h.stop(cause.error)
		default:
			panic(cause)
		}
		h.baton <- struct{}{}
	}()
	if h.life.Err() != nil {
		return
	}
	// Whatever has queued up shares one write and one batch to each peer.
	for range len(h.events) {
		(<-h.events)()
	}
	if tick {
		h.pace()
		h.tick()
	}
	h.settle(tick)
	for _, l := range h.links {
		h.flushLink(l, tick)
	}
	h.writer.submit(h.shape)
}

// pace sets the time until the next tick. Waking up is all that an idle crew
// costs, so it leaves out every other one. A follower that then misses a heartbeat
// makes up for the tick, and campaigns no later than it would have.
func (h *Host) pace() {
	missed := slices.ContainsFunc(h.groups, func(g *Group) bool {
		l := h.linkTo(g.preferred)
		return g.recovering || g.leader.Load() != g.preferred.raftID() || l != nil && l.heard < h.ticks
	})
	if missed && time.Duration(h.pause.Load()) > tickEvery {
		h.tick()
	}
	pause := 2 * tickEvery
	if missed || h.lastWrite != h.writer.number {
		pause = tickEvery
	}
	h.pause.Store(int64(pause))
	h.lastWrite = h.writer.number
}

func (h *Host) tick() {
	h.ticks++
	if !h.started {
		return
	}
	h.checkProven()
	h.compareSpeeds()
	h.resignWhereBarred()
	for _, g := range h.groups {
		g.suspendWhileUndecided()
		g.tick()
	}
	h.noteSilences()
	h.truncateLogs()
}

// settle lets each group that something has happened to do what follows.
func (h *Host) settle(tick bool) {
	for _, g := range h.touched {
		g.settle(tick)
		g.touched = false
	}
	h.touched = h.touched[:0]
}

// logWriter gathers the groups' changes while the disk syncs the last lot.
type logWriter struct {
	db     *pebble.DB
	batch  *pebble.Batch
	number uint64 // Of the write that batch will be.
	synced uint64 // Of the last that is durable.
	salt   uint64
	queue  chan *pebble.Batch
}

func newLogWriter(d *disk) logWriter {
	return logWriter{
		db: d.log, batch: d.log.NewBatch(), number: d.opened.number + 1, synced: d.opened.number, salt: d.opened.salt,
		queue: make(chan *pebble.Batch, 1),
	}
}

func (w *logWriter) submit(shape func() uint64) {
	if w.synced == w.number-1 && !w.batch.Empty() {
		_ = w.batch.Set(stampKey(), stamp{w.salt, w.number, shape()}.encode(), nil)
		w.queue <- w.batch
		w.batch = w.db.NewBatch()
		w.number++
	}
}

func (w *logWriter) overloaded() bool { return w.batch.Len() > maxBacklog }

func (h *Host) writeLog() {
	for {
		batch, err := wait(h.life, h, h.writer.queue)
		if err != nil {
			return
		}
		began := time.Now()
		// A plain commit would not return a failed sync, but call Fatalf.
		if err = h.disk.log.ApplyNoSyncWait(batch, pebble.Sync); err == nil {
			err = batch.SyncWait()
		}
		if err != nil {
			h.stop(fmt.Errorf("syncing the Raft log in %s: %w", h.config.Dir, err))
			return
		}
		h.disk.watchdog.pace.noteCall(began)
		h.disk.synced.Add(1)
		h.report(h.logSynced)
		_ = batch.Close() // It only goes back to a pool.
	}
}

func (h *Host) logSynced() {
	h.writer.synced++
	for _, g := range h.groups {
		if len(g.held) > 0 || g.recovering {
			g.touch()
		}
	}
}
