package engine

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// checkCatalog compares the catalog with one that is made afresh.
func (r *rig) checkCatalog() {
	r.t.Helper()
	r.mu.RLock()
	defer r.mu.RUnlock()
	afresh := newCatalog()
	for id, s := range r.segments {
		twin := &segment{usage: s.usage, size: s.size, end: s.end, sealed: s.sealed, unread: s.unread, inherited: s.inherited, failures: s.failures}
		if afresh.update(id, twin); twin.entry != s.entry {
			r.t.Fatalf("segment %x is entered as %+v; want %+v", id, s.entry, twin.entry)
		}
	}
	sums := func(c catalog) [5]int {
		return [5]int{int(c.stored), int(c.garbage), len(c.unsealed), c.inherited.Len(), c.fresh.Len()}
	}
	if got, want := sums(r.catalog), sums(afresh); got != want {
		r.t.Fatalf("the catalog's sums and counts are %v; want %v", got, want)
	}
}

func TestASurveyLooksAtFewOfManySegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 0)
		r.imagine(30_000, 0.2)
		if plan := r.survey(false); plan.victim != 0 || plan.surveyed > maxSurveyed {
			t.Errorf("before any segment has settled, the plan is %+v", plan)
		}
		time.Sleep(settleFor)
		plan := r.survey(false)
		if plan.victim == 0 || plan.surveyed != 1 {
			t.Fatalf("the plan is %+v", plan)
		}
		for id, s := range r.segments {
			if s.data < r.segments[plan.victim].data {
				t.Fatalf("segment %x has less to copy than %x", id, plan.victim)
			}
		}
		r.checkCatalog()
	})
}

func TestASegmentThatFailedIsFoundBehindManyThatAreNotWorthCompacting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 0)
		r.imagine(4*maxSurveyed, 0.8)
		r.segments[7].data, r.segments[7].failures = 1<<20, 2
		r.catalog.update(7, r.segments[7])
		time.Sleep(settleFor)
		if plan := r.survey(false); plan.victim != 7 {
			t.Errorf("the plan is %+v", plan)
		}
	})
}

func TestAStartMeasuresOnlyTheNewestSegments(t *testing.T) {
	var stats atomic.Int64
	r := newRig(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, ".seg") {
			stats.Add(1)
		}
		return nil
	})), "", 0)
	const segments = alwaysMeasured + 200
	for range segments {
		r.create(100)
		must(t, r.append(&appending{}))
	}
	restart := func(wantStats int64) {
		t.Helper()
		r.close()
		stats.Store(0)
		if r.open(); stats.Load() != wantStats {
			t.Fatalf("the start measured %d segments; want %d", stats.Load(), wantStats)
		}
	}
	size := r.segments[1].size
	if restart(alwaysMeasured); r.segments[1].size != size {
		t.Errorf("a segment of %d bytes now counts for %d", size, r.segments[1].size)
	}
	// An earlier release keeps no sizes.
	must(t, r.db.DeleteRange([]byte{'z'}, []byte{'z' + 1}, pebble.NoSync))
	restart(segments)
	restart(alwaysMeasured)
	r.check()

	ids := r.ids()
	for _, id := range []segmentID{1, 2} {
		r.rewrite(r.segmentPath(id), func(data []byte) []byte { return data[:10] })
	}
	restart(alwaysMeasured)
	if err := r.checkRange(ids[0], Range{0, 100}); !errors.Is(err, ErrDamaged) {
		t.Errorf("reading a segment that was cut short gave %v", err)
	}
	must(t, r.config.FS.Remove(r.segmentPath(3)))
	restart(segments - 1)
	r.wantSound(ids[1], false)
	r.wantSound(ids[2], false)
}
