package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These test reads through proxies. See journal/hot-data.md.

const hotStores = 30

var hotCluster = Options{Shards: 1, Stores: hotStores, Clients: credential.Holder{Role: credential.Render}}

// hotJob is some assets, and the nodes that read them all.
type hotJob struct {
	t       *testing.T
	assets  [][]byte
	readers []*client.Client
}

func newHotJob(ctx context.Context, t *testing.T, c *Cluster, readers, assets, size int) *hotJob {
	j, artist := &hotJob{t: t}, c.Connect("artist").FS()
	for i := range assets {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data)
		if err := artist.WriteFile(ctx, fmt.Sprint(i), data); err != nil {
			t.Fatal(err)
		}
		j.assets = append(j.assets, data)
	}
	for i := range readers {
		j.readers = append(j.readers, c.Connect(fmt.Sprint("render", i)))
	}
	return j
}

// run starts a node every millisecond, which is too slow to crowd a shard.
func (j *hotJob) run(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, reader := range j.readers {
		tasks.Go(func() {
			for i, want := range j.assets {
				got, err := reader.FS().ReadFile(ctx, fmt.Sprint(i))
				if err != nil || !bytes.Equal(got, want) {
					j.t.Errorf("asset %d came as %d bytes, or as others than were written: %v", i, len(got), err)
					return
				}
			}
		})
		time.Sleep(time.Millisecond)
	}
	tasks.Wait()
}

// readsServed returns how many reads each store has answered with data, the busiest last.
func readsServed(ctx context.Context, c *Cluster, must func(error)) (reads []uint64) {
	for _, store := range c.Stores {
		status, err := wire.StoreStatus.Call(ctx, c.Router.Node, store.Name+":7200", &pb.Empty{})
		must(err)
		reads = append(reads, status.Reads+status.ProxyReads)
	}
	slices.Sort(reads)
	return reads
}

// isProxyRead reports whether a call is a client's read through its proxy, and returns the request.
func isProxyRead(call simnet.Call) (*pb.ReadRequest, bool) {
	request := &pb.ReadRequest{}
	ok := call.Request.Method == wire.Read.ID && proto.Unmarshal(call.Request.Message, request) == nil
	return request, ok && request.Route == pb.ReadRequest_PROXY
}

func TestHotDataIsServedByAllStores(t *testing.T) {
	const readers = 300
	for name, shape := range map[string]struct{ assets, size int }{"textures": {30, 4 << 10}, "one asset": {1, realm.ObjectSize / 4}} {
		t.Run(name, func(t *testing.T) {
			directed(t, hotCluster, func(ctx context.Context, c *Cluster, must func(error)) {
				newHotJob(ctx, t, c, readers, shape.assets, shape.size).run(ctx)
				reads := readsServed(ctx, c, must)
				t.Log("reads by store:", reads)
				// The assets are in one group, so without proxies each member would serve a third.
				if third := uint64(readers * shape.assets / 3); slices.Max(reads) > third*2/3 {
					t.Errorf("the busiest store served %d reads, and a third of all is %d", slices.Max(reads), third)
				}
				must(Await(ctx, c.Tidy)) // No proxy has put a copy on its disk.
			})
		})
	}
}

func TestDataThatFewReadTakesNoProxy(t *testing.T) {
	directed(t, hotCluster, func(ctx context.Context, c *Cluster, must func(error)) {
		job := newHotJob(ctx, t, c, 10, 5, realm.ObjectSize)
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if _, ok := isProxyRead(call); ok {
				t.Errorf("%s read through %s", call.From, call.To)
			}
			return simnet.Fate{}
		})
		job.run(ctx)
	})
}

