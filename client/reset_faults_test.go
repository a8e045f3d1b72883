package client_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The reset may fail, since its note goes with the leader. Then the client is listed again, and the next one works.
func TestAResetTellsTheTruthThoughTheLeaderDies(t *testing.T) {
	for delay := time.Duration(0); delay <= 1200*time.Millisecond; delay += 300 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			run(t, func(w *world) {
				f, request := w.open(w.a, "frame", create), &pb.ResetRequest{Session: w.a.Session()}
				w.write(f, 0, []byte("lost"))
				w.fence(w.a)
				time.Sleep(3 * time.Second)
				leader, lied := w.Router.Leader(realm.Timeline), make(chan bool)
				go func() {
					ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
					defer cancel()
					_, err := wire.Reset.Ask(ctx, w.Router, realm.Timeline, request)
					lied <- err == nil && w.a.Counters().Stuck
				}()
				time.Sleep(delay)
				for _, meta := range w.Metas {
					if meta.Name == leader {
						meta.Kill()
					}
				}
				w.equal("stuck after a reset that succeeded", <-lied, false)
				if time.Sleep(15 * time.Second); w.a.Counters().Stuck {
					w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, request)))
				}
				w.save(w.a, "next", []byte("next"))
			})
		})
	}
}

func TestAnUnconfirmedResetClearsNoLossOfTheNextSession(t *testing.T) {
	run(t, func(w *world) {
		first := w.a.Session()
		intercept(w, wire.Heartbeat, func(request *pb.HeartbeatRequest, _ simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: request.Session == first && request.Resets > 0}
		})
		w.write(w.open(w.a, "f", create), 0, []byte("lost"))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		outcome := make(chan error, 1)
		go func() {
			outcome <- second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, &pb.ResetRequest{Session: first}))
		}()
		time.Sleep(2 * time.Second)
		f := w.open(w.a, "g", create)
		next := w.a.Session()
		w.Net.Isolate("a")
		w.write(f, 0, []byte("lost too"))
		w.fence(w.a)
		w.Net.Heal()
		w.fails(<-outcome, syscall.ESRCH)
		time.Sleep(10 * time.Second)
		w.equal("stuck after the second fence", w.a.Counters().Stuck, true)
		w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, &pb.ResetRequest{Session: next, Resets: 1})))
		w.save(w.a, "h", []byte("h"))
	})
}
