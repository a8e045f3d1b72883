package client_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestPitfallNoChangeSucceedsAfterAWriteWasLostInSilence(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "asset", []byte("asset"))
		seven, eight, idle := w.open(w.a, "frame7", create), w.open(w.a, "frame8", create), w.open(w.a, "idle", create)
		w.write(seven, 0, []byte("lost"))
		w.write(eight, 0, []byte("lost"))
		w.fence(w.a)
		time.Sleep(5 * time.Second)

		w.fails(w.a.FS().WriteFile(w.ctx, "done", nil), syscall.EIO)
		w.fails(second(idle.WriteAt(w.ctx, []byte("x"), 0)), syscall.EIO)
		w.holds(w.a, "asset", []byte("asset"))
		w.shows(seven, nil)
		w.fails(seven.Sync(w.ctx), syscall.EIO)
		w.fails(w.a.FS().Mkdir(w.ctx, ".snap/s", 0o755), syscall.EIO)
		w.fails(eight.Close(w.ctx), syscall.EIO)

		w.within(time.Second, func() { w.save(w.a, "done", nil) })
		w.wantFailed(idle)
		w.fails(second(seven.WriteAt(w.ctx, []byte("x"), 0)), syscall.EIO)
		w.fails(seven.Close(w.ctx), syscall.EIO)
		w.holds(w.b, "frame7", nil)
		w.tidy()
	})
}

func TestAnOperatorResetsAStuckClient(t *testing.T) {
	run(t, func(w *world) {
		f, session := w.open(w.a, "f", create), w.a.Session()
		w.write(f, 0, []byte("lost"))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.equal("stuck", w.a.Counters().Stuck, true)
		w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, &pb.ResetRequest{Session: session})))
		time.Sleep(2 * time.Second)
		w.save(w.a, "g", []byte("g"))
		w.fails(f.Close(w.ctx), syscall.EIO)
	})
}

func TestP5AShortPauseLosesNothingAndALongOneIsReported(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.write(f, 0, []byte("kept"))
		w.Net.Pause("a")
		w.within(50*time.Millisecond, func() { w.mkdir(w.b, ".snap/s"); w.holds(w.b, ".snap/s/f", nil) })
		time.Sleep(28 * time.Second)
		w.Net.Resume("a")
		w.ok(f.Sync(w.ctx))
		w.holds(w.b, ".snap/s/f", nil)
		w.holds(w.b, "f", []byte("kept"))

		w.write(f, 0, []byte("late"))
		w.Net.Pause("a")
		w.save(w.b, "f", []byte("taken over"))
		w.Net.Resume("a")
		w.holds(w.a, "f", []byte("taken over"))
		w.fails(f.Close(w.ctx), syscall.EIO)
		w.holds(w.b, "f", []byte("taken over"))
	})
}

func TestACommitInFlightAtAFenceIsNeverReportedAsASuccess(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.write(f, 0, []byte("applied"))
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{DropReply: true} })
		closing := background(func() error { return f.Close(w.ctx) })
		time.Sleep(time.Second)
		w.fence(w.a)
		w.Net.SetHook(nil)
		w.fails(closing(), syscall.EIO)
		w.holds(w.a, "f", []byte("applied"))
		w.save(w.a, "f", []byte("again"))
	})
}

func TestAnOutageOfTheServersOnlyDelays(t *testing.T) {
	run(t, func(w *world) {
		f, frame := w.open(w.a, "f", create), noise(1, mib+5)
		w.write(f, 0, frame)
		for _, server := range w.Servers() {
			server.CutPower(1)
		}
		closing := background(func() error { return f.Close(w.ctx) })
		time.Sleep(40 * time.Second)
		for _, server := range w.Servers() {
			server.Start()
		}
		w.ok(closing())
		w.holds(w.b, "f", frame)
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
	})
}

func TestPitfallAcknowledgementsOfWipedStoresDoNotCount(t *testing.T) {
	run(t, func(w *world) {
		f, frame := w.open(w.a, "f", create), noise(1, mib)
		w.write(f, 0, frame)
		time.Sleep(10 * time.Millisecond)
		for _, store := range w.Stores {
			store.SwapDisk(simdisk.New(sim.DiskCapacity))
			store.Start()
		}
		time.Sleep(300 * time.Millisecond)
		w.ok(f.Close(w.ctx))
		w.equal("objects staged again", w.a.Counters().Restaged, 1)
		w.holds(w.b, "f", frame)
		w.tidy()
	})
}

