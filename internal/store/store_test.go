package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAcknowledgedWritesSurviveAPowerCutOfAllStores(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(3, 1)
		versions = append(versions, r.write(r.prepare(versions[0], 5), 1))
		r.restartOn(1, r.copyDisk(1))
		r.wantHeld(1, true, versions...)
	})
}

func TestMissingThirdCopyIsRepaired(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(3, 1, 2)
		r.notify(&pb.Notices{Keep: versions}, 3)
		time.Sleep(2 * minReportGap)
		r.wantCaughtUp(3, false)
		time.Sleep(fetchAfter)
		r.wantCaughtUp(3, true)
		r.wantHeld(3, true, versions...)
	})
}

func TestRepairedClonesShareTheirBytes(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := []*pb.Version{r.write(r.prepare(nil, realm.ObjectSize), 1, 2)}
		for i := range 40 {
			versions = append(versions, r.write(r.prepare(versions[i], 100), 1, 2))
		}
		r.release(versions[:1], 1, 2)
		r.rule(pb.JudgeReply_NAMED, versions[1:]...)
		r.notify(&pb.Notices{Keep: versions[1:]}, 3)
		time.Sleep(time.Second)
		r.wantHeld(3, true, versions[1:]...)
		if status := r.status(3); status.StoredBytes > realm.ObjectSize+40*diffUnit || status.Clones != 0 {
			r.t.Fatal(status)
		}
	})
}

func TestWriteInFlightIsWaitedForAndNotFetched(t *testing.T) {
	inRig(t, func(r *rig) {
		third, base := r.prepare(nil, 10), r.prepare(nil, 10)
		r.write(third, 1, 2)
		var late sync.WaitGroup
		late.Go(func() {
			for _, w := range []staging{third, base} {
				time.Sleep(30 * time.Millisecond)
				r.send(w, 3)
			}
		})
		r.notify(&pb.Notices{Keep: []*pb.Version{third.Version}}, 3)
		r.wantCaughtUp(3, true)
		r.wantHeld(3, true, r.write(r.prepare(base.Version, 5), 3))
		if late.Wait(); r.status(3).Repaired != 0 {
			r.t.Fatal(r.status(3))
		}
		if _, err := r.send(r.prepare(r.prepare(nil, 10).Version, 5), 3); !wire.Is(err, pb.Failure_LACKS) {
			r.t.Fatalf("a write on a base that nobody has gave %v", err)
		}
	})
}

func TestWantedVersionThatWasReleasedIsForgotten(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1)
		r.notify(&pb.Notices{Keep: versions}, 3)
		time.Sleep(10 * time.Second)
		r.wantCaughtUp(3, false)
		r.rule(pb.JudgeReply_RELEASED, versions...)
		time.Sleep(3 * time.Second)
		r.wantCaughtUp(3, true)
	})
}

func TestOldDiskCatchesUpBeforeItSaysSo(t *testing.T) {
	inRig(t, func(r *rig) {
		released, kept := r.commit(3, 1, 2, 3), r.commit(3, 1, 2, 3)
		old := r.copyDisk(1)
		newer := r.commit(7, 1, 2, 3)
		r.release(released, 1, 2, 3)
		for _, method := range []uint16{wire.Named.ID, wire.Read.ID} {
			letGo := r.hold(1, method)
			r.restartOn(1, old.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
			time.Sleep(2 * time.Second)
			r.wantCaughtUp(1, false)
			letGo()
			time.Sleep(2 * minReportGap)
			r.wantCaughtUp(1, true)
			r.wantHeld(1, true, slices.Concat(kept, newer)...)
			r.wantHeld(1, false, released...)
			if status := r.status(1); status.Repaired != 7 {
				r.t.Fatal(status)
			}
		}
	})
}

func TestNewcomerCopiesFromFormerMembersWhichThenLetGo(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(5, 1)
		r.setGroup(1, []uint32{2, 3, 4}, 1)
		time.Sleep(2 * minReconcileRest)
		for store := uint32(1); store <= 4; store++ {
			r.wantHeld(store, true, versions...)
			r.wantCaughtUp(store, true)
		}
		r.setGroup(1, []uint32{2, 3, 4})
		time.Sleep(2 * time.Second)
		r.wantHeld(1, false, versions...)

		// A client with an old map still writes to it.
		late := r.write(r.prepare(nil, 10), 1, 2, 3)
		r.rule(pb.JudgeReply_NAMED, late)
		time.Sleep(15 * time.Second)
		if status := r.status(1); status.Versions != 0 || status.StoredBytes != 0 || status.DiskBytes > 100<<10 {
			r.t.Fatal(status)
		}
	})
}

