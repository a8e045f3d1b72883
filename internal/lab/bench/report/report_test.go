package report

import (
	"encoding/xml"
	"io"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/bench"
)

func result(label string, p99 float64) *bench.Result {
	stats := bench.Stats{P99: p99}
	return &bench.Result{Label: label, Headline: "save", Phases: []*bench.Phase{{
		Ops: map[string]bench.Stats{"save": stats}, Figures: map[string]float64{bench.LiveSnapshots: 1},
		Series: []bench.Point{{At: 0, Stats: stats}, {At: 1, Stats: stats}}, SnapshotsAt: []float64{0.5},
	}}}
}

func TestTableGivesMediansRangesAndRatios(t *testing.T) {
	var out strings.Builder
	err := Table(&out, []*bench.Result{result("a", 9), result("b", 40), result("a", 2), result("a", 4)})
	if want := "| p99 save, ms | 4 (2–9) | 40 | 0.1 |"; err != nil || !strings.Contains(out.String(), want) {
		t.Errorf("error %v, or no %q in:\n%s", err, want, &out)
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	for _, draw := range []func(io.Writer, []*bench.Result) error{PlotTime, PlotSnapshots} {
		var out strings.Builder
		if err := draw(&out, []*bench.Result{result("<a>", 0), result("b", 4000)}); err != nil {
			t.Fatal(err)
		}
		if err := xml.Unmarshal([]byte(out.String()), new(struct{})); err != nil || strings.Contains(out.String(), "Inf") {
			t.Errorf("%v:\n%s", err, &out)
		}
	}
}
