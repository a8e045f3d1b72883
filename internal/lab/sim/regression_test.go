package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// scene is a cluster for a directed test of a bug that the simulation found: two
// clients, and directories /x and /y on different shards. See journal/bugs.md.
type scene struct {
	*Cluster
	t    *testing.T
	ctx  context.Context
	a, b *client.FS
}

func play(t *testing.T, options Options, test func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		s := &scene{Cluster: Start(t, options), t: t, ctx: ctx}
		s.a, s.b = s.Connect("a").FS(), s.Connect("b").FS()
		s.must(s.a.Mkdir(ctx, "x", 0o755), s.a.Mkdir(ctx, "y", 0o755))
		test(s)
	})
}

func (s *scene) must(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

// dirty has client a write to a file, and leave it open.
func (s *scene) dirty(path string, data []byte) *client.File {
	s.t.Helper()
	file, err := s.a.Open(s.ctx, path, os.O_WRONLY|os.O_CREATE, 0o644)
	s.must(err)
	_, err = file.Append(s.ctx, data)
	s.must(err)
	return file
}

// record keeps the calls of one method from now on, and returns a way to repeat them.
func (s *scene) record(method uint16) (replay func()) {
	var mu sync.Mutex
	var calls []simnet.Call
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		mu.Lock()
		defer mu.Unlock()
		if call.Request.Method == method {
			calls = append(calls, call)
		}
		return simnet.Fate{}
	})
	return func() {
		s.Net.SetHook(nil)
		if len(calls) == 0 {
			s.t.Fatal("no call was recorded")
		}
		for _, call := range calls {
			_, err := s.Net.Replay(s.ctx, call)
			s.must(err)
		}
	}
}

func TestLateRepeatTakesNoLease(t *testing.T) {
	play(t, Options{}, func(s *scene) {
		s.must(s.a.WriteFile(s.ctx, "x/f", nil))
		replay := s.record(wire.Acquire.ID)
		s.must(s.dirty("x/f", []byte("frame")).Close(s.ctx))
		time.Sleep(10 * time.Second)
		replay()
		s.must(s.Tidy(s.ctx))
	})
}

func TestOnlyOneOfTwoEqualRenamesSucceeds(t *testing.T) {
	play(t, Options{}, func(s *scene) {
		s.must(s.a.WriteFile(s.ctx, "x/f", nil))
		y, err := s.a.Resolve(s.ctx, "y")
		s.must(err)
		// The first driver has found the source, and is slow to look up the target.
		var first sync.Once
		looking, proceed := make(chan struct{}), make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			var lookup pb.LookupRequest
			if call.Request.Method == wire.Lookup.ID && proto.Unmarshal(call.Request.Message, &lookup) == nil && lookup.Place.Dir == y.Ino {
				first.Do(func() { fate.HoldRequest = proceed; close(looking) })
			}
			return fate
		})
		slow := make(chan error)
		go func() { slow <- s.a.Rename(s.ctx, "x/f", "y/f", 0) }()
		<-looking
		fast := s.b.Rename(s.ctx, "x/f", "y/f", 0)
		close(proceed)
		if err := <-slow; fast != nil || !errors.Is(err, syscall.ENOENT) {
			s.t.Fatalf("the renames gave %v and %v", fast, err)
		}
	})
}

// outlast has b wait for a's lease while a fault lasts. No write may be lost.
func (s *scene) outlast(span time.Duration, begin, end func()) {
	s.must(s.a.WriteFile(s.ctx, "x/f", []byte("base")))
	file := s.dirty("x/f", []byte("more"))
	begin()
	time.AfterFunc(span, end)
	s.must(s.b.Truncate(s.ctx, "x/f", 100), file.Close(s.ctx))
}

func TestWriterCutOffFromStoresForUnder30SecondsLosesNothing(t *testing.T) {
	for span := 22 * time.Second; span < 29*time.Second; span += 2 * time.Second {
		play(t, Options{Stores: 3}, func(s *scene) {
			s.outlast(span, func() { s.Net.Partition([]string{"a"}, Names(s.Stores)) }, s.Net.Heal)
		})
	}
}

func TestOutageOfOneGroupFencesNobody(t *testing.T) {
	play(t, Options{Stores: 5}, func(s *scene) {
		var mu sync.Mutex
		holders := map[string]bool{}
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			mu.Lock()
			defer mu.Unlock()
			holders[call.To] = holders[call.To] || call.Request.Method == wire.Write.ID
			return simnet.Fate{}
		})
		s.outlast(45*time.Second, func() {
			mu.Lock()
			defer mu.Unlock()
			for _, store := range s.Stores {
				if holders[store.Name] {
					store.Kill()
				}
			}
		}, func() {
			for _, store := range s.Stores {
				store.Start()
			}
		})
	})
}

func TestMetaWithRotInItsStateRefillsItself(t *testing.T) {
	play(t, Options{KeepLogBytes: 1 << 10}, func(s *scene) {
		for i := range 50 {
			s.must(s.a.WriteFile(s.ctx, fmt.Sprint("x/f", i), []byte("frame")))
		}
		time.Sleep(5 * time.Second)
		victim := s.Metas[2]
		if victim.Disk().Corrupt(s.random, func(path string) bool { return strings.Contains(path, "/raft/state/MANIFEST") }) == "" {
			s.t.Fatal("there was nothing to corrupt")
		}
		if _, err := replica.Scrub.Call(s.ctx, s.Router.Node, victim.Name, &pb.Empty{}); err == nil {
			s.t.Fatal("the scrub found nothing")
		}
		s.must(Await(s.ctx, func(ctx context.Context) error {
			_, err := replica.Scrub.Call(ctx, s.Router.Node, victim.Name, &pb.Empty{})
			return errors.Join(err, s.Tidy(ctx))
		}))
	})
}

func TestReleasedVersionOfAnIdleSessionDoesNotComeBack(t *testing.T) {
	play(t, Options{}, func(s *scene) {
		replay := s.record(wire.Write.ID)
		first, second := s.dirty("x/f", nil), s.dirty("y/f", nil)
		_, err := first.Append(s.ctx, []byte("committed first, and staged second"))
		s.must(err)
		_, err = second.Append(s.ctx, make([]byte, realm.ObjectSize))
		s.must(err, first.Close(s.ctx), second.Close(s.ctx), s.b.Unlink(s.ctx, "x/f"), Await(s.ctx, s.Tidy))
		replay()
		s.must(Await(s.ctx, s.Tidy))
	})
}