func TestMapChangeElsewhereCostsNoListing(t *testing.T) {
	inRig(t, func(r *rig) {
		r.locked(func() { r.listings, r.reports = 0, 0 })
		r.changeStore(4, func(s *pb.Store) { s.Down = true })
		time.Sleep(wire.HeartbeatEvery + 2*minReportGap)
		r.wantCaughtUp(1, true)
		r.locked(func() {
			if r.listings != 0 || r.reports > 4*3 {
				r.t.Errorf("%d listings and %d reports", r.listings, r.reports)
			}
		})
	})
}

func TestNewerMapIsFetchedForANewGroup(t *testing.T) {
	inRig(t, func(r *rig) {
		r.setGroup(2, []uint32{2, 3, 4})
		w := r.prepare(nil, 10)
		w.Version.Group = 2
		r.write(w, 2)
		r.notify(&pb.Notices{Keep: []*pb.Version{w.Version}}, 4)
		time.Sleep(2 * fetchAfter)
		if status := r.status(4); status.Versions != 1 {
			r.t.Fatal(status)
		}
	})
}

func TestSupersededStoreJoinsAgain(t *testing.T) {
	inRig(t, func(r *rig) {
		r.changeStore(1, func(s *pb.Store) { s.Incarnation = s.Changed })
		superseded := r.position()
		time.Sleep(4 * time.Second)
		if status := r.status(1); status.Incarnation <= superseded {
			r.t.Fatal(status)
		}
		r.wantCaughtUp(1, true)
	})
}

func TestWritesWaitForTheJoinAndReadsDoNot(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1)
		defer r.hold(1, wire.Join.ID)()
		r.restartOn(1, r.disks[1])
		r.wantHeld(1, true, versions...)
		if _, err := r.send(r.prepare(nil, 10), 1); !wire.Is(err, pb.Failure_UNAVAILABLE) {
			r.t.Fatalf("got %v", err)
		}
	})
}

func TestRotIsFoundAndRepaired(t *testing.T) {
	finders := map[string]func(*rig, *pb.Version){
		"by a read":    func(r *rig, version *pb.Version) { r.wantHeld(1, false, version) },
		"by the scrub": func(*rig, *pb.Version) { time.Sleep(time.Minute) },
		"by an inventory": func(r *rig, version *pb.Version) {
			reply, err := wire.Inventory.Call(r.t.Context(), r.client, address(1), &pb.InventoryRequest{Group: 1, Verify: true})
			if err != nil || len(reply.Versions) != 2 || len(reply.Damaged) != 1 || !proto.Equal(reply.Damaged[0], version) {
				r.t.Fatal(reply, err)
			}
		},
	}
	for name, find := range finders {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				versions := r.commit(2, 1, 2, 3)
				r.rot(1, "segments", 1000, every)
				find(r, versions[0])
				time.Sleep(time.Second)
				if status := r.status(1); status.Damaged != 1 || status.Repaired != 1 || status.StoredBytes != 140<<10 {
					r.t.Fatal(status)
				}
				r.wantHeld(1, true, versions...)
				r.wantCaughtUp(1, true)
			})
		})
	}
}

func TestKnownDamageSurvivesARestart(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1)
		r.rot(1, "segments", 1000, every)
		r.wantHeld(1, false, versions...)
		r.restartOn(1, r.disks[1])
		time.Sleep(time.Second)
		r.wantCaughtUp(1, false)
	})
}

func TestDamagedFilesDoNotKeepAStoreDown(t *testing.T) {
	cases := map[string]struct {
		dir, prefix string
		refilled    uint64
	}{"index": {"index", "", 0}, "tables": {"index", "0", 0}, "one stamp": {"", stampCopy, 0}, "both stamps": {"", stampFile, 0}}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				versions := r.commit(3, 1, 2, 3)
				r.stop(1)
				r.rot(1, c.dir, 30, func(name string) bool { return strings.HasPrefix(name, c.prefix) })
				r.start(1)
				time.Sleep(5 * time.Second)
				r.wantCaughtUp(1, true)
				r.wantHeld(1, true, versions...)
				if status := r.status(1); status.Repaired != c.refilled {
					r.t.Fatal(status)
				}
			})
		})
	}
}

