package client_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (w *world) ref(path string) client.Node { return w.stat(w.a, path).Node }

func (w *world) snapshotsOf(path string) []client.Snapshot {
	w.t.Helper()
	snapshots, err := w.a.Snapshots(w.ctx, w.ref(path))
	w.ok(err)
	return snapshots
}

// stored returns the bytes of one copy of everything, once trimming is over.
func (w *world) stored() (bytes uint64) {
	w.tidy()
	timeline, err := wire.TimelineStatus.Ask(w.ctx, w.Router, realm.Timeline, &pb.Empty{})
	w.ok(err)
	for _, store := range timeline.Map.Stores {
		status, err := wire.StoreStatus.Call(w.ctx, w.Router.Node, store.Address, &pb.Empty{})
		w.ok(err)
		bytes += status.StoredBytes
	}
	return bytes / placement.Replicas
}

func TestASnapshotKnowsWhatWasOpenForWriting(t *testing.T) {
	run(t, func(w *world) {
		taken := 0
		writing := func(taker *client.Client) bool {
			taken++
			w.mkdir(taker, fmt.Sprint(".snap/", taken))
			return w.stat(w.b, fmt.Sprint(".snap/", taken, "/f")).Writing
		}
		f := w.open(w.a, "f", create)
		w.equal("when new", writing(w.b), true)
		w.write(f, 0, []byte("half"))
		w.ok(f.Sync(w.ctx))
		w.equal("at once after its fsync, to its own client", writing(w.a), true)
		w.equal("and to another", writing(w.b), true)
		w.write(f, 4, []byte("more"))
		w.ok(f.Flush(w.ctx)) // As when a child process exits.
		w.equal("at once after the close of a duplicate", writing(w.b), true)
		w.ok(f.Close(w.ctx))
		w.equal("when closed", writing(w.b), false)

		w.equal("commits of a plain save", w.cost(func() {
			f := w.open(w.a, "g", create|os.O_EXCL)
			w.write(f, 0, []byte("whole"))
			w.ok(f.Sync(w.ctx))
			w.ok(f.Close(w.ctx))
			time.Sleep(5 * time.Second)
		}).Commits, 2)
		w.equal("leased after a plain save", w.stat(w.b, "g").Writing, false)
		times, err := wire.SaveTimes.Ask(w.ctx, w.Router, realm.Timeline, &pb.Empty{})
		w.ok(err)
		w.equal("saves that were reported", times.All.Saves, 2)
	})
}

// The stores are the judge: they must shrink by just what was announced.
func TestExclusiveIsWhatDeletingFrees(t *testing.T) {
	run(t, func(w *world) {
		random := rand.New(rand.NewPCG(1, 2))
		x, y := w.twoShards()
		dirs := []string{x, y, "/"}
		file := func() string { return fmt.Sprint(dirs[random.IntN(2)], "/", random.IntN(5)) }
		type taken struct {
			client.Snapshot
			dir client.Node
		}
		var all []taken
		for step := range 150 {
			switch fs, dir := w.a.FS(), w.ref(dirs[random.IntN(3)]); random.IntN(12) {
			case 0:
				fs.Rename(w.ctx, file(), file(), 0)
			case 1:
				fs.Link(w.ctx, file(), file())
			case 2:
				fs.Unlink(w.ctx, file())
			case 3:
				snapshot, err := w.a.CreateSnapshot(w.ctx, dir, fmt.Sprint(step), client.SnapshotOptions{})
				w.ok(err)
				all = append(all, taken{snapshot, dir})
			case 4: // Two more records for each version, which go before the next snapshot or after it.
				w.ok(fs.RemoveAll(w.ctx, x+"/clones"))
				if own := w.snapshotsOf(y); len(own) > 0 {
					w.mkdir(w.a, x+"/clones")
					for _, name := range []string{"a", "b"} {
						w.ok(w.a.Clone(w.ctx, client.Place{Dir: w.ref(y)}, own[random.IntN(len(own))],
							client.Place{Dir: w.ref(x + "/clones"), Name: name}, client.RestoreOptions{}))
					}
				}
			default:
				w.save(w.a, file(), noise(uint64(step), 4096*(1+random.IntN(9))))
			}
		}
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for ; len(all) > 0; all = all[1:] {
			var sequences []uint64
			for _, s := range all {
				sequences = append(sequences, s.Sequence)
			}
			before := w.stored()
			frees, err := w.b.Exclusive(w.ctx, sequences)
			w.ok(err)
			w.ok(w.b.DeleteSnapshot(w.ctx, all[0].dir, all[0].Name))
			untrimmed, err := w.b.Exclusive(w.ctx, sequences[1:])
			w.ok(err)
			w.equal("freed by deleting "+all[0].Name, before-w.stored(), frees[0])
			trimmed, err := w.b.Exclusive(w.ctx, sequences[1:])
			w.ok(err)
			w.equal("while trimming was under way", untrimmed, trimmed)
		}
	})
}

