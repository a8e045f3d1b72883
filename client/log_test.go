package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestASaveStreamsAheadAndCostsTwoCommits(t *testing.T) {
	run(t, func(w *world) {
		frame := noise(1, 2*mib+100)
		cost := w.cost(func() {
			f := w.open(w.a, "frame", create)
			for i := 0; i < len(frame); i += 5000 {
				w.write(f, i, frame[i:min(i+5000, len(frame))])
			}
			time.Sleep(50 * time.Millisecond)
			w.equal("staged before the close", w.a.Counters().StagedBytes, 2*mib)
			w.holds(w.b, "frame", nil)
			w.write(f, 8, []byte("header"))
			w.ok(f.Close(w.ctx))
		})
		w.equal("cost", cost, client.Counters{Commits: 2, StagedBytes: uint64(len(frame) + len("header"))})
		copy(frame[8:], "header")
		w.holds(w.b, "frame", frame)
		w.save(w.b, "frame", nil)
		w.equal("recalls after the close", w.a.Counters().Recalls, 0)
	})
}

func TestSyncThenCloseCostsNoThirdCommitAndHoldsUpNobody(t *testing.T) {
	run(t, func(w *world) {
		other := w.open(w.a, "other", create)
		cost := w.cost(func() {
			f := w.open(w.a, "frame", create)
			w.write(f, 0, []byte("first"))
			w.ok(f.Sync(w.ctx))
			w.Net.Pause("a")
			w.within(time.Second, func() { w.save(w.b, "frame", []byte("second")) })
			w.write(other, 0, []byte("later"))
			w.within(0, func() { w.ok(f.Close(w.ctx)) })
			w.Net.Resume("a")
		})
		w.equal("commits", cost.Commits, 2)
	})
}

func TestAHandleThatSyncsAgainKeepsItsLease(t *testing.T) {
	run(t, func(w *world) {
		acquired := 0
		intercept(w, wire.Acquire, func(*pb.AcquireRequest, simnet.Call) simnet.Fate { acquired++; return simnet.Fate{} })
		f := w.open(w.a, "journal", create)
		for i := range 5 {
			w.write(f, i, []byte("x"))
			w.ok(f.Sync(w.ctx))
		}
		w.equal("requests for the lease", acquired, 1)
		w.holds(w.b, "journal", []byte("xxxxx"))
	})
}

func TestASmallFrameWithItsHeaderIsStagedOnce(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "frame", create)
		w.write(f, 0, noise(1, mib))
		time.Sleep(time.Millisecond)
		w.write(f, 0, []byte("header"))
		w.ok(f.Close(w.ctx))
		w.equal("versions staged", w.a.Counters().StagedObjects, 1)
	})
}

func TestAFrameThatIsCutInTwoDoesNotWaitForItsFirstHalf(t *testing.T) {
	run(t, func(w *world) {
		f, frame, gate := w.open(w.a, "frame", create), noise(1, mib), make(chan struct{})
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: gate} })
		w.write(f, 0, frame[:mib/2])
		cutting := background(func() error { return w.a.Sync(w.ctx) })
		time.Sleep(10 * time.Millisecond)
		w.write(f, mib/2, frame[mib/2:])
		w.write(f, 8, []byte("header"))
		closing := background(func() error { return f.Close(w.ctx) })
		time.Sleep(50 * time.Millisecond)
		w.equal("versions staged", w.a.Counters().StagedObjects, 2)
		close(gate)
		w.ok(cutting())
		w.ok(closing())
		copy(frame[8:], "header")
		w.holds(w.b, "frame", frame)
		w.equal("dirty bytes", w.a.Counters().DirtyBytes, 0)
	})
}

func TestAnAnswerThatOvertakesOurOwnCommitCostsNoWrite(t *testing.T) {
	run(t, func(w *world) {
		f, reply := w.open(w.a, "f", create), make(chan struct{})
		w.write(f, 0, []byte("one"))
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldReply: reply} })
		syncing := background(func() error { return w.a.Sync(w.ctx) })
		time.Sleep(10 * time.Millisecond)
		w.write(f, 3, []byte("two"))
		stating := background(func() error { return second(f.Stat(w.ctx, client.Latest)) })
		time.Sleep(10 * time.Millisecond)
		close(reply)
		w.ok(syncing())
		w.ok(stating())
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", []byte("onetwo"))
	})
}