func TestPitfallOneSlowStoreSlowsNoSaveAndFewReads(t *testing.T) {
	run(t, func(w *world) {
		frames := map[string][]byte{}
		for i := range 12 {
			frames[fmt.Sprint(i)] = noise(uint64(i), 1000)
			w.save(w.a, fmt.Sprint(i), frames[fmt.Sprint(i)])
		}
		for _, store := range w.Stores[:2] {
			w.Net.Pause(store.Name)
			reader := w.Connect("reader of " + store.Name)
			w.within(100*time.Millisecond, func() {
				for path, frame := range frames {
					w.holds(reader, path, frame)
				}
			})
			for path, frame := range frames {
				w.within(10*time.Millisecond, func() {
					f := w.open(w.a, path, os.O_WRONLY)
					frame[0]++
					w.write(f, 0, frame[:1])
					w.ok(f.Close(w.ctx))
				})
			}
			w.Net.Resume(store.Name)
			time.Sleep(time.Second)
		}
		w.tidy()
	})
}

func TestAStuckPatchMovesToAnotherGroupWithItsBase(t *testing.T) {
	runWith(t, sim.Options{Stores: 6}, func(w *world) {
		frame := noise(1, 5000)
		w.save(w.a, "f", frame)
		var stuck uint32
		groups := map[uint64]uint32{}
		intercept(w, wire.Write, func(request *pb.WriteRequest, _ simnet.Call) simnet.Fate {
			v := request.Version
			if group, used := groups[v.Number]; used && group != v.Group {
				t.Errorf("version %d went to groups %d and %d", v.Number, group, v.Group)
			}
			if groups[v.Number] = v.Group; stuck == 0 {
				stuck = v.Group
			}
			return simnet.Fate{DropRequest: v.Group == stuck}
		})
		f := w.open(w.a, "f", os.O_WRONLY)
		w.write(f, 100, []byte("patch"))
		w.within(time.Second, func() { w.ok(f.Close(w.ctx)) })
		copy(frame[100:], "patch")
		w.holds(w.b, "f", frame)
		w.tidy()
	})
}

func TestTheBacklogIsBoundedWhileNothingDrains(t *testing.T) {
	runWith(t, sim.Options{DirtyBytes: 2 * mib}, func(w *world) {
		f := w.open(w.a, "f", create)
		w.Net.Partition([]string{"a"}, sim.Names(w.Stores))
		brief, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		var accepted []byte
		for chunk := noise(1, 100_000); ; accepted = append(accepted, chunk...) {
			if _, err := f.Append(brief, chunk); err != nil {
				w.fails(err, syscall.EINTR)
				break
			}
			if len(accepted) > 2*mib {
				t.Fatalf("%d bytes were accepted", len(accepted))
			}
		}
		w.shows(f, accepted)
		w.Net.Heal()
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", accepted)
		w.equal("dirty bytes", w.a.Counters().DirtyBytes, 0)
	})
}

func TestAFullClusterRefusesWritesBeforeAcceptingThem(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "old", noise(1, 100))
		f := w.open(w.a, "f", create)
		resize := func(capacity int64) {
			for _, store := range w.Stores {
				store.Disk().SetCapacity(capacity)
			}
			time.Sleep(5 * time.Second)
		}
		resize(1)
		w.fails(second(f.WriteAt(w.ctx, []byte("x"), 0)), syscall.ENOSPC)
		w.ok(w.a.FS().Truncate(w.ctx, "old", 10))
		w.ok(w.a.FS().Unlink(w.ctx, "old"))
		resize(sim.DiskCapacity)
		w.write(f, 0, []byte("room"))
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", []byte("room"))
	})
}

func TestAWriteThatHasBegunIsNotCutShortWhenTheClusterFillsUp(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("one "), More: true, Patience: 10 * time.Second})))
		for _, store := range w.Stores {
			store.Disk().SetCapacity(1)
		}
		time.Sleep(5 * time.Second)
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("write"), Offset: 4})))
		w.fails(second(f.WriteAt(w.ctx, []byte("next"), 9)), syscall.ENOSPC)
		for _, store := range w.Stores {
			store.Disk().SetCapacity(sim.DiskCapacity)
		}
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", []byte("one write"))
	})
}

