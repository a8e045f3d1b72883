package sitecache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	cacheNames = []string{"cache0", "cache1", "cache2"}
	// sceneSizes has so many objects that every cache gets some.
	sceneSizes = append(slices.Repeat([]int{3000}, 60), 200_000, realm.ObjectSize, 2*realm.ObjectSize+1)
)

const sceneObjects = 65

// site is a simulated cluster with a scene, and three caches on real disks.
type site struct {
	*sim.Cluster
	t       *testing.T
	ctx     context.Context
	dir     string
	caches  map[string]*Cache
	artist  *client.Client
	scene   [][]byte
	nodes   int
	fetches atomic.Int64 // Reads that caches and render nodes have sent to stores.
	// attestations counts those that ask for no bytes. There must be one for each version that is fetched.
	attestations atomic.Int64
}

func atSite(t *testing.T, test func(*site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		s := &site{t: t, ctx: ctx, dir: t.TempDir(), caches: map[string]*Cache{}}
		s.Cluster = sim.Start(t, sim.Options{Shards: 1, Stores: 6, Clients: credential.Holder{Role: credential.Render}, Configure: func(c *client.Config) {
			c.SiteCaches = slices.Concat(cacheNames[s.nodes%3:], cacheNames[:s.nodes%3]) // The order must not matter.
		}})
		for _, name := range cacheNames {
			s.start(name)
			defer s.stop(name)
		}
		s.artist = s.Connect("artist")
		for i, size := range sceneSizes {
			s.scene = append(s.scene, make([]byte, size))
			s.rewrite(i)
		}
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			read := &pb.ReadRequest{}
			if call.Request.Method != wire.Read.ID || strings.HasPrefix(call.From, "store") || proto.Unmarshal(call.Request.Message, read) != nil {
				return simnet.Fate{}
			}
			if read.Attest {
				s.attestations.Add(1)
			} else {
				s.fetches.Add(1)
			}
			return simnet.Fate{}
		})
		test(s)
	})
}

func (s *site) ok(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) start(name string) {
	s.Net.SetHolder(name, credential.Holder{Role: credential.Cache, Name: name, Serial: 9})
	cache, err := Start(s.ctx, Config{
		Network: s.Net.Node(name), Listen: name, Metas: sim.Names(s.Metas),
		Dir: filepath.Join(s.dir, name), Bytes: 64 << 20, Log: slog.New(slog.DiscardHandler),
	})
	s.ok(err)
	s.caches[name] = cache
}

func (s *site) stop(name string) {
	if cache := s.caches[name]; cache != nil {
		s.Net.Kill(name, simnet.Refusing)
		cache.Close()
		delete(s.caches, name)
	}
}

func (s *site) restartAll() {
	for _, name := range cacheNames {
		s.stop(name)
		s.start(name)
	}
}

func (s *site) rewrite(file int) {
	_, _ = rand.NewChaCha8([32]byte{byte(file), s.scene[file][0], s.scene[file][1]}).Read(s.scene[file])
	s.ok(s.artist.FS().WriteFile(s.ctx, fmt.Sprint(file), s.scene[file]))
}

// node connects a render node with a credential of its own.
func (s *site) node() *client.Client {
	s.nodes++
	return s.Connect(fmt.Sprint("render", s.nodes))
}

// render has some nodes read the scene at once, and returns how many reads reached the stores.
func (s *site) render(nodes ...*client.Client) (fetches int64) {
	s.fetches.Store(0)
	s.attestations.Store(0)
	var tasks sync.WaitGroup
	for _, node := range nodes {
		tasks.Go(func() {
			for i, want := range s.scene {
				if got, err := node.FS().ReadFile(s.ctx, fmt.Sprint(i)); err != nil || !bytes.Equal(got, want) {
					s.t.Errorf("file %d came as %d bytes, or as others than were written: %v", i, len(got), err)
				}
			}
		})
	}
	tasks.Wait()
	synctest.Wait()
	return s.fetches.Load()
}

func (s *site) expect(what string, got, want int64) {
	if s.t.Helper(); got != want {
		s.t.Errorf("%s: %d reads reached the stores, not %d", what, got, want)
	}
	if attested := s.attestations.Swap(0); attested != want {
		s.t.Errorf("%s: the stores attested to %d versions, not %d", what, attested, want)
	}
}

