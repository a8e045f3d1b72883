package sitecache

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const assetDirs, assetsEach = 4, 300

func assetName(dir, file int) string { return fmt.Sprintf("dir%d/unreleased-hero-%d", dir, file) }

func (s *site) publishAssets() {
	for d := range assetDirs {
		s.ok(s.artist.FS().MkdirAll(s.ctx, fmt.Sprint("assets/dir", d), 0o755))
		var saves errgroup.Group
		for f := range assetsEach {
			saves.Go(func() error { return s.artist.FS().WriteFile(s.ctx, "assets/"+assetName(d, f), nil) })
		}
		s.ok(saves.Wait())
		s.ok(s.artist.FS().WriteFile(s.ctx, "assets/"+assetName(d, d), []byte(assetName(d, d))))
	}
}

func (s *site) task(node *client.Client) error {
	assets, err := node.FS().Stat(s.ctx, "assets")
	if err != nil {
		return err
	}
	pinned, release, err := node.Pin(s.ctx, assets.Node)
	if err != nil {
		return err
	}
	defer release()
	for d := range assetDirs {
		if entries, err := node.FSAt(pinned).ReadDir(s.ctx, fmt.Sprint("dir", d)); len(entries) < assetsEach {
			return fmt.Errorf("a directory has %d entries: %w", len(entries), err)
		}
		if data, err := node.FSAt(pinned).ReadFile(s.ctx, assetName(d, d)); err != nil || string(data) != assetName(d, d) {
			return fmt.Errorf("%s holds %q: %w", assetName(d, d), data, err)
		}
	}
	return nil
}

// launch runs a task on some new nodes at once, and returns the bytes that have come to the site.
func (s *site) launch(count int, alsoSee func(simnet.Call, *wire.Reply)) (overLink int64) {
	var nodes []*client.Client
	for range count {
		nodes = append(nodes, s.node())
	}
	var carried atomic.Int64
	isAtSite := func(node string) bool { return strings.HasPrefix(node, "render") || strings.HasPrefix(node, "cache") }
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{Replied: func(reply *wire.Reply) {
			if isAtSite(call.From) && !isAtSite(call.To) {
				carried.Add(int64(len(reply.Message) + len(reply.Bulk)))
			} else if alsoSee != nil {
				alsoSee(call, reply)
			}
		}}
	})
	var tasks sync.WaitGroup
	for _, node := range nodes {
		tasks.Go(func() {
			if err := s.task(node); err != nil {
				s.t.Error(err)
			} else if calls := node.Counters().Calls; calls["subtree"]+calls["list"] > 0 {
				s.t.Errorf("a node has asked the shards: %v", calls)
			}
		})
	}
	tasks.Wait()
	synctest.Wait()
	return carried.Load()
}

func TestTheLinkCarriesAPinnedTreesListingsOnce(t *testing.T) {
	atSite(t, func(s *site) {
		s.publishAssets()
		one := s.launch(1, nil)
		if further := s.launch(5, nil); one < 10*assetDirs*assetsEach || further > 5*2000 {
			t.Errorf("the link has carried %d bytes for the first node, and %d for five more", one, further)
		}
		s.ok(s.artist.FS().WriteFile(s.ctx, "assets/dir1/new", nil))
		s.restartAll()
		if next := s.launch(5, nil); next > one/assetDirs+5*2000 {
			t.Errorf("after a publish and a restart of the caches it has carried %d bytes, of a tree of %d", next, one)
		}
		files, err := filepath.Glob(s.dir + "/*/*/??/*")
		if s.ok(err); len(files) < assetDirs {
			t.Fatalf("the caches have %d files", len(files))
		}
		for _, file := range files {
			if data, _ := os.ReadFile(file); bytes.Contains(data, []byte("unreleased-hero-99")) {
				t.Errorf("a cache's disk has the names of files, in %s", file)
			}
		}
	})
}

func TestAMountTakesNoFalseMetadataFromACache(t *testing.T) {
	for name, c := range map[string]struct {
		ofBlobs bool // Or else of pointers.
		falsify func(right, earlier []byte) []byte
	}{
		"a changed pointer": {false, func(right, _ []byte) []byte { right[20]++; return right }},
		"another pointer":   {false, func(_, earlier []byte) []byte { return earlier }},
		"a changed blob":    {true, func(right, _ []byte) []byte { right[len(right)-1]++; return right }},
		"a part of a blob":  {true, func(right, _ []byte) []byte { return right[:0] }},
		"another blob":      {true, func(_, earlier []byte) []byte { return earlier }},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				s.publishAssets()
				var first atomic.Pointer[[]byte]
				var lies atomic.Int64
				s.launch(1, func(call simnet.Call, reply *wire.Reply) {
					request := &pb.ReadCachedRequest{}
					if call.Request.Method != wire.ReadCached.ID || proto.Unmarshal(call.Request.Message, request) != nil {
						return
					}
					if request.Blob != nil && len(request.Blob.Name) > 0 == c.ofBlobs && len(reply.Bulk) > 0 && !first.CompareAndSwap(nil, new(bytes.Clone(reply.Bulk))) {
						lies.Add(1)
						reply.Bulk = c.falsify(reply.Bulk, bytes.Clone(*first.Load()))
					}
				})
				if lies.Load() == 0 {
					t.Error("no cache has lied")
				}
			})
		})
	}
}

func TestWhatTheCachesHaveOfADeletedSnapshotGoesStale(t *testing.T) {
	atSite(t, func(s *site) {
		s.publishAssets()
		s.ok(s.artist.FS().Mkdir(s.ctx, "assets/.snap/v1", 0o755))
		top, err := s.artist.FS().Resolve(s.ctx, "assets/.snap/v1")
		s.ok(err)
		first, second, supervisor := s.node(), s.node(), s.Connect("supervisor")
		s.Net.SetHolder("supervisor", credential.Anyone())
		stat := func(node *client.Client, file int) error {
			node.ExpectTasks(top)
			_, err := node.FSAt(top).Stat(s.ctx, assetName(0, file))
			return err
		}
		s.ok(errors.Join(stat(first, 0), stat(first, 1), stat(second, 0)))
		if reads := second.Counters().MetaReads; reads > 0 {
			s.t.Fatalf("a node has made %d reads at the shard", reads)
		}
		s.ok(supervisor.FS().Rmdir(s.ctx, "assets/.snap/v1"))
		if err := stat(second, 1); !errors.Is(err, syscall.ESTALE) {
			s.t.Errorf("after the deletion, a stat gives %v", err)
		}
	})
}
