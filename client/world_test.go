package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	mib = realm.ObjectSize

	create = os.O_RDWR | os.O_CREATE
)

// world is a simulated cluster with two clients. Its methods fail the test on an
// error, and its context ends if a test hangs.
type world struct {
	*sim.Cluster
	t    *testing.T
	ctx  context.Context
	a, b *client.Client
}

func run(t *testing.T, test func(*world)) { runWith(t, sim.Options{}, test) }

func runWith(t *testing.T, options sim.Options, test func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		cluster := sim.Start(t, options)
		test(&world{cluster, t, ctx, cluster.Connect("a"), cluster.Connect("b")})
	})
}

func (w *world) ok(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) fails(err, want error) {
	w.t.Helper()
	if !errors.Is(err, want) {
		w.t.Fatalf("got error %v, want %v", err, want)
	}
}

func (w *world) equal(what string, got, want any) {
	w.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func second[T any](_ T, err error) error { return err }

func noise(seed uint64, length int) []byte {
	data := make([]byte, length)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func (w *world) open(c *client.Client, path string, flags int) *client.File {
	w.t.Helper()
	f, err := c.FS().Open(w.ctx, path, flags, 0o644)
	w.ok(err)
	return f
}

func (w *world) write(f *client.File, offset int, data []byte) {
	w.t.Helper()
	w.ok(second(f.WriteAt(w.ctx, data, int64(offset))))
}

func (w *world) save(c *client.Client, path string, data []byte) {
	w.t.Helper()
	w.ok(c.FS().WriteFile(w.ctx, path, data))
}

func (w *world) mkdir(c *client.Client, path string) {
	w.t.Helper()
	w.ok(c.FS().Mkdir(w.ctx, path, 0o755))
}

func (w *world) stat(c *client.Client, path string) client.Attr {
	w.t.Helper()
	attr, err := c.FS().Stat(w.ctx, path)
	w.ok(err)
	return attr
}

func (w *world) same(what string, got, want []byte) {
	w.t.Helper()
	if !bytes.Equal(got, want) {
		w.t.Fatalf("%s: got %d bytes %.24q, want %d bytes %.24q", what, len(got), got, len(want), want)
	}
}

// holds checks a file's contents, and shows those of an open one.
func (w *world) holds(c *client.Client, path string, want []byte) {
	w.t.Helper()
	got, err := c.FS().ReadFile(w.ctx, path)
	w.ok(err)
	w.same(path, got, want)
}

func (w *world) shows(f *client.File, want []byte) {
	w.t.Helper()
	got := bytes.Repeat([]byte{0xee}, len(want)+1)
	n, err := f.ReadAt(w.ctx, got, 0)
	w.ok(err)
	w.same("an open file", got[:n], want)
}

// twoShards makes two directories on different shards.
func (w *world) twoShards() (x, y string) {
	w.t.Helper()
	w.mkdir(w.a, "d")
	for i := range 50 {
		y = fmt.Sprint("d", i)
		if w.mkdir(w.a, y); realm.Ino(w.stat(w.a, y).Node.Ino).Shard() != realm.Ino(w.stat(w.a, "d").Node.Ino).Shard() {
			return "d", y
		}
	}
	w.t.Fatal("all directories are on one shard")
	return "", ""
}

// takes returns how long something took on the simulated clock.
func takes(do func()) time.Duration {
	start := time.Now()
	do()
	return time.Since(start)
}

func (w *world) within(limit time.Duration, do func()) {
	w.t.Helper()
	if took := takes(do); took > limit {
		w.t.Fatalf("it took %v, more than %v", took, limit)
	}
}

// background starts a call, and returns a function that waits for its error.
func background(do func() error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- do() }()
	return func() error { return <-done }
}

func (w *world) fence(c *client.Client) {
	w.t.Helper()
	w.ok(second(wire.EndSession.Ask(w.ctx, w.Router, realm.Timeline, &pb.EndSessionRequest{Session: c.Session(), Reason: "a test"})))
}

// tidy checks that the cluster comes to keep exactly what can be reached.
func (w *world) tidy() {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	w.ok(sim.Await(ctx, w.Tidy))
}

// intercept decides the fate of client a's calls of one method, one at a time.
func intercept[Q, R any](w *world, method wire.Method[Q, R], decide func(*Q, simnet.Call) simnet.Fate) {
	var mu sync.Mutex
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.From != "a" || call.Request.Method != method.ID {
			return simnet.Fate{}
		}
		request := new(Q)
		if err := proto.Unmarshal(call.Request.Message, any(request).(proto.Message)); err != nil {
			panic(err)
		}
		mu.Lock()
		defer mu.Unlock()
		return decide(request, call)
	})
}

// cost returns how client a's counters rose.
func (w *world) cost(do func()) client.Counters {
	before := w.a.Counters()
	do()
	after := w.a.Counters()
	return client.Counters{
		Commits: after.Commits - before.Commits, CrossShardSteps: after.CrossShardSteps - before.CrossShardSteps,
		StagedBytes: after.StagedBytes - before.StagedBytes, FetchedBytes: after.FetchedBytes - before.FetchedBytes,
		MetaReads: after.MetaReads - before.MetaReads,
	}
}