func TestWritesThatFindNoRoomWaitAndHoldUpNoOtherClient(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "old", noise(1, 100))
		w.mkdir(w.a, ".snap/s")
		f := w.open(w.a, "f", create)
		w.write(f, 0, noise(2, 500_000))
		for _, store := range w.Stores { // As if another program had filled the disks.
			store.Disk().SetCapacity(1)
		}
		time.Sleep(time.Minute)
		w.within(time.Second, func() { w.ok(w.b.DeleteSnapshot(w.ctx, client.Root, "s")) })
		w.within(time.Second, func() { w.ok(w.b.FS().Unlink(w.ctx, "old")) })
		for _, store := range w.Stores {
			store.Disk().SetCapacity(1 << 30)
		}
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", noise(2, 500_000))
	})
}

func TestWritesThatWaitForRoomAreLostOnlyToAFenceAndDeletingWorksAgain(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "old", noise(1, 100))
		w.mkdir(w.a, ".snap/s")
		f := w.open(w.a, "f", create)
		w.write(f, 0, noise(2, 500_000))
		for _, store := range w.Stores {
			store.Disk().SetCapacity(1)
		}
		time.Sleep(900 * time.Millisecond) // The stores notice before the write is sent.
		unlinked := background(func() error { return w.a.FS().Unlink(w.ctx, "old") })
		time.Sleep(3 * time.Minute)
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
		w.fence(w.a)
		w.within(5*time.Second, func() { w.fails(unlinked(), syscall.EIO) })
		w.holds(w.b, "old", noise(1, 100)) // It came after a write that was lost.
		w.fails(f.Close(w.ctx), syscall.EIO)
		w.within(time.Second, func() {
			w.ok(w.a.FS().Unlink(w.ctx, "old"))
			w.ok(w.a.DeleteSnapshot(w.ctx, client.Root, "s"))
		})
		w.holds(w.b, "f", nil)
		w.fails(w.a.FS().WriteFile(w.ctx, "f", []byte("x")), syscall.ENOSPC)
	})
}

func TestAFastWriterHearsOfAFullDiskBeforeItsNextHeartbeat(t *testing.T) {
	run(t, func(w *world) {
		for _, store := range w.Stores {
			store.Disk().SetCapacity(8 << 20)
		}
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		f, data := w.open(w.a, "f", create), noise(1, 512<<10)
		for offset := int64(0); ; offset += realm.ObjectSize {
			if _, err := f.WriteAt(ctx, data, offset); err != nil {
				w.fails(err, syscall.ENOSPC)
				break
			}
			w.ok(f.Sync(ctx))
		}
		w.ok(f.Close(ctx))
	})
}

func TestAnOpenOrphanSurvivesAChangeOfLeader(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "f", []byte("still here"))
		w.open(w.b, "other", create) // Both clients poll the shard,
		w.open(w.a, "other", os.O_RDONLY)
		time.Sleep(100 * time.Millisecond)
		f := w.open(w.a, "f", os.O_RDONLY) // and the poll in flight lacks this file.
		w.ok(w.b.FS().Unlink(w.ctx, "f"))
		w.ok(second(wire.Stat.Ask(w.ctx, w.Router, 1, &pb.StatRequest{Header: &pb.Header{Shard: 1}, Ino: client.Root.Ino})))
		intercept(w, wire.Attend, func(request *pb.AttendRequest, _ simnet.Call) simnet.Fate {
			if !slices.Contains(request.Open, f.Node().Ino) {
				t.Errorf("a report lacks the open file: %v", request)
			}
			return simnet.Fate{}
		})
		for _, meta := range w.Metas {
			if meta.Name == w.Router.Leader(1) {
				meta.Kill()
			}
		}
		time.Sleep(20 * time.Second)
		w.shows(f, []byte("still here"))
	})
}

// The kernel writes a mapping back through any handle that has the file mapped, and tells only
// the first close of a failure.
func TestEveryHandleThatMayHaveStoredHearsOfARefusedWriteBack(t *testing.T) {
	run(t, func(w *world) {
		storer, carrier, appender := w.open(w.a, "f", create), w.open(w.a, "f", create), w.open(w.a, "f", os.O_WRONLY)
		w.fails(second(carrier.Write(w.ctx, client.Write{Data: []byte("x"), Offset: realm.MaxFileSize, WriteBack: true})), syscall.EFBIG)
		later := w.open(w.a, "f", create)
		for range 2 { // The first may be a child's close of its copy.
			w.fails(storer.Flush(w.ctx), syscall.EFBIG)
		}
		w.fails(storer.Sync(w.ctx), syscall.EFBIG)
		w.fails(carrier.Flush(w.ctx), syscall.EFBIG)
		w.ok(appender.Close(w.ctx))
		w.ok(later.Close(w.ctx))
	})
}