func TestRandomWritesMatchAPlainBuffer(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWith(t, sim.Options{Seed: seed, DirtyBytes: 6 * mib, CacheBytes: 2 * mib}, func(w *world) {
				w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond, Jitter: 3 * time.Millisecond})
				random := rand.New(rand.NewPCG(seed, 0))
				near := func() int { return max(0, random.IntN(4)*mib+random.IntN(3)*(random.IntN(2000)-1000)) }
				f, source := w.open(w.a, "f", create), noise(seed, 2*mib)
				var want []byte
				grow := func(size int) { want = append(want, make([]byte, max(0, size-len(want)))...) }
				for range 120 {
					switch at := near(); random.IntN(10) {
					case 0:
						w.ok(f.Truncate(w.ctx, uint64(at)))
						grow(at)
						want = want[:at]
					case 1: // Cuts the log without waiting for the commit.
						brief, cancel := context.WithTimeout(w.ctx, time.Microsecond)
						f.Sync(brief)
						cancel()
					case 2:
						w.shows(f, want)
					default:
						data := source[random.IntN(1000):][:1+[]int{0, 700, mib - 1, mib + 3000}[random.IntN(4)]]
						w.write(f, at, data)
						grow(at + len(data))
						copy(want[at:], data)
					}
				}
				w.ok(f.Close(w.ctx))
				w.holds(w.a, "f", want)
				w.holds(w.b, "f", want)
				w.tidy()
			})
		})
	}
}

func TestWritesAcrossShardsAreCommittedInTurnUnlessTheyInterleave(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		f, g := w.open(w.a, x+"/f", create), w.open(w.a, y+"/g", create)
		writeTo := func(files ...*client.File) client.Counters {
			return w.cost(func() {
				for _, file := range files {
					w.ok(second(file.Append(w.ctx, []byte("x"))))
				}
				w.ok(w.a.Sync(w.ctx))
			})
		}
		w.equal("in turn", writeTo(f, f, g), client.Counters{Commits: 2, StagedBytes: 3})
		w.equal("interleaved", writeTo(f, g, f), client.Counters{Commits: 1, CrossShardSteps: 1, StagedBytes: 3})
		w.equal("after a step across shards", writeTo(g).Commits, 1)
		w.write(f, 4, []byte("y"))
		w.equal("a release elsewhere", w.cost(func() { w.ok(g.Close(w.ctx)) }).CrossShardSteps, 0)
		w.holds(w.b, x+"/f", []byte("xxxxy"))
		w.holds(w.b, y+"/g", []byte("xxx"))
	})
}

func TestP2EverySnapshotHoldsAPrefixOfTheWrites(t *testing.T) {
	run(t, func(w *world) {
		w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond, Jitter: 5 * time.Millisecond})
		x, y := w.twoShards()
		paths := []string{x + "/0", y + "/1", x + "/2"}
		var files []*client.File
		for _, path := range paths {
			files = append(files, w.open(w.a, path, create))
		}
		const writes = 200
		writer := background(func() error {
			random := rand.New(rand.NewPCG(1, 2))
			for i := range writes {
				if _, err := files[random.IntN(3)].Append(w.ctx, []byte{byte(i)}); err != nil {
					return err
				}
				time.Sleep(time.Duration(random.IntN(12)) * time.Millisecond)
			}
			return nil
		})
		lengths := map[int]bool{}
		const snapshots = 40
		for i := range snapshots {
			w.mkdir(w.b, fmt.Sprint(".snap/s", i))
		}
		for i := range snapshots {
			snapshot := fmt.Sprint(".snap/s", i)
			var seen []byte
			for _, path := range paths {
				data, err := w.b.FS().ReadFile(w.ctx, snapshot+"/"+path)
				w.ok(err)
				seen = append(seen, data...)
			}
			if len(seen) > 0 && int(slices.Max(seen)) != len(seen)-1 {
				t.Errorf("%s has a hole: %v", snapshot, seen)
			}
			lengths[len(seen)] = true
		}
		w.ok(writer())
		if len(lengths) < 10 {
			t.Errorf("only %d different prefixes were seen", len(lengths))
		}
	})
}