func TestFullIsReportedAtOnceAndEndsByItself(t *testing.T) {
	inRig(t, func(r *rig) {
		wantFull := func(full bool) {
			r.locked(func() {
				if r.reported[1].Full != full {
					r.t.Fatal(r.reported[1])
				}
			})
		}
		var versions []*pb.Version
		for !r.status(1).Full {
			versions = append(versions, r.write(r.prepare(nil, realm.ObjectSize), 1))
		}
		time.Sleep(2 * minReportGap)
		wantFull(true)
		underWay := r.prepare(nil, 1000)
		reply, err := r.send(underWay, 1)
		if err != nil || !reply.Full {
			r.t.Fatal(reply, err)
		}
		versions = append(versions, underWay.Version)
		// The margin is 4 MiB, of which the write that made the store full took a part.
		for i := range 5 {
			w := r.prepare(nil, realm.ObjectSize)
			if _, err = r.send(w, 1); i < 2 && err != nil {
				r.t.Fatalf("write %d into the margin: %v", i, err)
			}
			versions = append(versions, w.Version)
		}
		if status := r.status(1); !wire.Is(err, pb.Failure_NO_SPACE) || status.DiskBytes >= status.CapacityBytes {
			r.t.Fatalf("got %v, and %v", err, status)
		}
		r.release(versions, 1)
		time.Sleep(3 * time.Second)
		wantFull(false)
		r.write(r.prepare(nil, realm.ObjectSize), 1)
	})
}

func TestFailedSyncStopsTheStore(t *testing.T) {
	inRig(t, func(r *rig) {
		r.stop(1)
		var failing atomic.Bool
		config := r.config(1)
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && failing.CompareAndSwap(true, false) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		done := make(chan error)
		go func() { done <- Run(r.t.Context(), config) }()
		time.Sleep(time.Second)
		failing.Store(true)
		if _, err := r.send(r.prepare(nil, 10), 1); err == nil {
			r.t.Error("the write was acknowledged")
		}
		if err := <-done; !errors.Is(err, errorfs.ErrInjected) {
			r.t.Errorf("Run returned %v", err)
		}
	})
}

func TestWrongDirectoryIsRefusedUntouched(t *testing.T) {
	inRig(t, func(r *rig) {
		refused := func(config Config, want string) {
			r.t.Helper()
			disk := r.disks[1].(*vfs.MemFS)
			before := disk.String()
			if err := Run(r.t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
				r.t.Errorf("got %v; want %q", err, want)
			}
			if after := disk.String(); after != before {
				r.t.Errorf("the disk went from\n%s\nto\n%s", before, after)
			}
		}
		r.commit(1, 1)
		config := r.config(1)
		refused(config, "in use")
		r.stop(1)
		r.meta.SetCluster(43)
		refused(config, "another cluster")
		config.Dir = "/data"
		refused(config, "not a store's")
		dir := &directory{fs: config.FS, path: "/data/store"}
		r.must(dir.writeStamp(stamp{Format: engine.Format + 1, Cluster: 43}))
		refused(r.config(1), "format")
	})
}

func TestBadWritesAreRefused(t *testing.T) {
	type extents = []*pb.WriteRequest_Extent
	inRig(t, func(r *rig) {
		for name, spoil := range map[string]func(w staging){
			"no version":    func(w staging) { w.Version = nil },
			"unknown group": func(w staging) { w.Version.Group = 9 },
			"unknown shard": func(w staging) { w.Version.Shard = 9 },
			"too long":      func(w staging) { w.Length = realm.ObjectSize + 1 },
			"no base":       func(w staging) { w.Keep = 5 },
			"its own base":  func(w staging) { w.Base = w.Version },
			"past the end":  func(w staging) { w.Length = 9 },
			"overflow":      func(w staging) { w.Extents[0].Offset = math.MaxUint32 - 5 },
			"overlap":       func(w staging) { w.Extents = extents{{Length: 5}, {Offset: 4, Length: 5}} },
			"short bulk":    func(w staging) { w.Length, w.Extents[0].Length = 11, 11 },
			"no checksums":  func(w staging) { w.Checksums = nil },
		} {
			w := r.prepare(nil, 10)
			spoil(w)
			if _, err := r.send(w, 1); !wire.Is(err, pb.Failure_MALFORMED) {
				r.t.Errorf("%s: got %v", name, err)
			}
		}
		w := r.prepare(nil, 10)
		w.bulk[0]++
		if _, err := r.send(w, 1); err == nil || r.status(1).Versions != 0 {
			r.t.Errorf("bytes that failed their checksum gave %v, and %v", err, r.status(1))
		}
	})
}