func (s *site) open(node *client.Client, file int) *client.File {
	f, err := node.Open(s.ctx, client.Place{Dir: client.Root, Name: fmt.Sprint(file)}, client.OpenOptions{})
	s.ok(err)
	return f
}

func (s *site) warm(node *client.Client) (err error) {
	for i, data := range s.scene {
		f := s.open(node, i)
		warmed, failure := f.Warm(s.ctx, 0)
		if failure == nil && warmed != uint64(len(data)) {
			s.t.Errorf("%d of file %d's %d bytes were warmed", warmed, i, len(data))
		}
		err = errors.Join(err, failure, f.Close(s.ctx))
	}
	return err
}

// spoilDisks flips the last byte of every cached version, or cuts it off.
func (s *site) spoilDisks() {
	files, err := filepath.Glob(s.dir + "/*/*/??/*")
	s.ok(err)
	for i, file := range files {
		data, err := os.ReadFile(file)
		s.ok(err)
		data[len(data)-1]++
		s.ok(os.WriteFile(file, data[:len(data)-i%2], 0o600))
	}
}

func TestTheLinkCarriesASceneOnce(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Microsecond, 35 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			atSite(t, func(s *site) {
				s.Net.SetConditions(simnet.Conditions{Delay: delay})
				s.restartAll()
				s.expect("five nodes", s.render(s.node(), s.node(), s.node(), s.node(), s.node()), sceneObjects)
				s.restartAll()
				s.expect("after a restart of the caches", s.render(s.node()), 0)
				s.rewrite(0)
				s.expect("after a file has changed", s.render(s.node(), s.node()), 1)
			})
		})
	}
}

func TestScatteredReadsFetchEachVersionOnce(t *testing.T) {
	atSite(t, func(s *site) {
		last := len(s.scene) - 1
		for _, want := range []int64{3, 0} {
			s.fetches.Store(0)
			for offset := len(s.scene[last]) - 1; offset > 0; offset -= 300_001 {
				got := make([]byte, 5000)
				n, err := s.open(s.node(), last).ReadAt(s.ctx, got, int64(offset))
				if err != nil || n == 0 || !bytes.HasPrefix(s.scene[last][offset:], got[:n]) {
					t.Errorf("%d wrong bytes at %d: %v", n, offset, err)
				}
			}
			s.expect("blocks", s.fetches.Load(), want)
			s.restartAll()
		}
	})
}

func TestWarmingServesOtherCredentialsWithoutTheStores(t *testing.T) {
	atSite(t, func(s *site) {
		s.ok(s.warm(s.artist)) // It has no permits yet for what it has written.
		if files, _ := filepath.Glob(s.dir + "/*/*/??/*"); len(files) != 2*sceneObjects {
			t.Errorf("the disks have %d versions and attestations", len(files))
		}
		s.spoilDisks()
		s.ok(s.warm(s.node())) // It must look at the disks, although the versions are in memory too.
		s.restartAll()
		for _, store := range s.Stores {
			store.Kill()
		}
		s.expect("a warm site", s.render(s.node(), s.node()), 0)
	})
}

func TestWarmingTellsOfACacheThatKeepsNothing(t *testing.T) {
	atSite(t, func(s *site) {
		s.stop("cache1")
		synctest.Wait()
		s.ok(errors.Join(os.RemoveAll(s.dir+"/cache2"), os.WriteFile(s.dir+"/cache2", nil, 0o600)))
		err := s.warm(s.node())
		if !errors.Is(err, client.ErrSiteCache) || strings.Contains(err.Error(), "cache0") ||
			!strings.Contains(err.Error(), "cache1: no answer") || !strings.Contains(err.Error(), "cache2: its disk keeps nothing") {
			t.Errorf("warming gave %v", err)
		}
	})
}

func TestACacheThatFailsCostsOnlyTime(t *testing.T) {
	for name, fault := range map[string]func(s *site, cache string){
		"dead":                (*site).stop,
		"hung":                func(s *site, cache string) { s.Net.Pause(cache) },
		"cut from the stores": func(s *site, cache string) { s.Net.Partition([]string{cache}, sim.Names(s.Stores)) },
		"cut from the metas":  func(s *site, cache string) { s.Net.Partition([]string{cache}, sim.Names(s.Metas)) },
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				fault(s, "cache0")
				first := s.node()
				if s.render(first); first.Counters().FetchedBytes != 0 {
					t.Error("a node went past the caches that work")
				}
				fault(s, "cache1")
				fault(s, "cache2")
				s.rewrite(0)
				second := s.node()
				if s.render(second); second.Counters().SiteBypassed == 0 {
					t.Error("no read met the faults")
				}

				s.Net.Heal()
				s.restartAll()
				s.rewrite(0)
				time.Sleep(wire.FenceAfter + 5*time.Second)
				before := second.Counters().FetchedBytes
				if s.render(second); second.Counters().FetchedBytes != before {
					t.Error("the node has not gone back to the caches")
				}
			})
		})
	}
}

