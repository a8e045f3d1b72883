package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// PinLinger is how long a client holds a pin that it no longer uses, so that the next task finds it cached.
	PinLinger = 30 * time.Second
	// pinRetry is the pause while a rollback or a clone keeps a pin from being taken.
	pinRetry = 50 * time.Millisecond
)

// pins is what a client holds of the cluster's hidden snapshots (R19). Client.mu guards it.
type pins struct {
	bySequence map[uint64]*heldPin
	sending    bool // A request is under way. Each lists all the pins, so they go one at a time.
	sent       conn.Signal
	number     uint64        // Of the latest request.
	holder     *save.Session // The latest in which one was answered.
	untold     bool          // The timeline's list may differ from bySequence.
	tending    bool          // tendPins runs.
}

type heldPin struct {
	dir      uint64 // It is 0 for a draft, which no task may choose.
	draftOf  uint64
	users    int
	lastUsed time.Time
	since    time.Time // The pin is no newer. It is zero if that is unknown.
}

// Pin returns a directory in a hidden snapshot, which has all that any client had confirmed before the call. All who pin
// a directory share one snapshot for as long as nothing in it changes. It stays until they have all called release,
// unless an administrator breaks it or this client has no session for wire.PinGrace. Reads then give ESTALE.
//
// The caller may name the inodes of directories that it will not read. Changes in those then do not end the sharing, and
// the snapshot may show an old state of them.
//
// It needs only the right to read. The error is EDQUOT if the client, or its credential, holds too many.
func (c *Client) Pin(ctx context.Context, dir Node, except ...uint64) (pinned Node, release func(), _ error) {
	pinned, _, release, err := c.PinAt(ctx, dir, except...)
	return pinned, release, err
}

// PinAt is Pin that also returns a position, like NoteTask's. The snapshot is no older than that.
func (c *Client) PinAt(ctx context.Context, dir Node, except ...uint64) (pinned Node, position uint64, release func(), _ error) {
	if !dir.IsDir() {
		return Node{}, 0, nil, syscall.ENOTDIR
	} else if dir.ReadOnly() {
		return Node{}, 0, nil, syscall.EINVAL
	}
	c.committer.AwaitFinished(ctx) // The word of a close would otherwise change the tree just afterwards.
	find := &pb.FindPinRequest{Dir: dir.Ino, Except: except[:min(len(except), wire.MaxPinExceptions)]}
	var checking errgroup.Group // Finding a pin changes nothing, so it need not wait for this.
	checking.Go(func() error { return c.checkTag(ctx, dir) })
	choice, err := ask(ctx, c, wire.FindPin, realm.Timeline, find)
	if err := cmp.Or(checking.Wait(), err); err != nil {
		return Node{}, 0, nil, err
	}
	pinned, release, err = c.pinChosen(ctx, dir, find, choice)
	return pinned, choice.Position, release, err
}

func (c *Client) pinChosen(ctx context.Context, dir Node, find *pb.FindPinRequest, choice *pb.PinChoice) (pinned Node, release func(), _ error) {
	c.expectReads(Node{Snapshot: choice.Unchanged, Ino: dir.Ino})
	sequence, release, err := c.usePin(ctx, choice)
	for errors.Is(err, syscall.EAGAIN) {
		_ = wire.Sleep(ctx, pinRetry) // The next try notices that ctx has ended.
		sequence, release, err = c.usePin(ctx, choice)
	}
	if err != nil {
		return Node{}, nil, err
	}
	c.editions.NotePin(dir.Ino, sequence)
	if sequence != choice.Unchanged { // This waits until its shards have it, so that no later write gets in (R2).
		if _, err := ask(ctx, c, wire.FindPin, realm.Timeline, find); err != nil {
			release()
			return Node{}, nil, err
		}
		c.expectReads(Node{Snapshot: sequence, Ino: dir.Ino})
	}
	return Node{Snapshot: sequence, Ino: dir.Ino}, release, nil
}

// HeldPin returns the directory of a pin that the client holds, and for how long at least it has. It returns zeros for any other.
func (c *Client) HeldPin(sequence uint64) (dir Node, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pin := c.pins.bySequence[sequence]
	if pin == nil {
		return Node{}, 0
	} else if !pin.since.IsZero() {
		age = time.Since(pin.since)
	}
	return Node{Ino: pin.dir}, age
}

