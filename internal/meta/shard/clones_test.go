package shard

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// writeUnder is write with a context.
func (w *world) writeUnder(path string, sequence uint64) *pb.Version {
	step, version := w.writing(path)
	step.GetChanges().Files[0].Objects[0].Object.Sequence = sequence
	w.do(step)
	return version
}

// says checks the notices, other than to keep it, that wait for store 1 about a version.
func (w *world) says(version *pb.Version, want string) {
	w.Helper()
	var got []string
	note := func(kind string, versions ...*pb.Version) {
		if slices.ContainsFunc(versions, func(v *pb.Version) bool { return proto.Equal(v, version) }) {
			got = append(got, kind)
		}
	}
	for _, m := range w.shards {
		for _, value := range kv.Under(w.db, m.keys.queues.Uint(1)) {
			notices := kv.Decode[pb.Notices](value)
			note("clone", notices.Clone...)
			note("release", notices.Release...)
			note("unsettled", notices.Unsettled...)
			for _, overwrite := range notices.Overwrites {
				note("overwrite", overwrite.Base)
			}
		}
	}
	if strings.Join(got, ", ") != want {
		w.Errorf("the notices for version %d are %q, want %q", version.Number, got, want)
	}
}

func TestTheShardCorrectsOnlyWhereTheStoresWouldBeWrong(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	replaced := w.write("a/f")
	cloned := w.write("a/f")
	w.says(replaced, "overwrite")

	first := w.snapshot("a")
	heldByTheSecond := w.writeUnder("a/f", first.Sequence)
	w.says(cloned, "overwrite")

	// One late context costs two corrections: for its base, and then as a base itself.
	second := w.snapshot("a")
	late := w.writeUnder("a/f", first.Sequence)
	w.says(heldByTheSecond, "clone")
	expired := w.writeUnder("a/f", second.Sequence)
	w.says(late, "release")

	third := w.snapshot("a")
	w.drop(third)
	w.writeUnder("a/f", third.Sequence)
	w.says(expired, "release")

	totals := w.shards[w.ino("a").Shard()].totals
	if totals.ContextClones != 1 || totals.LateClones != 1 || totals.NeedlessClones != 1 || totals.ExpiredClones != 1 {
		t.Errorf("each kind of clone should be counted once: %v", totals)
	}
	w.drop(first)
	w.says(cloned, "overwrite, release")
}

func TestABaseThatItsSessionCanStillCommitIsNotLeftToTheStores(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	var versions []*pb.Version
	for range 2 {
		step, version := w.writing("a/f")
		step.GetChanges().Settled = 0
		w.do(step)
		versions = append(versions, version)
	}
	w.says(versions[0], "unsettled")
}

// The base loses its last name in the first file of a commit, and gets a new one in the second.
func TestAVersionThatOneCommitDropsAndNamesAgainIsKept(t *testing.T) {
	for way, want := range map[string]string{"overwritten": "clone", "truncated": ""} {
		t.Run(way, func(t *testing.T) {
			w := newWorld(t)
			w.mkdir("a")
			step, base := w.writing("a/f")
			step.GetChanges().Settled = 0
			w.do(step)

			step, _ = w.writing("a/f")
			again, _ := w.writing("a/g")
			changes, other := step.GetChanges(), again.GetChanges().Files[0]
			if way == "truncated" {
				changes.Files[0].Objects, changes.Files[0].Size = nil, 0
			}
			other.Objects[0].Object.Version = base
			changes.Files = append(changes.Files, other)
			w.do(step)
			w.says(base, want)
		})
	}
}