func TestANamespaceChangeCommitsAllBeforeIt(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		f := w.open(w.a, x+"/frame", create)
		w.write(f, 0, []byte("pixels"))
		w.mkdir(w.a, y+"/done")
		w.holds(w.b, x+"/frame", []byte("pixels"))

		w.write(f, 0, []byte("P"))
		w.ok(second(w.a.SetAttr(w.ctx, f.Node(), client.AttrChange{Mtime: new(int64(7))})))
		w.ok(f.Close(w.ctx))
		w.equal("mtime", w.stat(w.b, x+"/frame").Mtime, 7)
	})
}

func TestBlockedOperationsShareCommits(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		dirs := []client.Node{w.ref(x), w.ref(y)}
		cost := w.cost(func() {
			var waits []func() error
			for i := range 40 {
				waits = append(waits, background(func() error {
					return second(w.a.Make(w.ctx, client.Place{Dir: dirs[i%2], Name: fmt.Sprint(i)}, client.Spec{}))
				}))
			}
			for _, wait := range waits {
				w.ok(wait())
			}
		})
		if cost.Commits > 4 { // For each shard, the first and then the rest.
			t.Errorf("40 operations on two shards took %d commits", cost.Commits)
		}
	})
}

func TestASlowShardHoldsUpNoOperationOnAnother(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.b, x+"/frame", []byte("moved"))
		w.ok(w.b.FS().Rename(w.ctx, x+"/frame", y+"/stranger", 0))
		slow := uint32(realm.Ino(w.stat(w.a, x).Node.Ino).Shard())
		here, gate := w.stat(w.a, y).Node, make(chan struct{})
		time.AfterFunc(time.Second, func() { close(gate) })
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
			if request.Header.Shard == slow {
				return simnet.Fate{HoldRequest: gate}
			}
			return simnet.Fate{}
		})
		wait := background(func() error { return second(w.a.FS().Open(w.ctx, x+"/late", create, 0o644)) })
		time.Sleep(100 * time.Millisecond)
		w.within(100*time.Millisecond, func() { w.save(w.a, y+"/frame", []byte("prompt")) })
		// This turns out to need the slow shard, where a later number must not come first.
		w.ok(w.a.Remove(w.ctx, client.Place{Dir: here, Name: "stranger"}, false))
		w.ok(wait())
		w.holds(w.b, x+"/late", nil)
		w.fails(second(w.b.FS().ReadFile(w.ctx, y+"/stranger")), syscall.ENOENT)
	})
}

func TestACommitTakesEffectOnceThoughRepliesAreLostAndItsCallerLeaves(t *testing.T) {
	run(t, func(w *world) {
		var numbers []uint64
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
			numbers = append(numbers, request.Number)
			return simnet.Fate{DropReply: len(numbers) < 3}
		})
		brief, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		w.fails(second(w.a.FS().Open(brief, "f", create|os.O_EXCL, 0o644)), syscall.EINTR)
		w.ok(w.a.FS().Rename(w.ctx, "f", "g", 0))
		w.equal("commit numbers", numbers[:4], []uint64{1, 1, 1, 2})
		w.tidy() // The lease of the handle that nobody got is gone.
	})
}

func TestPitfallRequestsCarryTheFurthestPositionHeardOf(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		other := w.stat(w.a, y).Node
		w.mkdir(w.a, x+"/.snap/s")
		sequence := w.stat(w.a, x+"/.snap/s").Node.Snapshot
		w.mkdir(w.a, x+"/later")
		var position uint64
		intercept(w, wire.Stat, func(request *pb.StatRequest, _ simnet.Call) simnet.Fate {
			position = request.Header.Position
			return simnet.Fate{}
		})
		w.a.Exists(w.ctx, other) // This always asks the shard.
		if position <= sequence {
			t.Errorf("a request carried position %d after a mkdir that followed snapshot %d", position, sequence)
		}
	})
}