// usePin counts a user of a pin that the choice allows. It takes Client.mu.
func (c *Client) usePin(ctx context.Context, choice *pb.PinChoice) (sequence uint64, release func(), _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		s, err := c.committer.AdmitLocked(ctx, callerOf(ctx))
		if err != nil {
			return 0, nil, err
		}
		if sequence := c.pins.chosen(choice); sequence != 0 && c.pins.holder == s {
			return sequence, c.addPinUserLocked(c.pins.bySequence[sequence]), nil
		}
		if c.pins.sending {
			err = c.await(ctx, c.pins.sent.Next())
		} else {
			_, err = c.sendPinsLocked(ctx, s, choice)
		}
		if err != nil {
			return 0, nil, err
		}
	}
}

func (c *Client) addPinUserLocked(pin *heldPin) (release func()) {
	pin.users++
	return sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		pin.users, pin.lastUsed = pin.users-1, time.Now()
	})
}

// areSettledIn reports whether the timeline knows all that the client holds, and counts it for the session.
func (p *pins) areSettledIn(s *save.Session) bool {
	return !p.sending && !p.untold && (p.holder == s || len(p.bySequence) == 0)
}

// chosen returns the newest that a choice allows, or 0.
func (p *pins) chosen(choice *pb.PinChoice) (newest uint64) {
	for sequence, pin := range p.bySequence {
		if pin.dir == choice.Dir && (sequence > choice.Position || sequence == choice.Unchanged) {
			newest = max(newest, sequence)
		}
	}
	return newest
}

// dropIdle lets go of the unused pins that pass a test.
func (p *pins) dropIdle(test func(sequence uint64, pin *heldPin) bool) {
	for sequence, pin := range p.bySequence {
		if pin.users == 0 && test(sequence, pin) {
			delete(p.bySequence, sequence)
			p.untold = true
		}
	}
}

// sendPinsLocked tells the timeline what the client holds, and takes one more pin unless take is nil. No other request may be under way.
func (c *Client) sendPinsLocked(ctx context.Context, s *save.Session, take *pb.PinChoice) (taken uint64, _ error) {
	p := &c.pins
	if take != nil { // No later task will choose an outdated pin, and none that only lingers may keep this one out.
		full := len(p.bySequence) >= wire.MaxSessionPins
		p.dropIdle(func(sequence uint64, pin *heldPin) bool {
			return full || !take.Draft && pin.dir == take.Dir && sequence != take.Unchanged
		})
	}
	p.number++
	request := &pb.HoldPinsRequest{
		Ticket:    s.Ticket(p.number),
		Sequences: slices.Sorted(maps.Keys(p.bySequence)), Take: take,
	}
	if p.holder != nil && p.holder != s {
		request.Former = p.holder.Ticket(0)
	}
	p.sending, p.untold, p.tending = true, false, p.tending || c.conn.Go(c.tendPins)
	c.mu.Unlock()
	holds, err := ask(ctx, c, wire.HoldPins, realm.Timeline, request)
	c.mu.Lock()
	p.sending, p.untold = false, p.untold || err != nil
	p.sent.Raise()
	if wire.Is(err, pb.Failure_FENCED) {
		s.LoseLocked(err)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	p.holder = s
	maps.DeleteFunc(p.bySequence, func(sequence uint64, _ *heldPin) bool { return !slices.Contains(holds.Sequences, sequence) })
	if holds.Errno != 0 {
		return 0, syscall.Errno(holds.Errno)
	}
	if holds.Taken != 0 && p.bySequence[holds.Taken] == nil {
		p.bySequence[holds.Taken] = &heldPin{dir: take.GetDir(), lastUsed: time.Now(), since: time.Now()}
	}
	return holds.Taken, nil
}

// tendPins lets go of idle pins, and has each new session take the others over. It ends when none is left, and takes Client.mu.
func (c *Client) tendPins() {
	for p, tending := &c.pins, true; tending && wire.Sleep(c.ctx, wire.HeartbeatEvery) == nil; {
		c.mu.Lock()
		p.dropIdle(func(sequence uint64, pin *heldPin) bool {
			return time.Since(pin.lastUsed) >= PinLinger || p.chosen(&pb.PinChoice{Dir: pin.dir, Position: sequence}) != 0
		})
		if s := c.committer.SessionLocked(); !p.sending && !s.HasEndedLocked() && (p.untold || p.holder != s) {
			_, _ = c.sendPinsLocked(s.Context(), s, nil) // After a failure the list stays untold.
		}
		p.tending = p.sending || p.untold || len(p.bySequence) > 0
		tending = p.tending
		c.mu.Unlock()
	}
}
