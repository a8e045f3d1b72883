package transport

import (
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// An address may have dozens of honest mounts, which want far more than its bucket allows. The bucket is there
// to keep a queue from forming ahead of others' saves, and not to leave a store idle. So a call that its account cannot
// afford goes on for free if it gets one of the store's few spare turns first. A save then waits behind those few at most.

const (
	spareTurns = 2
	// A turn ends with its call, or after spareTurnLasts: that call is waiting for a link, a peer or the disk.
	spareTurnLasts = 10 * time.Millisecond
	// No turn begins while more than spareQueue bytes wait for the disk.
	spareQueue = 1 << 20
)

// spareTime is what a store has left when those who can pay have been served.
type spareTime struct {
	turns chan struct{} // Has an element for each that is taken. If it is nil, there are none.
	// written is closed and replaced when a write leaves the disk's queue. It is nil at a server
	// that stores no file data, whose calls can stand for any amount of work. budget.mu guards it.
	written chan struct{}
}

// spareTurn is held by one call. Nil is none.
type spareTurn struct {
	once  sync.Once
	turns chan struct{}
}

func (t *spareTurn) end() {
	if t != nil {
		t.once.Do(func() { <-t.turns })
	}
}

// noteWritten needs budget.mu held.
func (s *spareTime) noteWritten() {
	if s.written != nil {
		close(s.written)
	}
	s.written = make(chan struct{})
}

// await follows the spending of some work. It returns nil once the account has waited off
// its debt. If a spare turn comes first it returns that, and has given the work back.
func (a *account) await(ctx context.Context, p pool, work, debt time.Duration) (*spareTurn, error) {
	if debt <= 0 {
		return nil, nil
	}
	if written, _ := a.budget.diskQueue(); written == nil {
		return nil, wire.Sleep(ctx, debt)
	}
	// An account has one place in line, however many connections it has. Only the call in that place owes
	// anything. Otherwise the work that is given back would let many calls' waits end at one moment.
	a.spendNow(p, -work)
	first := occupy(ctx, a.inLine)
	if debt = a.spendNow(p, work); !first {
		return nil, ctx.Err()
	}
	defer func() { <-a.inLine }()
	owing, paid := context.WithTimeout(ctx, debt)
	defer paid()
	turn := a.takeSpareTurn(owing)
	if turn == nil {
		return nil, ctx.Err()
	}
	a.spendNow(p, -work)
	return turn, nil
}

func (a *account) spendNow(p pool, work time.Duration) (wait time.Duration) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	return a.spend(p, work, time.Now())
}

// takeSpareTurn returns nil if the context ends first.
func (a *account) takeSpareTurn(ctx context.Context) *spareTurn {
	turn := &spareTurn{turns: a.budget.spare.turns}
	if !occupy(ctx, turn.turns) {
		return nil
	}
	for written, queued := a.budget.diskQueue(); queued > spareQueue; written, queued = a.budget.diskQueue() {
		select {
		case <-written:
		case <-ctx.Done():
			turn.end()
			return nil
		}
	}
	time.AfterFunc(spareTurnLasts, turn.end)
	return turn
}

func (b *budget) diskQueue() (written <-chan struct{}, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spare.written, b.price.queued
}

// occupy takes a place, and reports false if the context ends first.
func occupy(ctx context.Context, places chan struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
