package sim

import (
	"context"
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	seeded  = flag.Bool("seeded", false, "set by command seeds: the runtime's scheduler follows the seed")
	verbose = flag.Bool("log", false, "print calls, faults and the nodes' logs")
)

// trial is one run of one seed.
type trial struct {
	*Cluster
	t     *testing.T
	seed  uint64
	start time.Time
	// largeOneIn is how rarely a write is large or far out. Those cost the most.
	largeOneIn int
	// With punching, the calls include punches and files without a name.
	punching bool
	// filled is set once disks have been full, so that ENOSPC is a fair answer.
	filled atomic.Bool
	// dataGate, while set, holds up the commits that name staged versions.
	dataGate atomic.Pointer[chan struct{}]

	mu      sync.Mutex
	streams uint64
	trace   hash.Hash64 // Of every call on the network, and of every note.
	counts  map[string]int
	// firstSeen is what each directory of a snapshot showed when it was first read.
	firstSeen map[client.Node]image
}

// forSeeds runs a test for the seed in REALMFS_SEED, or else for a few fixed ones.
func forSeeds(t *testing.T, few uint64, test func(*trial) error) {
	first, last := uint64(1), few
	if text := os.Getenv("REALMFS_SEED"); text != "" {
		seed, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		first, last = seed, seed
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) {
				r := &trial{t: t, seed: seed, start: time.Now(), trace: fnv.New64a(), counts: map[string]int{}, firstSeen: map[client.Node]image{}}
				err := test(r)
				if err == nil {
					err = r.compareReplicas(t.Context())
				}
				if err != nil {
					t.Errorf("seed %d, at %v: %v", seed, time.Since(r.start), err)
				}
				r.report()
			})
		})
	}
}

// boot starts the trial's cluster.
func (t *trial) boot(options Options) {
	options.Seed = t.seed
	if t.seed%2 == 1 { // These clients must prove what they may do.
		options.Clients = credential.Holder{Role: credential.Administrator}
	}
	if *verbose {
		options.Log = os.Stdout
	}
	if t.seed%4 == 3 { // And these have each inode checked, so any refusal is a bug.
		options.Clients.Subtrees = []realm.Ino{realm.Root}
	}
	configure := options.Configure
	options.Configure = func(config *client.Config) {
		if t.seed%3 == 0 { // Large writes are rare here, so these have the stores forward small ones too.
			config.ForwardAbove = 1
		}
		config.AlwaysKeepLeases = t.seed%5 >= 2 // Long runs of changes are rare too.
		if configure != nil {
			configure(config)
		}
	}
	t.Cluster = Start(t.t, options)
	t.Net.SetHook(func(call simnet.Call) simnet.Fate {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.counts["calls on the network"]++
		_, _ = io.WriteString(t.trace, call.From+call.To+strconv.FormatInt(time.Now().UnixNano(), 36))
		_, _ = t.trace.Write(call.Request.Message)
		if gate := t.dataGate.Load(); gate != nil && commitsData(call) {
			return simnet.Fate{HoldRequest: *gate}
		}
		return simnet.Fate{}
	})
}

func commitsData(call simnet.Call) bool {
	var commit pb.CommitRequest
	return call.Request.Method == wire.Commit.ID && proto.Unmarshal(call.Request.Message, &commit) == nil &&
		slices.ContainsFunc(commit.Steps, func(step *pb.Step) bool {
			return slices.ContainsFunc(step.GetChanges().GetFiles(), func(file *pb.FileChange) bool { return len(file.Objects) > 0 })
		})
}

// stream returns a new source of random numbers.
func (t *trial) stream() *rand.Rand {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streams++
	return rand.New(rand.NewPCG(t.seed, t.streams<<32))
}

func (t *trial) note(format string, args ...any) {
	line := fmt.Sprintf("%11.6f %s\n", time.Since(t.start).Seconds(), fmt.Sprintf(format, args...))
	t.mu.Lock()
	defer t.mu.Unlock()
	_, _ = io.WriteString(t.trace, line)
	if *verbose {
		fmt.Print(line)
	}
}

func (t *trial) count(what string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what] += n
}

// report prints the lines that command seeds reads.
func (t *trial) report() {
	t.count("simulated seconds", int(time.Since(t.start).Seconds()))
	if !*seeded {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Println("count", t.counts[what], what)
	}
	fmt.Printf("trace %x\n", t.trace.Sum64())
}

// unchanged checks P3, on times and inode numbers too.
func (t *trial) unchanged(top client.Node, now image) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.firstSeen[top] == nil {
		t.firstSeen[top] = now
	}
	if err := now.differ(t.firstSeen[top], true); err != nil {
		return fmt.Errorf("P3: %+v has changed: %w", top, err)
	}
	return nil
}

// afresh lends a client that has nothing in its cache.
func (t *trial) afresh(ctx context.Context, use func(*client.Client) error) error {
	c, err := t.Dial(ctx, "newcomer")
	if err != nil {
		return err
	}
	if err := use(c); err != nil {
		return err
	}
	return c.Close(ctx)
}

// awaitTidy gives the cluster a limited time to repair, trim and release.
func (t *trial) awaitTidy(ctx context.Context, limit time.Duration) error {
	t.note("waiting for the cluster to be tidy")
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := Await(ctx, func(ctx context.Context) error {
		err := t.Tidy(ctx)
		if err != nil {
			_ = wire.Sleep(ctx, time.Second) // A check costs more than the wait.
		}
		return err
	}); err != nil {
		return fmt.Errorf("not tidy after %v: %w", limit, err)
	}
	return t.compareReplicas(context.WithoutCancel(ctx))
}

func (t *trial) compareReplicas(ctx context.Context) error {
	t.count("comparisons of all replicas", 1)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return t.ReplicasAgree(ctx)
}
