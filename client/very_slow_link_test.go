//go:build heavy

package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// runForHours has a small cluster, since hours of its time take long to simulate.
func runForHours(t *testing.T, test func(*world)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Hour)
		defer cancel()
		cluster := sim.Start(t, sim.Options{Metas: 1, Shards: 1, Stores: 3, DirtyBytes: 64 * mib})
		test(&world{cluster, t, ctx, cluster.Connect("a"), cluster.Connect("b")})
	})
}

func TestAClientOnAVerySlowLinkLosesNoWriteToARecall(t *testing.T) {
	runForHours(t, func(w *world) {
		f, frame := w.open(w.a, "frame", create), noise(2, 20*mib)
		w.Net.Throttle("a", 8<<10)
		w.ok(second(f.WriteAt(w.ctx, frame, 0)))

		asked := time.Now()
		err := w.b.FS().WriteFile(w.ctx, "frame", []byte("b"))
		if waited := time.Since(asked); !errors.Is(err, syscall.ETIMEDOUT) || waited < wire.RecallPatience || waited > wire.RecallPatience+time.Minute {
			t.Errorf("after %v the next writer got %v", waited, err)
		}
		report, err := admin.Status(w.ctx, w.Net.Node("operator"), admin.Target{Metas: sim.Names(w.Metas)})
		w.ok(err)
		if len(report.KeptFiles) != 1 || report.KeptFiles[0].Client != "a" ||
			!strings.Contains(strings.Join(report.Problems, "\n"), fmt.Sprintf("clients fence %d", report.KeptFiles[0].Session)) {
			t.Errorf("the status does not name the holder: %+v, %q", report.KeptFiles, report.Problems)
		}

		w.ok(f.Close(w.ctx))
		w.holds(w.b, "frame", frame)
		w.save(w.b, "frame", []byte("b"))
		w.holds(w.b, "frame", []byte("b"))
	})
}

// The bytes of a write-back were accepted long ago. This one shares the request of a plain write, which is refused.
func TestAWriteBackOutwaitsAClientOnAVerySlowLink(t *testing.T) {
	runForHours(t, func(w *world) {
		w.save(w.a, "log", []byte("--"))
		log, ballast, mapped := w.open(w.a, "log", os.O_RDWR), w.open(w.a, "ballast", create), w.open(w.b, "log", os.O_RDWR)
		w.Net.Throttle("a", 8<<10)
		w.write(log, 0, []byte("a"))
		w.write(ballast, 0, noise(2, 16*mib))

		plain := make(chan error, 1)
		go func() { plain <- second(mapped.WriteAt(w.ctx, []byte("x"), 0)) }()
		time.Sleep(time.Minute)
		w.ok(second(mapped.Write(w.ctx, client.Write{Data: []byte("b"), Offset: 1, WriteBack: true})))
		if err := <-plain; !errors.Is(err, syscall.ETIMEDOUT) {
			t.Errorf("the plain write got %v", err)
		}
		w.ok(errors.Join(mapped.Close(w.ctx), log.Close(w.ctx), ballast.Close(w.ctx)))
		w.holds(w.b, "log", []byte("ab"))
	})
}

// A mount of level 3 would drop a write-back that shares a refused request. Its requests lack the field.
func TestAMountOfLevelThreeOutwaitsAClientOnAVerySlowLink(t *testing.T) {
	runForHours(t, func(w *world) {
		intercept(w, wire.Acquire, func(request *pb.AcquireRequest, _ simnet.Call) simnet.Fate {
			request.MayTimeOut = false
			message, err := proto.Marshal(request)
			return simnet.Fate{Message: message, DropRequest: err != nil}
		})
		f := w.open(w.b, "frame", create)
		w.Net.Throttle("b", 8<<10)
		w.write(f, 0, noise(2, 16*mib))

		if waited := takes(func() { w.save(w.a, "frame", []byte("a")) }); waited <= wire.RecallPatience {
			t.Errorf("the holder kept the file for only %v", waited)
		}
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "frame", []byte("a"))
	})
}

// No store sees a write meanwhile.
func TestARecallWaitsForLongCommitsOnAVerySlowLink(t *testing.T) {
	runForHours(t, func(w *world) {
		var nodes []client.Node
		for i := range 24 {
			w.save(w.a, fmt.Sprint(i), nil)
			nodes = append(nodes, w.stat(w.a, fmt.Sprint(i)).Node)
		}
		f := w.open(w.a, "frame", create)
		w.write(f, 0, []byte("a"))
		w.Net.Throttle("a", 8<<10)
		for _, node := range nodes {
			wait := meanwhile(func() error { return w.a.SetXattr(w.ctx, node, "user.x", noise(1, 40000), 0) })
			defer func() { w.ok(wait()) }()
		}
		w.write(f, 1, []byte("a"))

		next := w.open(w.b, "frame", os.O_WRONLY)
		if waited := takes(func() { w.write(next, 2, []byte("b")) }); waited < 2*wire.FenceAfter {
			t.Errorf("the holder kept the file for only %v", waited)
		}
		w.ok(errors.Join(next.Close(w.ctx), f.Close(w.ctx)))
		w.holds(w.b, "frame", []byte("aab"))
	})
}

// One store takes write after write from such a client, and none of those can be committed.
func TestARecallFencesAClientThatReachesTooFewStores(t *testing.T) {
	for reached := range 2 {
		t.Run(fmt.Sprint(reached), func(t *testing.T) {
			runForHours(t, func(w *world) {
				f := w.open(w.a, "frame", create)
				w.Net.Partition([]string{"a"}, sim.Names(w.Stores[reached:]))
				w.write(f, 0, noise(1, 3*mib))
				asked := time.Now()
				w.save(w.b, "frame", []byte("b"))
				if waited := time.Since(asked); waited > wire.FenceAfter+5*time.Second {
					t.Errorf("the next writer waited for %v", waited)
				}
				if err := f.Close(w.ctx); !errors.Is(err, syscall.EIO) {
					t.Errorf("the holder got %v", err)
				}
			})
		})
	}
}
