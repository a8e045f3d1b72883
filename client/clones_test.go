package client_test

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// clones is what became of overwritten versions, as in pb.ShardStatus.
type clones struct{ byContext, late, needless uint64 }

func (w *world) counts(want clones) {
	w.t.Helper()
	var got clones
	for i := range w.Router.Cluster().Shards {
		status, err := wire.ShardStatus.Ask(w.ctx, w.Router, realm.Shard(i+1), &pb.ShardStatusRequest{Header: &pb.Header{Shard: i + 1}})
		w.ok(err)
		got = clones{got.byContext + status.ContextClones, got.late + status.LateClones, got.needless + status.NeedlessClones}
	}
	w.equal("clones by context, late and needless", got, want)
}

// patch overwrites the start of a file, as client a.
func (w *world) patch(path, data string) {
	w.t.Helper()
	f := w.open(w.a, path, os.O_RDWR)
	w.write(f, 0, []byte(data))
	w.ok(f.Close(w.ctx))
}

// lasts checks contents once the stores have acted on all notices, through an empty cache.
func (w *world) lasts(contents map[string]string) {
	w.t.Helper()
	w.tidy()
	reader := w.Connect("reader")
	for path, want := range contents {
		w.holds(reader, path, []byte(want))
	}
}

// falsifyContexts gives every write one sequence at the stores, and one in its commit.
func (w *world) falsifyContexts(atStores, inCommits uint64) {
	w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		var write pb.WriteRequest
		var commit pb.CommitRequest
		switch {
		case call.Request.Method == wire.Write.ID && proto.Unmarshal(call.Request.Message, &write) == nil:
			write.Context = &pb.Context{Sequence: atStores}
			fate.Message, _ = proto.Marshal(&write)
		case call.Request.Method == wire.Commit.ID && proto.Unmarshal(call.Request.Message, &commit) == nil:
			for _, step := range commit.Steps {
				for _, file := range step.GetChanges().GetFiles() {
					for _, staged := range file.Objects {
						staged.Object.Sequence = inCommits
					}
				}
			}
			fate.Message, _ = proto.Marshal(&commit)
		}
		return fate
	})
}

// overwriteUnderSnapshots overwrites a file twice after each of five snapshots.
func (w *world) overwriteUnderSnapshots() {
	contents := map[string]string{}
	w.save(w.a, "f", []byte("0 kept"))
	for i := range 5 {
		w.mkdir(w.b, fmt.Sprint(".snap/", i))
		contents[fmt.Sprint(".snap/", i, "/f")] = fmt.Sprint(i, " kept")
		w.patch("f", "x")
		w.patch("f", fmt.Sprint(i+1))
	}
	w.lasts(contents)
}

func TestTrueContextsNeedNoCorrections(t *testing.T) {
	run(t, func(w *world) {
		w.overwriteUnderSnapshots()
		w.counts(clones{byContext: 5})
	})
}

func TestWithoutContextsEachOverwriteOfAHeldObjectCostsACorrection(t *testing.T) {
	run(t, func(w *world) {
		w.falsifyContexts(0, 0)
		w.overwriteUnderSnapshots()
		w.counts(clones{late: 5})
	})
}

// These clients are trusted, as all are without TLS, so no receipt shows the lie.
func TestASequenceThatDiffersBetweenWriteAndCommitLosesNothing(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "understated", []byte("old"))
		w.falsifyContexts(1<<60, 0)
		w.save(w.a, "inflated", []byte("old"))
		w.mkdir(w.b, ".snap/s")
		w.falsifyContexts(0, 1<<60)
		w.patch("understated", "new")
		w.Net.SetHook(nil)
		w.patch("inflated", "new")
		w.patch("understated", "end")
		w.lasts(map[string]string{".snap/s/understated": "old", ".snap/s/inflated": "old", "understated": "end", "inflated": "new"})
	})
}

func TestAWriteThatIsSentAgainTakesTheNewContext(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "f", []byte("old"))
		var sequence atomic.Uint64
		intercept(w, wire.Write, func(request *pb.WriteRequest, _ simnet.Call) simnet.Fate {
			sequence.Store(request.Context.GetSequence())
			return simnet.Fate{DropRequest: request.Version.Number == 2}
		})
		f := w.open(w.a, "f", os.O_RDWR)
		w.write(f, 0, []byte("n"))
		closed := background(func() error { return f.Close(w.ctx) })
		time.Sleep(10 * time.Millisecond)
		s, err := w.b.CreateSnapshot(w.ctx, client.Root, "s", client.SnapshotOptions{})
		w.ok(err)
		w.ok(closed())
		w.equal("the sequence of the last write", sequence.Load(), s.Sequence)
		w.lasts(map[string]string{".snap/s/f": "old", "f": "nld"})
	})
}

// In each of these, something other than the overwritten record still names the base.
func TestPitfallAnOverwriteDropsABaseThatIsStillNamed(t *testing.T) {
	place := func(name string) client.Place { return client.Place{Dir: client.Root, Name: name} }
	ways := map[string]func(*world, client.Snapshot) (holder string){
		"truncation": func(w *world, _ client.Snapshot) string {
			f := w.open(w.a, "f", os.O_RDWR)
			w.ok(f.Truncate(w.ctx, 2))
			w.ok(f.Close(w.ctx))
			w.patch("f", "n")
			return ".snap/s/f"
		},
		"rollback": func(w *world, s client.Snapshot) string {
			w.ok(w.a.FS().Unlink(w.ctx, "f"))
			w.ok(second(w.a.Rollback(w.ctx, place("f"), s, client.RestoreOptions{})))
			w.patch("f", "n")
			return ".snap/s/f"
		},
		"clone": func(w *world, s client.Snapshot) string {
			w.ok(w.a.Clone(w.ctx, place("f"), s, place("g"), client.RestoreOptions{}))
			w.ok(w.a.FS().Rmdir(w.ctx, ".snap/s"))
			w.patch("g", "n")
			return "f"
		},
	}
	for name, way := range ways {
		for contexts, want := range map[string]clones{"true": {byContext: 1}, "zero": {late: 1}} {
			t.Run(name+" with "+contexts+" contexts", func(t *testing.T) {
				run(t, func(w *world) {
					if contexts == "zero" {
						w.falsifyContexts(0, 0)
					}
					w.save(w.a, "f", []byte("old"))
					s, err := w.b.CreateSnapshot(w.ctx, client.Root, "s", client.SnapshotOptions{})
					w.ok(err)
					w.lasts(map[string]string{way(w, s): "old"})
					w.counts(want)
				})
			})
		}
	}
}