func TestDirtyDataIsCommittedByItselfButAStreamIsNotCutEarly(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.write(f, 0, []byte("idle"))
		time.Sleep(1300 * time.Millisecond)
		w.holds(w.b, "f", []byte("idle"))
		stream := func(steps int) uint64 {
			return w.cost(func() {
				for range steps {
					w.ok(second(f.Append(w.ctx, []byte("row"))))
					time.Sleep(100 * time.Millisecond)
				}
			}).Commits
		}
		w.equal("commits in the first 2.5 s of a stream", stream(25), 0)
		w.equal("commits in the next second", stream(10), 1)
	})
}

func TestAContinuedWriteIsNeverSplit(t *testing.T) {
	run(t, func(w *world) {
		f, data := w.open(w.a, "f", create), noise(2, mib+10)
		w.ok(second(f.Write(w.ctx, client.Write{Data: data[:mib], More: true, Caller: 1})))
		own := background(func() error { return w.a.FS().Mkdir(w.ctx, ".snap/s", 0o755) })
		rival := background(func() error {
			g := w.open(w.b, "f", os.O_WRONLY)
			w.ok(second(g.Append(w.ctx, []byte("rival"))))
			return g.Close(w.ctx)
		})
		time.Sleep(50 * time.Millisecond)
		w.a.Returned(2)
		w.holds(w.b, "f", nil)
		w.ok(second(f.Write(w.ctx, client.Write{Data: data[mib:], Offset: mib, Caller: 1})))
		w.ok(own())
		w.ok(rival())
		w.holds(w.b, "f", append(data, "rival"...))
		if size := w.stat(w.b, ".snap/s/f").Size; size < mib+10 {
			t.Errorf("the snapshot has %d bytes of the write", size)
		}
	})
}

func TestAContinuationThatNeverComesHoldsUpLittle(t *testing.T) {
	runWith(t, sim.Options{DirtyBytes: mib}, func(w *world) {
		f := w.open(w.a, "f", create)
		more := func() {
			w.ok(second(f.Write(w.ctx, client.Write{Data: make([]byte, mib), Append: true, More: true, Caller: 1})))
		}
		more()
		more() // Past the bound on the backlog.
		w.within(150*time.Millisecond, func() { w.ok(w.a.Sync(w.ctx)) })
		more()
		w.a.Returned(1)
		w.within(20*time.Millisecond, func() { w.ok(w.a.Sync(w.ctx)) })
	})
}

func TestPitfallAWriteGetsItsLeaseBeforeItEntersTheLog(t *testing.T) {
	run(t, func(w *world) {
		// Each holds one file's lease, with dirty data, and wants the other's.
		af, bg := w.open(w.a, "f", create), w.open(w.b, "g", create)
		ag, bf := w.open(w.a, "g", create), w.open(w.b, "f", create)
		w.write(af, 0, []byte("a"))
		w.write(bg, 0, []byte("b"))
		w.within(100*time.Millisecond, func() {
			other := background(func() error { return second(bf.Append(w.ctx, []byte("b"))) })
			w.ok(second(ag.Append(w.ctx, []byte("a"))))
			w.ok(other())
		})

		// Waiting for a paused holder delays nothing else in the log.
		w.Net.Pause("b")
		blocked := background(func() error { return second(af.Append(w.ctx, []byte("a"))) })
		time.Sleep(time.Second)
		w.within(100*time.Millisecond, func() { w.mkdir(w.a, ".snap/s") })
		w.Net.Resume("b")
		w.ok(blocked())
		w.ok(af.Close(w.ctx))
		w.holds(w.b, "f", []byte("aba"))
		w.holds(w.b, "g", []byte("ba"))
	})
}

