package wire

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// movingUntil is a call that is in line until a time.
type movingUntil time.Time

func (m movingUntil) Moved() time.Time {
	if time.Now().Before(time.Time(m)) {
		return time.Now()
	}
	return time.Time(m)
}

func TestASilenceLimitCountsFromTheLastMove(t *testing.T) {
	for _, inLine := range []time.Duration{0, time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const limit = 5 * time.Second
			began := time.Now()
			ctx, cancel := WithSilenceLimit(t.Context(), limit)
			defer cancel()
			if _, inner := WithLine(ctx); inLine > 0 {
				inner.Join(movingUntil(began.Add(inLine)))
			}
			if <-ctx.Done(); time.Since(began) != inLine+limit || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
				t.Errorf("after %v in line, it ended at %v with %v", inLine, time.Since(began), context.Cause(ctx))
			}
		})
	}
}

func TestASlowFlowAdmitsFewTransfersAndSilentOnesMakeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f Flow
		begin := func() *Transfer {
			transfer, err := f.Begin(t.Context(), minFlight/2)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(transfer.End)
			return transfer
		}
		slow := begin()
		slow.Join(movingUntil(time.Now().Add(time.Minute)))
		time.Sleep(time.Minute)
		slow.Succeeded(slow.Line)
		slow.End()

		began := time.Now()
		for _, want := range []time.Duration{0, 0, flightTime} {
			if begin(); time.Since(began) != want {
				t.Errorf("a transfer began after %v, want %v", time.Since(began), want)
			}
		}
	})
}

// readSlowly teaches a flow that its link is slow, through a call that only its transfer watches.
func readSlowly(t *testing.T, f *Flow) {
	transfer, _ := f.Begin(t.Context(), minFlight/2)
	defer transfer.End()
	_, call := WithLine(transfer.Follow(t.Context()))
	place := movingUntil(time.Now().Add(time.Minute))
	call.Join(place)
	time.Sleep(time.Minute)
	call.Leave(place)
	transfer.Succeeded(call)
}

func TestAFlowLearnsFromTheLastPeerAskedAndThenHedgesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f Flow
		if readSlowly(t, &f); f.withheld != maxFlight-minFlight {
			t.Errorf("it allows %d bytes in flight", maxFlight-f.withheld)
		}
		transfer, _ := f.Begin(t.Context(), minFlight/2)
		defer transfer.End()
		began := time.Now()
		for wait := time.Millisecond; wait > 0; wait = transfer.HedgeIn(transfer.Line, time.Millisecond) {
			time.Sleep(wait)
		}
		if took := time.Since(began); took != maxStall {
			t.Errorf("it hedged against a silent peer after %v", took)
		}
	})
}

// queued is a network on which every call waits in line for a minute.
type queued struct {
	Network
	calls atomic.Int32
}

func (q *queued) Call(ctx context.Context, _ string, _ Request) (Reply, error) {
	q.calls.Add(1)
	place := movingUntil(time.Now().Add(time.Minute))
	LineOf(ctx).Join(place)
	defer LineOf(ctx).Leave(place)
	return Reply{}, Sleep(ctx, time.Minute)
}

func TestARouterNeitherRepeatsNorProbesForACallThatIsInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &queued{}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_, err := Reach.Ask(ctx, NewRouter(NewNode(network), []string{"a:1"}, &pb.Cluster{}), realm.Timeline, &pb.Milestone{})
		if calls := network.calls.Load(); err != nil || calls != 1 {
			t.Errorf("it made %d calls, and gave %v", calls, err)
		}
	})
}

// silent is a network on which no call is answered.
type silent struct{ Network }

func (silent) Call(ctx context.Context, _ string, _ Request) (Reply, error) {
	<-ctx.Done()
	return Reply{}, ctx.Err()
}

func TestACallThatMeetsItsSilenceLimitSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WithSilenceLimit(t.Context(), time.Second)
		defer cancel()
		if _, err := Hello.Call(ctx, NewNode(silent{}), "a:1", &pb.Empty{}); !strings.Contains(err.Error(), "deadline exceeded") {
			t.Error(err)
		}
	})
}

func TestAFirstReadIsNotHedgedWhileItsFellowFillsTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f Flow
		first, _ := f.Begin(t.Context(), minFlight/2)
		second, _ := f.Begin(t.Context(), minFlight/2)
		defer first.End()
		defer second.End()
		began := time.Now()
		first.Join(movingUntil(began.Add(2 * time.Second)))
		_, silent := WithLine(second.Follow(t.Context()))
		for wait := time.Millisecond; wait > 0; wait = second.BehindOthers(silent, 20*time.Millisecond) {
			time.Sleep(wait)
		}
		if took := time.Since(began); took < 2*time.Second || took > 3*time.Second {
			t.Errorf("the link was full for 2 s, and the next store was asked after %v", took)
		}
	})
}
