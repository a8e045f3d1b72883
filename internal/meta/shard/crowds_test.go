package shard

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Each read takes a millisecond, and 1,000 readers come for each of ten directories.
func TestALaunchRunsFewReadsAtOnceAndOthersGoPastIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directories = 10
		c := newCrowds()
		var mu sync.Mutex
		var running, most int
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			running += change
			most = max(most, running)
		}
		read := func(ino uint64) (waited time.Duration) {
			began := time.Now()
			leave, err := c.enter(t.Context(), ino)
			if err != nil {
				t.Error(err)
				return 0
			}
			defer leave()
			waited = time.Since(began)
			count(1)
			time.Sleep(time.Millisecond)
			count(-1)
			return waited
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		for i := range 1000 * directories {
			readers.Go(func() { read(uint64(i % directories)) })
		}
		time.Sleep(10 * time.Millisecond)
		mu.Lock()
		most = running
		mu.Unlock()
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		if most != 1 || !c.isLarge(0) {
			t.Errorf("%d of the crowd read at once, and it counts as large: %v", most, c.isLarge(0))
		}
		if waited := read(directories); waited != 0 || c.isLarge(directories) {
			t.Errorf("a lone reader waited %v", waited)
		}
		for range 2 * maxReaders {
			readers.Go(func() {
				if waited := read(directories); waited > 100*time.Millisecond {
					t.Errorf("one of a few readers of another directory waited %v", waited)
				}
			})
		}
	})
}

// loneLeader returns the leader of an empty shard that has one replica and does no background work.
func loneLeader(t *testing.T) (_ *leader, depose func()) {
	network := simnet.New(1)
	founding, _ := roster.Found([]string{"meta"}, 1, 0)
	ctx, depose := context.WithCancel(t.Context())
	l, leads := &leader{ctx: ctx, readers: newCrowds()}, make(chan struct{})
	disk := vfs.NewMem()
	if err := replica.RequestFounding(disk, "/data"); err != nil {
		t.Fatal(err)
	}
	host, err := replica.Open(replica.Config{
		Node: wire.NewNode(network.Node("meta")), FS: disk, Dir: "/data", Self: "meta", Founding: founding, Log: slog.New(slog.DiscardHandler),
		Machine: func(group *replica.Group) replica.Machine {
			machine := NewMachine(1)
			if group.ID() != realm.Timeline {
				l.Service = &Service{machine: machine, group: group}
				group.OnLead(func(context.Context, uint64) { close(leads) })
			}
			return machine
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = host.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		_ = host.Close()
		network.Close()
	})
	<-leads
	return l, depose
}

// A commit cannot be applied before all who hold the shard's state have let go of it.
func TestALaunchKeepsFewReadersAheadOfACommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directories, clients = 10, 200
		l, _ := loneLeader(t)
		var inside, over atomic.Int32
		var readers sync.WaitGroup
		for i := range uint64(directories * clients) {
			readers.Go(func() {
				_, err := l.readInTurn(t.Context(), i%directories, 0, nil, func(records.Reader) error {
					defer inside.Add(-1)
					if inside.Add(1) > 2*directories {
						over.Add(1)
					}
					for range 20 {
						runtime.Gosched() // Whoever may come in does.
					}
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		if readers.Wait(); over.Load() > 0 {
			t.Errorf("%d of %d reads began while %d others or more held the state", over.Load(), directories*clients, 2*directories)
		}
	})
}

func TestAReaderInLineIsNotAnsweredByADeposedLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, depose := loneLeader(t)
		var ahead []func()
		for range maxReaders {
			leave, _ := l.readers.enter(t.Context(), 1)
			ahead = append(ahead, leave)
		}
		var reader sync.WaitGroup
		reader.Go(func() {
			if _, err := l.readInTurn(t.Context(), 1, 0, nil, func(records.Reader) error { return nil }); !wire.Passing(err) {
				t.Errorf("the read gave %v", err)
			}
		})
		for l.readers.byInode.waiting(1) == 0 {
			time.Sleep(time.Millisecond)
		}
		depose()
		for _, leave := range ahead {
			leave()
		}
		reader.Wait()
	})
}

// Any client can name a snapshot that never comes.
func TestReadersWhoWaitForASnapshotHoldUpNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := loneLeader(t)
		nothing := func(records.Reader) error { return nil }
		var hostile sync.WaitGroup
		defer hostile.Wait()
		for range 6000 {
			hostile.Go(func() { _, _ = l.readInTurn(t.Context(), 1, 1<<40, nil, nothing) })
		}
		synctest.Wait()
		began := time.Now()
		if _, err := l.readInTurn(t.Context(), 1, 0, nil, nothing); err != nil || time.Since(began) >= wire.LongPoll/2 {
			t.Errorf("an honest read gave %v after %v", err, time.Since(began))
		}
	})
}