func TestAppendsFromTwoClientsLoseNothing(t *testing.T) {
	run(t, func(w *world) {
		appender := func(c *client.Client, mark string) func() error {
			f := w.open(c, "log", create)
			return background(func() error {
				for range 40 {
					if _, err := f.Append(w.ctx, []byte(mark)); err != nil {
						return err
					}
					time.Sleep(time.Millisecond)
				}
				return f.Close(w.ctx)
			})
		}
		a, b := appender(w.a, "aa"), appender(w.b, "bb")
		w.ok(a())
		w.ok(b())
		log, err := w.a.FS().ReadFile(w.ctx, "log")
		w.ok(err)
		w.equal("records", []int{bytes.Count(log, []byte("aa")), bytes.Count(log, []byte("bb")), len(log)}, []int{40, 40, 160})
		if !bytes.Contains(log, []byte("ab")) || !bytes.Contains(log, []byte("ba")) {
			t.Errorf("the writers did not take turns: %s", log)
		}
	})
}

func TestClosingOneHandleLeavesTheOthersWorking(t *testing.T) {
	run(t, func(w *world) {
		f, g, reader := w.open(w.a, "f", create), w.open(w.a, "f", create), w.open(w.a, "f", os.O_RDONLY)
		w.write(f, 0, []byte("f"))
		w.ok(f.Close(w.ctx))
		w.fails(second(f.WriteAt(w.ctx, []byte("x"), 0)), syscall.EBADF)
		w.fails(second(reader.WriteAt(w.ctx, []byte("x"), 0)), syscall.EBADF)
		w.write(g, 1, []byte("g"))
		w.ok(g.Flush(w.ctx))
		w.write(g, 2, []byte("h"))
		w.shows(reader, []byte("fgh"))
		w.ok(w.a.Close(w.ctx))
		w.fails(second(reader.ReadAt(w.ctx, make([]byte, 1), 0)), syscall.ESHUTDOWN)
		w.within(100*time.Millisecond, func() { w.write(w.open(w.b, "f", create), 3, []byte("i")) })
		w.holds(w.b, "f", []byte("fghi"))
	})
}

func TestASnapshotPushesItsContextAndMayFlushFirst(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "f", []byte("one"))
		f := w.open(w.a, "f", os.O_RDWR)
		w.write(f, 0, []byte("two"))
		w.mkdir(w.b, ".snap/plain")
		time.Sleep(100 * time.Millisecond)
		w.holds(w.b, ".snap/plain/f", []byte("one"))
		w.holds(w.b, "f", []byte("two"))
		status, err := wire.ShardStatus.Ask(w.ctx, w.Router, realm.Root.Shard(), &pb.ShardStatusRequest{Header: &pb.Header{Shard: 1}})
		w.ok(err)
		w.equal("clones by context, and late", []uint64{status.ContextClones, status.LateClones}, []int{1, 0})

		w.write(f, 0, []byte("six"))
		w.within(100*time.Millisecond, func() {
			w.ok(second(w.b.CreateSnapshot(w.ctx, client.Root, "flushed", client.SnapshotOptions{Flush: time.Minute})))
		})
		w.holds(w.b, ".snap/flushed/f", []byte("six"))

		w.Net.Pause("a")
		w.within(8*time.Second, func() {
			w.ok(second(w.b.CreateSnapshot(w.ctx, client.Root, "long", client.SnapshotOptions{Flush: 7 * time.Second})))
		})
	})
}

func TestPitfallAbandonedVersionsGoWhileTheSessionLives(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		f, g := w.open(w.a, x+"/f", create), w.open(w.a, y+"/g", create)
		w.write(f, 0, []byte("first in the log, but staged last"))
		w.write(g, 0, noise(1, mib))
		time.Sleep(10 * time.Millisecond)
		// The commit of f cannot settle its first try, since that of g, with a lower
		// number, is still to come. Nothing else is ever committed on its shard.
		intercept(w, wire.Write, func(request *pb.WriteRequest, _ simnet.Call) simnet.Fate {
			return simnet.Fate{DropReply: request.Version.Number == 2}
		})
		w.ok(f.Close(w.ctx))
		w.ok(g.Close(w.ctx))
		w.equal("moved writes", w.a.Counters().MovedWrites, 1)
		session := w.a.Session()
		w.tidy()
		w.equal("session", w.a.Session(), session)
	})
}
