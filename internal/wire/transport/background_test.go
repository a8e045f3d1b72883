package transport

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The server does not look at what they read, so they may each be in a directory of their own.
func TestALaunchOverManyDirectoriesKeepsFewReadersAheadOfACommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 4000
		b, idle := budget{background: newBackgroundLine()}, make(chan struct{})
		go b.background.run(t.Context(), func() { <-idle })
		var inside atomic.Int32
		for i := range clients {
			go func() {
				if b.open(render(1), machine(i)).pace(t.Context(), &header{method: wire.Lookup.ID, priority: wire.Background}) == nil {
					inside.Add(1)
				}
			}()
		}
		if synctest.Wait(); int(inside.Load()) > batchPerProcessor*runtime.GOMAXPROCS(0) {
			t.Errorf("%d clients may read before a processor is idle", inside.Load())
		}
		if err := b.open(render(1), machine(0)).pace(t.Context(), &header{method: wire.Commit.ID}); err != nil { // A wait would be a deadlock.
			t.Error(err)
		}
		var saving atomic.Bool
		go func() {
			saving.Store(b.open(render(1), machine(0)).pace(t.Context(), &header{method: wire.Lookup.ID, priority: wire.Soon}) == nil)
		}()
		for range 2 {
			synctest.Wait()
			idle <- struct{}{}
		}
		if synctest.Wait(); !saving.Load() {
			t.Error("the first lookup of a save waits for the launch")
		}
		close(idle)
		if synctest.Wait(); inside.Load() != clients {
			t.Errorf("an idle server has let only %d clients read", inside.Load())
		}
	})
}

func TestStepsBeyondTheBudgetArePacedWhileACrowdNeedsTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := budget{background: newBackgroundLine()}
		go b.background.run(t.Context(), func() {})
		b.background.length.Store(crowdLine)
		_ = b.open(render(1), machine(1)).pace(t.Context(), &header{method: wire.Commit.ID})
		greedy, began := b.open(render(1), machine(0)), time.Now()
		for range time.Second / frameWork {
			_ = greedy.pace(t.Context(), &header{method: wire.Lookup.ID})
		}
		if took := time.Since(began); took < 3*time.Second {
			t.Errorf("a second's work took %v", took)
		}
	})
}

func TestAClientReadsInTheBackgroundUntilItChangesSomething(t *testing.T) {
	bothWays(t, func(t *testing.T, n *Network) {
		address, server, client := freeAddress(t), wire.NewNode(n), wire.NewNode(n)
		wire.Stat.Handle(server, func(ctx context.Context, _ *pb.StatRequest) (*pb.StatReply, error) {
			return &pb.StatReply{Crowded: wire.PriorityOf(ctx) == wire.Background}, nil
		})
		serveOn(t, n, address, server.Serve)
		client.ReadInBackground(false)
		read := func() (background bool) {
			reply, err := wire.Stat.Call(t.Context(), client, address, &pb.StatRequest{})
			if err != nil {
				t.Fatal(err)
			}
			return reply.Crowded
		}
		first, count := read(), 0
		for range 500 { // Many batches, each of which waits for the real sensor.
			if read() {
				count++
			}
		}
		_, _ = wire.Commit.Call(t.Context(), client, address, &pb.CommitRequest{})
		if last := read(); first || count < 250 || last {
			t.Errorf("in the background were the first read: %t, %d of the next, and the one after a commit: %t", first, count, last)
		}
	})
}

func TestASavesHandshakeGoesAheadOfACrowds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := make(desks, 1)
		room, seated := newAnteroom(1000, d), make(chan bool, 101)
		arrive := func(protocols ...string) {
			s := &stranger{desks: d, anteroom: room}
			if _, _ = s.hello(&tls.ClientHelloInfo{SupportedProtos: protocols}); !s.seated {
				s.sit()
			}
			seated <- protocols == nil
			s.finish()
		}
		d <- struct{}{}
		for range 100 {
			go arrive(backgroundProtocol)
		}
		synctest.Wait()
		go arrive()
		synctest.Wait()
		<-d
		synctest.Wait()
		if first, second := <-seated, <-seated; !first && !second {
			t.Error("it was not among the first two")
		}
	})
}

func TestACommitStandsBehindItsOwnClientsReadsForOneLongWaitOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := budget{background: newBackgroundLine()}
		c := &caller{ctx: t.Context(), account: b.open(render(1), machine(0))}
		time.AfterFunc(longestRound, func() { <-b.background.later }) // Any further wait would be a deadlock.
		for range passesAfterWait + 1 {
			if err := c.awaitTurn(&header{method: wire.Subtree.ID, priority: wire.Background}); err != nil {
				t.Fatal(err)
			}
		}
	})
}
