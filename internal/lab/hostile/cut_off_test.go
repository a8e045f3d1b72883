package hostile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/client/sitecache"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const kept, uncut = "notes", "notes, and the ending"

func (s *studio) cutAndMoveIn() {
	s.ok(s.fs.WriteFile(s.ctx, secret, []byte(uncut)))
	file, err := s.fs.Open(s.ctx, secret, os.O_WRONLY, 0)
	s.ok(err)
	s.ok(file.Truncate(s.ctx, uint64(len(kept))), file.Close(s.ctx), s.fs.Rename(s.ctx, secret, frame, 0))
}

func (s *studio) startCache() *sitecache.Cache {
	s.Net.SetHolder("cache", s.holder(credential.Cache))
	cache, err := sitecache.Start(s.ctx, sitecache.Config{
		Network: s.Net.Node("cache"), Listen: "cache", Metas: sim.Names(s.Metas), Dir: s.t.TempDir(), Bytes: 16 << 20, Log: slog.New(slog.DiscardHandler),
	})
	s.ok(err)
	return cache
}

func TestWhatWasCutOffBeforeAFileWasMovedInCannotBeRead(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.cutAndMoveIn()
		reader := s.render()
		version := reader.permitted()
		for store := uint32(1); store <= 3; store++ {
			if text, err := reader.read(store, version); text != kept {
				t.Errorf("store %d gives %q (%v)", store, text, err)
			}
		}
		read := func(a *attacker, request *pb.ReadRequest) (string, error) {
			request.Length = realm.ObjectSize
			_, data, err := wire.Read.CallBulk(s.ctx, a.router.Node, a.cluster.Store(1).Address, request, nil)
			return string(data), err
		}
		for _, route := range []pb.ReadRequest_Route{pb.ReadRequest_DIRECT, pb.ReadRequest_PROXY} {
			for offset, want := range map[uint32]string{0: kept, 2: kept[2:], 8: ""} {
				if text, err := read(reader, &pb.ReadRequest{Version: version, Offset: offset, Route: route}); text != want || err != nil {
					t.Errorf("%v from %d gives %q (%v)", route, offset, text, err)
				}
			}
		}
		anywhere := s.attacker("anywhere", s.holder(credential.Render))
		if text, err := read(anywhere, &pb.ReadRequest{Version: anywhere.permitted(), Route: pb.ReadRequest_PROXY}); text != uncut {
			t.Errorf("the proxy has kept %q for the next reader (%v)", text, err)
		}
		s.refused("its hashes", second(read(reader, &pb.ReadRequest{Version: version, Attest: true})), syscall.ERANGE)

		unlimited := slices.Clip(version.Permit[:len(version.Permit)-4])
		for _, permit := range [][]byte{unlimited, binary.BigEndian.AppendUint32(unlimited, 100)} {
			s.refused("another length", second(reader.read(1, withPermit(version, permit))), syscall.EACCES)
		}
		copied := &pb.WriteRequest{Version: reader.newVersion(), Base: version, Keep: uint32(len(uncut)), Length: uint32(len(uncut))}
		copied.Version.Group = version.Group
		s.refused("building on it", second(reader.send(copied, "", 1)), syscall.ERANGE)
	})
}

func TestACacheNeitherGetsNorGivesWhatWasCutOff(t *testing.T) {
	inStudio(t, func(s *studio) {
		defer s.startCache().Close()
		s.cutAndMoveIn()
		reader, anywhere := s.render(), s.attacker("anywhere", s.holder(credential.Render))
		read := func(a *attacker, length uint32, attested bool) ([]byte, error) {
			request := &pb.ReadCachedRequest{Version: a.permitted(), Length: length, Attested: attested}
			_, data, err := wire.ReadCached.CallBulk(s.ctx, a.router.Node, "cache", request, nil)
			return data, err
		}
		s.refused("before the cache has it", second(read(reader, 1, false)), syscall.ERANGE)
		if data, err := read(anywhere, 100, true); string(data) != uncut {
			t.Fatalf("a reader without limits got %q (%v)", data, err)
		}
		s.refused("once the cache has it", second(read(reader, 100, false)), syscall.ERANGE)
		s.refused("its hashes", second(read(reader, 1, true)), syscall.ERANGE)
	})
}

// The two are one version, so a cache that keeps the shorter must not give it for the longer.
func TestALimitedClientReadsAShortenedFileAndThenItsSnapshot(t *testing.T) {
	for name, configure := range map[string]func(*studio, *client.Config){
		"memory":     func(*studio, *client.Config) {},
		"disk":       func(s *studio, config *client.Config) { config.CacheDir = s.t.TempDir() },
		"site cache": func(_ *studio, config *client.Config) { config.SiteCaches = []string{"cache"} },
	} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				defer s.startCache().Close()
				all, length := []byte(strings.Repeat(uncut, 20_000)), 100_000
				s.ok(s.fs.WriteFile(s.ctx, frame, all))
				s.snapshot(shot, "long")
				s.ok(s.fs.Truncate(s.ctx, frame, uint64(length)))
				s.Net.SetHolder("limited", s.holder(credential.Render, shot))
				config := client.Config{Network: s.Net.Node("limited"), Metas: sim.Names(s.Metas), Log: slog.New(slog.DiscardHandler)}
				configure(s, &config)
				c, err := client.Connect(s.ctx, config)
				s.ok(err)
				defer func() { s.ok(c.Close(s.ctx)) }()
				holds := func(path string, want []byte) {
					if got, err := c.FS().ReadFile(s.ctx, path); !bytes.Equal(got, want) {
						t.Errorf("%s has %d bytes, not the %d that it should (%v)", path, len(got), len(want), err)
					}
				}
				holds(frame, all[:length])
				if len(config.SiteCaches) > 0 {
					shortened, err := c.OpenNode(s.ctx, s.ref(frame), client.OpenOptions{})
					s.ok(err)
					if _, err := shortened.Warm(s.ctx, 0); !errors.Is(err, client.ErrSiteCache) {
						t.Errorf("warming what no cache can serve gave %v", err)
					}
					s.ok(shortened.Close(s.ctx))
				}
				holds(shot+"/.snap/long/frame", all)

				file, err := c.FS().Open(s.ctx, frame, os.O_WRONLY, 0)
				s.ok(err)
				s.ok(second(file.WriteAt(s.ctx, []byte("!"), int64(length+10))), file.Close(s.ctx))
				holds(frame, slices.Concat(all[:length], make([]byte, 10), []byte("!")))
			})
		})
	}
}