func TestExclusiveCountsARemovedFileBeforeAndAfterItIsReaped(t *testing.T) {
	run(t, func(w *world) {
		const objects = 1100 // More than a shard looks at in one call.
		f := w.open(w.a, "f", create)
		for i := range objects {
			w.write(f, i*mib, []byte("x"))
		}
		snapshot, err := w.a.CreateSnapshot(w.ctx, w.ref("/"), "s", client.SnapshotOptions{})
		w.ok(err)
		frees := func() uint64 {
			bytes, err := w.b.Exclusive(w.ctx, []uint64{snapshot.Sequence})
			w.ok(err)
			return bytes[0]
		}
		w.equal("while it has a name", frees(), 0)
		w.ok(w.a.FS().Unlink(w.ctx, "f"))
		w.equal("while it is open", frees(), objects)
		w.ok(f.Close(w.ctx))
		w.tidy()
		w.equal("once it is gone", frees(), objects)
	})
}

func TestSchedulesAndHoldsSurviveFailover(t *testing.T) {
	run(t, func(w *world) {
		for _, dir := range []string{"shows/heron/sq1/deep", "shows/heron/assets", "shows/wren/sq2"} {
			w.ok(w.a.FS().MkdirAll(w.ctx, dir, 0o755))
		}
		const busy, idle, every = "shows/heron/sq1", "shows/wren/sq2", 10 * time.Second
		time.Sleep(time.Until(time.Now().Truncate(every).Add(every + time.Second)))
		w.mkdir(w.a, busy+"/.snap/mine")
		added, err := w.a.AddSchedule(w.ctx, w.ref("shows"), client.Schedule{Pattern: "*/sq*", Every: every, Last: 3, SkipUnchanged: true})
		w.ok(err)
		time.Sleep(time.Second)
		first := w.snapshotsOf(busy)[1]
		w.ok(second(w.a.Hold(w.ctx, w.ref(busy), first.Name, 7)))

		w.mkdir(w.a, "shows/wren/sq3")
		for i := range 6 {
			w.save(w.a, busy+"/deep/f", noise(uint64(i), 10))
			if i%2 == 1 { // In the middle of a slot that has had its snapshot.
				leader := w.Metas[slices.IndexFunc(w.Metas, func(s *sim.Server) bool { return s.Name == w.timelineLeader() })]
				leader.CutPower(1)
				time.Sleep(4 * time.Second)
				leader.Start()
			}
			time.Sleep(time.Until(time.Now().Truncate(every).Add(every + time.Second)))
		}
		var got []string
		for _, s := range w.snapshotsOf(busy) {
			got = append(got, fmt.Sprint(s.Created.Truncate(every).Sub(first.Created.Truncate(every)), s.Scheduled, s.HeldBy))
		}
		w.equal("kept", got, "[0s false 0 0s true 7 40s true 0 50s true 0 1m0s true 0]")
		w.equal("of an idle shot", len(w.snapshotsOf(idle)), 1)
		w.equal("of a new shot", len(w.snapshotsOf("shows/wren/sq3")), 1)
		w.equal("of what does not match", len(w.snapshotsOf("shows/heron/assets")), 0)

		w.fails(w.b.FS().Rmdir(w.ctx, busy+"/.snap/"+first.Name), syscall.EPERM)
		w.ok(second(w.b.Release(w.ctx, w.ref(busy), first.Name)))
		time.Sleep(every)
		w.equal("after the release", len(w.snapshotsOf(busy)), 4)

		w.ok(w.a.RemoveSchedule(w.ctx, added.ID))
		w.save(w.a, idle+"/f", noise(1, 10))
		time.Sleep(2 * every)
		w.equal("without the schedule", len(w.snapshotsOf(idle)), 1)
	})
}

func (w *world) timelineLeader() string {
	w.ok(second(wire.Schedules.Ask(w.ctx, w.Router, realm.Timeline, &pb.SchedulesRequest{})))
	return w.Router.Leader(realm.Timeline)
}