func TestRottenVersionsAreFetchedAgain(t *testing.T) {
	atSite(t, func(s *site) {
		s.render(s.node())
		s.restartAll()
		s.spoilDisks()
		s.expect("rotten disks", s.render(s.node(), s.node()), sceneObjects)
	})
}

func TestNodesWaitForACacheOnAFullLink(t *testing.T) {
	atSite(t, func(s *site) {
		var links []func() int
		for _, name := range cacheNames {
			links = append(links, s.Net.Throttle(name, 100<<10)) // An object takes 10 s.
		}
		nodes := []*client.Client{s.node(), s.node(), s.node()}
		s.render(nodes...)
		var misses uint64
		for i, name := range cacheNames {
			if misses += s.caches[name].Counters().Misses; links[i]() == 0 || nodes[i].Counters().FetchedBytes != 0 {
				t.Error("a node went past the caches")
			}
		}
		if misses != sceneObjects {
			t.Errorf("the caches fetched %d versions", misses)
		}
	})
}

func TestACacheThatCannotHearOfRevocationsStopsServing(t *testing.T) {
	atSite(t, func(s *site) {
		s.render(s.node())
		node := s.node()
		time.Sleep(time.Second) // The caches get the key for its permits.
		s.Net.Partition(cacheNames, sim.Names(s.Metas))
		time.Sleep(wire.FenceAfter + time.Second)
		if s.render(node); node.Counters().SiteBytes != 0 {
			t.Error("the caches still serve")
		}
	})
}

// A link of 10 MB/s holds 0.7 MB, and one of 1 GB/s holds 70 MB.
func TestTheWindowFillsTheLinkAndNotItsQueue(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	for _, rate := range []float64{10e6, 100e6, 1e9} {
		window := firstWindow
		for step := range 100 {
			took := max(roundTrip, time.Duration(float64(window)/rate*float64(time.Second)))
			if step > 20 && (float64(window) < rate*roundTrip.Seconds() || window > minWindow && took > 2*roundTrip) {
				t.Fatalf("at %g bytes a second, the window is %d bytes, and a small call takes %v", rate, window, took)
			}
			window = nextWindow(window, 2*maxWindow, roundTrip, took)
		}
	}
}

func TestADistantSaveSendsItsBytesOnce(t *testing.T) {
	atSite(t, func(s *site) {
		s.Net.SetConditions(simnet.Conditions{Delay: 6 * time.Millisecond})
		node := s.node()
		carried := s.Net.Throttle("render1", 1<<30)
		for _, size := range []int{128 << 10, 3 << 20} {
			before := carried()
			s.ok(node.FS().WriteFile(s.ctx, fmt.Sprint("frame", size), make([]byte, size)))
			time.Sleep(time.Second)
			if sent := carried() - before; sent < size || sent > size*11/10 || node.Counters().Calls["ping"] > uint64(len(s.Stores)) {
				t.Errorf("a save of %d bytes sent %d, with the calls %v", size, sent, node.Counters().Calls)
			}
		}
	})
}

func TestCachesFetchCodedVersions(t *testing.T) {
	atSite(t, func(s *site) {
		s.ok(s.EnableCoding(s.ctx, time.Second))
		time.Sleep(time.Second)
		s.ok(sim.Await(s.ctx, func(ctx context.Context) error {
			report, err := admin.Status(ctx, s.Net.Node("operator"), admin.Target{Metas: sim.Names(s.Metas)})
			if err == nil && (report.Erasure.Stripes == 0 || report.CodingBacklog+report.TrimBacklog > 0) {
				err = errors.New("the scene is not coded yet")
			}
			return err
		}))
		s.Stores[0].Kill()
		s.Stores[1].Kill()
		node := s.node()
		if s.render(node); node.Counters().FetchedBytes != 0 {
			t.Error("the node went past the caches")
		}
	})
}
