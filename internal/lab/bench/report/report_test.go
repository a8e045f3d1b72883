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

func TestSummaryDividesByTheBetterPeerOfEachRow(t *testing.T) {
	run := func(label string, wrong int, write, read float64) *bench.Result {
		return &bench.Result{Label: label, Headline: "run", Sequential: true, Wrong: wrong, Phases: []*bench.Phase{
			{Name: "write", Ops: map[string]bench.Stats{"run": {P50: write}}, Figures: map[string]float64{bench.Calls: 2 * write}},
			{Name: "read", Ops: map[string]bench.Stats{"run": {P50: read}}},
		}}
	}
	results := []*bench.Result{
		run("disk", 0, 1, 1), run("moosefs", 3, 10, 80), run("cephfs", 0, 20, 40), run("new", 0, 9, 10), run("new", 0, 5, 10), run("new", 0, 4, 10),
	}
	var out strings.Builder
	for _, write := range []func(io.Writer, []*bench.Result) error{Runs, Costs, Summary} {
		if err := write(&out, results); err != nil {
			t.Fatal(err)
		}
	}
	for _, want := range []string{"write 1 10 20 9/5/4", "write 2 20 40 10", "write 1 10 20 5 | 0.50 read 1 80 40 10 | 0.25", "moosefs 3+0."} {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}
