package wire

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A flow keeps as many bytes in flight as its link has lately carried in flightTime, within these bounds.
	flightTime = 2 * time.Second
	minFlight  = 2 << 20
	maxFlight  = 256 << 20
	// A transfer of up to smallTransfer bytes neither waits for room, nor says much about the link.
	smallTransfer = 256 << 10
	// A peer that is sending or receiving is slow once it has taken slowFactor times as long as the quicker ones do.
	slowFactor = 4
	// TCP needs up to slowStart round trips for the first MiB of a new connection, which says nothing about the peer.
	slowStart = 12
	minLook   = 5 * time.Millisecond
)

// Flow is the file data that a node moves in one direction. It fits the bytes in flight to
// the link, and keeps hedging from multiplying them. The zero value is ready.
type Flow struct {
	// RoundTrip, if set before any use, returns that of the link.
	RoundTrip func() time.Duration

	mu       sync.Mutex
	flying   int           // The bytes of the transfers that have room.
	withheld int           // How far the bound on those is below maxFlight.
	limit    int           // A further bound, or 0.
	waiting  []*Transfer   // For room, in order.
	underWay []*Transfer   // Those that have room.
	proven   time.Time     // When one of them last succeeded.
	carried  int           // The bytes of all that have succeeded.
	quick    time.Duration // How long the quicker of the latest transfers were in line.
	doubts   int           // How many transfers hedge against peers that are not silent,
	wins     int           // and how many such hedges in a row have won.
}

// Transfer is one piece of data on its way, in however many calls.
type Transfer struct {
	*Line // Of all those calls.

	flow     *Flow
	bytes    int
	room     chan struct{} // Closed once it has room.
	stop     func()
	admitted time.Time // When it got room.
	known    bool      // Whether another had just succeeded then.

	// Flow.mu guards the rest.
	flying  bool
	ended   bool
	carried int       // The flow's, when it got room.
	doubted time.Time // When it joined the flow's doubts, if it is still among them.
}

// Begin waits for room. The transfer's calls must use a context from Follow, and End must come after them.
func (f *Flow) Begin(ctx context.Context, bytes int) (*Transfer, error) {
	t := &Transfer{Line: &Line{outer: LineOf(ctx), began: time.Now()}, flow: f, bytes: bytes, stop: func() {}}
	if bytes <= smallTransfer {
		return t, nil
	}
	if err := t.await(ctx); err != nil {
		return nil, err
	}
	t.began = time.Now()
	// One that waits for silent peers does not load the link, and must not hold up the others.
	t.stop = t.AfterSilence(flightTime, t.land)
	return t, nil
}

// Limit bounds the bytes in flight, whatever the link has carried.
func (f *Flow) Limit(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.limit = bytes
	f.admit()
}

// forRoom is the Place of a transfer that waits for room. Those before it move, or lose theirs.
type forRoom struct{ *Transfer }

func (forRoom) Moved() time.Time { return time.Now() }

func (t *Transfer) await(ctx context.Context) error {
	f := t.flow
	t.room = make(chan struct{})
	f.mu.Lock()
	f.waiting = append(f.waiting, t)
	f.admit()
	f.mu.Unlock()
	LineOf(ctx).Join(forRoom{t})
	defer LineOf(ctx).Leave(forRoom{t})
	select {
	case <-t.room:
		return nil
	case <-ctx.Done():
		t.land()
		return ctx.Err()
	}
}

// admit needs mu held.
func (f *Flow) admit() {
	for len(f.waiting) > 0 && f.flying < min(maxFlight-f.withheld, cmp.Or(f.limit, maxFlight)) {
		t := f.waiting[0]
		f.waiting = f.waiting[1:]
		f.flying, f.underWay = f.flying+t.bytes, append(f.underWay, t)
		t.flying, t.carried, t.admitted = true, f.carried, time.Now()
		t.known = t.admitted.Sub(f.proven) < flightTime
		close(t.room)
	}
}

// land gives up the transfer's room, or its claim to some.
func (t *Transfer) land() {
	f := t.flow
	f.mu.Lock()
	defer f.mu.Unlock()
	if t.flying {
		t.flying, f.flying = false, f.flying-t.bytes
		f.underWay = slices.DeleteFunc(f.underWay, func(other *Transfer) bool { return other == t })
	} else {
		f.waiting = slices.DeleteFunc(f.waiting, func(other *Transfer) bool { return other == t })
	}
	f.admit()
}