func TestMostEndangeredIsRepairedFirst(t *testing.T) {
	l := newLedger()
	l.join(&pb.JoinReply{Id: 1, Map: &pb.MapChange{
		Position: 1, Stores: []*pb.Store{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4, Down: true}},
		Groups: []*pb.Group{{Id: 1, Members: []uint32{1, 2, 3}}, {Id: 2, Members: []uint32{1, 2, 4}}},
	}})
	if r, _, _ := l.nextReview(0); r.group != 2 {
		t.Errorf("group %d is listed first", r.group)
	}
	for number := range uint64(100) {
		l.want([]engine.ID{{Group: 1, Number: number}}, 0)
	}
	l.want([]engine.ID{{Group: 2}}, 0)
	if ids, _ := l.dueWanted(promising, 0); ids[0].Group != 2 {
		t.Errorf("%v is fetched first", ids)
	}
	if l.rest(2) >= l.rest(1) {
		t.Errorf("the endangered group's repair rests %d times as long as it works, and the other's %d", l.rest(2), l.rest(1))
	}
}

func TestOverflowOfWantedFallsBackToAListing(t *testing.T) {
	l := newLedger()
	l.join(&pb.JoinReply{Id: 1, Map: &pb.MapChange{Position: 1, Groups: []*pb.Group{{Id: 1, Members: []uint32{1, 2, 3}}}}})
	underWay, _, _ := l.nextReview(0)
	ids := make([]engine.ID, maxWanted+1)
	for i := range ids {
		ids[i] = engine.ID{Group: 1, Number: uint64(i)}
	}
	l.want(ids, 0)
	l.advance(underWay, true)
	l.forget(ids[:maxWanted])
	if l.wanted != 0 || len(l.behind()) == 0 {
		t.Fatalf("%d are wanted, and the groups %v are behind", l.wanted, l.behind())
	}
	l.advance(l.reviews[1], true)
	if len(l.behind()) > 0 {
		t.Fatal("not caught up after the listing")
	}
}

func FuzzStamp(f *testing.F) {
	f.Add(stamp{1, 2, 3, 4}.encode())
	f.Fuzz(func(t *testing.T, line []byte) {
		if s, ok := decodeStamp(line); ok {
			if again, ok := decodeStamp(s.encode()); !ok || again != s {
				t.Fatalf("%+v came back as %+v", s, again)
			}
		}
	})
}

// FuzzRequests sends any bytes to each of a store's methods.
func FuzzRequests(f *testing.F) {
	version := &pb.Version{Group: 1, Shard: 2, Session: session, Number: 1}
	for method, request := range []proto.Message{
		&pb.WriteRequest{
			Version: &pb.Version{Group: 1, Shard: 1, Session: 2, Number: 1}, Base: version, Keep: 9, Length: 20,
			Extents: []*pb.WriteRequest_Extent{{Offset: 3, Length: 2}}, Checksums: wire.Checksums([]byte("hi")),
		},
		&pb.ReadRequest{Version: version, Offset: 1, Length: 70000},
		&pb.Notices{Store: 1, Keep: []*pb.Version{version}, Clone: []*pb.Version{version}, Overwrites: []*pb.Overwrite{{Version: version, Base: version}}},
		&pb.Empty{},
		&pb.InventoryRequest{Group: 1, Verify: true},
	} {
		message, _ := proto.Marshal(request)
		f.Add(uint8(method), message)
	}
	f.Fuzz(func(t *testing.T, method uint8, message []byte) {
		inRig(t, func(r *rig) {
			r.commit(1, 1)
			r.net.Replay(context.Background(), simnet.Call{From: "client", To: address(1), Address: address(1), Request: wire.Request{
				Method: wire.Write.ID + uint16(method%5), Message: message, Bulk: [][]byte{[]byte("hi")},
			}})
			time.Sleep(10 * time.Second)
			r.wantHeld(1, true, r.commit(1, 1)...)
		})
	})
}

func TestDamageFoundByARepeatedWriteThatFailsIsWanted(t *testing.T) {
	inRig(t, func(r *rig) {
		w := r.prepare(nil, realm.ObjectSize)
		r.write(w, 1)
		r.rot(1, "segments", 5000, every)
		for err := error(nil); err == nil; {
			_, err = r.send(r.prepare(nil, realm.ObjectSize), 1)
		}
		if _, err := r.send(w, 1); !wire.Is(err, pb.Failure_NO_SPACE) {
			r.t.Fatalf("got %v", err)
		}
		time.Sleep(2 * minReportGap)
		r.wantCaughtUp(1, false)
	})
}
