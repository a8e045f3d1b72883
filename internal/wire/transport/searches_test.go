package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestLongReadsGetAnAccountsShareOfTimeWhileOthersSave(t *testing.T) {
	for _, saving := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const each, length = 100 * time.Millisecond, time.Minute
			var b budget
			holder := credential.Holder{Role: credential.Render, Serial: 1}
			lister, saver := b.open(holder, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}), b.open(holder, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 2)})
			node, turns := wire.NewNode(nil), make(chan struct{}, 2)
			var lists atomic.Int64
			wire.Schedules.Handle(node, func(ctx context.Context, _ *pb.SchedulesRequest) (*pb.SchedulesReply, error) {
				end, err := wire.BeginSearch(ctx, func() (func(), error) { turns <- struct{}{}; return func() { <-turns }, nil })
				if err == nil {
					time.Sleep(each)
					lists.Add(1)
					end()
				}
				return &pb.SchedulesReply{}, err
			})
			ctx, cancel := context.WithTimeout(wire.WithCaller(t.Context(), holder), length)
			defer cancel()
			var callers sync.WaitGroup
			for range 50 {
				callers.Go(func() {
					for bill := lister.admit(header{method: wire.Schedules.ID}, func() {}); ctx.Err() == nil; {
						node.Serve(ctx, wire.Request{Method: wire.Schedules.ID, Meter: bill})
					}
				})
			}
			for ; saving && ctx.Err() == nil; time.Sleep(time.Second) {
				began := time.Now()
				_, _ = saver.pace(ctx, &header{method: wire.Commit.ID}), lister.pace(ctx, &header{method: wire.Attend.ID})
				if time.Since(began) > 0 {
					t.Errorf("a poll has waited for %v", time.Since(began))
				}
			}
			callers.Wait()
			if used := time.Duration(lists.Load()) * each; saving && (used > length/3 || used < length/5) || !saving && used < length {
				t.Errorf("with saving %v, the lists took %v in %v", saving, used, length)
			}
		})
	}
}