// Succeeded learns about the link from the call that has carried the data.
func (t *Transfer) Succeeded(by *Line) {
	var inLine time.Duration
	// Nobody looks at the line of the last peer that is asked, but the transfer's own is watched throughout.
	if moved := t.look(); moved.After(by.began) {
		inLine = moved.Sub(by.began)
	}
	f := t.flow
	f.mu.Lock()
	defer f.mu.Unlock()
	if t.settleDoubt(!by.began.Before(t.doubted)); t.bytes <= smallTransfer {
		return
	}
	if f.proven.IsZero() {
		f.quick = inLine
	}
	f.carried, f.proven = f.carried+t.bytes, time.Now()
	// One quick transfer shows that this node's own link is not the slow one.
	f.quick = min(inLine, (f.quick+inLine)/2)
	bound := maxFlight - f.withheld + t.bytes
	if inLine > flightTime {
		bound = int(float64(f.carried-t.carried) * flightTime.Seconds() / time.Since(t.began).Seconds())
	}
	f.withheld = maxFlight - min(max(bound, minFlight), maxFlight)
}

// HedgeWon takes the place of Succeeded if a hedge has carried the data, and had no line of its own.
func (t *Transfer) HedgeWon() {
	t.flow.mu.Lock()
	defer t.flow.mu.Unlock()
	t.settleDoubt(true)
}

// settleDoubt needs Flow.mu held.
func (t *Transfer) settleDoubt(won bool) {
	if t.doubted.IsZero() {
		return
	}
	f := t.flow
	t.doubted, f.doubts, f.wins = time.Time{}, f.doubts-1, f.wins+1
	if !won {
		f.wins = 0
	}
}

// End makes room for the next transfer.
func (t *Transfer) End() {
	t.stop()
	t.land()
	t.flow.mu.Lock()
	defer t.flow.mu.Unlock()
	t.ended = true
	t.settleDoubt(false)
}

// BehindOthers precedes HedgeIn, for a flow that knows nothing of its link, since it has carried nothing lately. A call
// that is silent may then be behind the bytes of transfers that began with it, or of its own. And if a transfer's
// hedge is slow too, the likely cause is the link. It returns how long to wait before asking again, or 0.
func (t *Transfer) BehindOthers(call *Line, delay time.Duration) time.Duration {
	f, waited := t.flow, time.Since(call.began)
	f.mu.Lock()
	others, known := slices.Clone(f.underWay), t.known || t.bytes <= smallTransfer
	f.mu.Unlock()
	ahead := func(other *Transfer) bool {
		return other.admitted.Before(call.began.Add(delay)) && other.MovedWithin(minStall)
	}
	switch moves := call.Grace(delay) > 0; {
	case known, waited >= 2*maxStall:
	case moves && call.began.Sub(t.began) >= delay, !moves && slices.ContainsFunc(others, ahead):
		return min(max(waited/8, minLook), lookEvery)
	}
	return 0
}

// HedgeIn is for a call that has had no answer within a delay. It returns 0 if the transfer
// should now try another peer as well, or else how long to wait before asking again.
//
// If the call moves, either its peer's link is slow or this node's own. In the first case a hedge
// ends the transfer at once, and in the second it only adds to the load. So one transfer
// at a time may find out, and one more for each hedge that has won since one has lost.
func (t *Transfer) HedgeIn(call *Line, delay time.Duration) time.Duration {
	f := t.flow
	f.mu.Lock()
	stall := min(f.quick/4, maxStall) // A full link also holds up a call that has not moved yet.
	f.mu.Unlock()
	grace, waited := call.Grace(max(delay, stall)), time.Since(call.began)
	if grace == 0 {
		return min(max(stall-waited, 0), lookEvery)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !t.ended && waited >= slowFactor*f.quick && (f.RoundTrip == nil || waited >= slowStart*f.RoundTrip()) {
		if t.doubted.IsZero() && f.doubts <= f.wins {
			t.doubted, f.doubts = time.Now(), f.doubts+1
		}
		if !t.doubted.IsZero() {
			return 0
		}
	}
	return min(grace, max(waited/8, minLook))
}