func TestReadsOutlastEveryFailureOfAProxy(t *testing.T) {
	for name, decide := range map[string]func(simnet.Call) simnet.Fate{
		"silent": func(call simnet.Call) simnet.Fate {
			_, ok := isProxyRead(call)
			return simnet.Fate{DropRequest: ok}
		},
		"cut off from the group": func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Read.ID && strings.HasPrefix(call.From, "store")}
		},
		"says that it lacks the version": func(call simnet.Call) (fate simnet.Fate) {
			if request, ok := isProxyRead(call); ok {
				request.Route = pb.ReadRequest_DIRECT
				fate.Message, _ = proto.Marshal(request)
			}
			return fate
		},
	} {
		t.Run(name, func(t *testing.T) {
			directed(t, hotCluster, func(ctx context.Context, c *Cluster, _ func(error)) {
				job := newHotJob(ctx, t, c, 80, 20, 4<<10)
				var struck atomic.Bool
				c.Net.SetHook(func(call simnet.Call) simnet.Fate {
					fate := decide(call)
					struck.CompareAndSwap(false, fate.DropRequest || fate.Message != nil)
					return fate
				})
				soon, cancel := context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
				job.run(soon)
				if !struck.Load() {
					t.Error("no call met the fault")
				}
			})
		})
	}
}

func TestAProxyAsksForAPermitEvenIfItHasTheCopy(t *testing.T) {
	directed(t, hotCluster, func(ctx context.Context, c *Cluster, _ func(error)) {
		job := newHotJob(ctx, t, c, 80, 2, 4<<10)
		var mu sync.Mutex
		seen := map[string]*pb.ReadRequest{}
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			mu.Lock()
			defer mu.Unlock()
			if request, ok := isProxyRead(call); ok {
				seen[call.Address] = request
			}
			return simnet.Fate{}
		})
		job.run(ctx)
		c.Net.SetHook(nil)
		if len(seen) == 0 {
			t.Fatal("nobody read through a proxy")
		}
		c.Net.SetHolder("thief", credential.Holder{Role: credential.Render, Name: "thief", Serial: 7})
		thief := wire.NewNode(c.Net.Node("thief"))
		if _, err := wire.Discover(ctx, thief, Names(c.Metas)); err != nil {
			t.Fatal(err)
		}
		for _, proxy := range slices.Sorted(maps.Keys(seen)) {
			_, data, err := wire.Read.CallBulk(ctx, thief, proxy, seen[proxy], nil)
			if !errors.Is(err, syscall.EACCES) {
				t.Errorf("with another's permit, %s gave %d bytes and %v", proxy, len(data), err)
			}
		}
	})
}

func TestAProxyKeepsACopyThatCameAfterItsReaderGaveUp(t *testing.T) {
	directed(t, hotCluster, func(ctx context.Context, c *Cluster, _ func(error)) {
		const slowness = 700 * time.Millisecond // More than a client gives its proxy.
		job := newHotJob(ctx, t, c, 200, 1, realm.ObjectSize/4)
		var mu sync.Mutex
		fetchers := map[string]bool{}
		c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Read.ID && strings.HasPrefix(call.From, "store") {
				mu.Lock()
				defer mu.Unlock()
				held := make(chan struct{})
				time.AfterFunc(slowness, func() { close(held) })
				fetchers[call.From], fate.HoldRequest = true, held
			}
			return fate
		})
		fetchersFor := func(readers []*client.Client) map[string]bool {
			(&hotJob{t, job.assets, readers}).run(ctx)
			time.Sleep(2 * slowness)
			mu.Lock()
			defer mu.Unlock()
			defer clear(fetchers)
			return maps.Clone(fetchers)
		}
		first, second := fetchersFor(job.readers[:100]), fetchersFor(job.readers[100:])
		if len(first) == 0 {
			t.Fatal("nobody read through a proxy")
		}
		for store := range second {
			if first[store] {
				t.Errorf("%s fetched the asset again", store)
			}
		}
	})
}

// Among so many readers, some have a proxy that is also their first choice in the group.
func TestASilentProxyIsWaitedForOnce(t *testing.T) {
	directed(t, hotCluster, func(ctx context.Context, c *Cluster, _ func(error)) {
		job := newHotJob(ctx, t, c, 300, 1, realm.ObjectSize/4)
		var silent sync.Map // By reader and store.
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			_, proxied := isProxyRead(call)
			_, known := silent.Load([2]string{call.From, call.To})
			if proxied {
				silent.Store([2]string{call.From, call.To}, true)
			} else if known && call.Request.Method == wire.Read.ID {
				t.Errorf("%s has given up on %s, and asks it again", call.From, call.To)
			}
			return simnet.Fate{DropRequest: proxied}
		})
		job.run(ctx)
	})
}
