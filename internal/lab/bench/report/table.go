// Package report turns the JSON of benchmark runs into tables and plots. It
// drops no run: where there are several, it shows their range.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/realmfs/realmfs/internal/lab/bench"
)

// Load reads results, in the order given.
func Load(files []string) ([]*bench.Result, error) {
	results := make([]*bench.Result, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		results[i] = &bench.Result{}
		if err := json.Unmarshal(text, results[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		if results[i].Format != bench.ResultFormat || slices.Contains(results[i].Phases, nil) {
			return nil, fmt.Errorf("%s is not the output of this version's 'bench --json'", file)
		}
	}
	return results, nil
}

// figures calls emit for what is worth comparing in a phase.
func figures(result *bench.Result, phase *bench.Phase, emit func(name string, value float64)) {
	if s, ok := phase.Ops[result.Headline]; ok {
		emit("p50 "+result.Headline+", ms", s.P50)
		emit("p99 "+result.Headline+", ms", s.P99)
		emit("p99.9 "+result.Headline+", ms", s.P999)
		emit("longest "+result.Headline+", ms", s.Max)
		emit("done a second", s.PerSecond)
		if s.Bytes > 0 {
			emit("MiB/s", s.MiBPerSecond)
		}
	}
	for _, op := range []string{"save", "snapshot", "snapshot-read", "read"} {
		if s, ok := phase.Ops[op]; ok && op != result.Headline {
			emit("p99 "+op+", ms", s.P99)
		}
	}
	if saves, cpu := phase.Ops["save"], phase.Servers().CPUSeconds; result.Config.Saturate && saves.Count > 0 && cpu > 0 {
		emit("server CPU a save, ms", cpu*1000/float64(saves.Count))
		emit("server CPU a GiB, s", cpu*(1<<30)/float64(saves.Bytes))
	}
	for _, role := range slices.Sorted(maps.Keys(phase.Usage)) {
		if scenario := result.Config.Scenario; scenario == "memory" || scenario == "soak" {
			emit("largest "+role+", MiB", float64(phase.Usage[role].PeakBytes)/(1<<20))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(phase.Figures)) {
		emit(strings.ReplaceAll(name, "_", " "), phase.Figures[name])
	}
}

// A grid holds the value of every run, by row and label. Both keep the order in which they came.
type grid[Row comparable] struct {
	labels []string
	rows   []Row
	cells  map[Row]map[string][]float64
}

func (g *grid[Row]) add(at Row, label string, value float64) {
	if g.cells == nil {
		g.cells = map[Row]map[string][]float64{}
	}
	if g.cells[at] == nil {
		g.rows, g.cells[at] = append(g.rows, at), map[string][]float64{}
	}
	if !slices.Contains(g.labels, label) {
		g.labels = append(g.labels, label)
	}
	g.cells[at][label] = append(g.cells[at][label], value)
}

// Table writes Markdown with a column for each label. A cell is the median of
// that label's runs, and their range. Ratios are of the first label to each other.
func Table(out io.Writer, results []*bench.Result) error {
	type row struct{ where, figure string }
	var g grid[row]
	for _, result := range results {
		add := func(at row, value float64) { g.add(at, result.Label, value) }
		for _, phase := range result.Phases {
			where := result.Config.Scenario
			if len(result.Phases) > 1 {
				where += ": " + phase.Name
			}
			figures(result, phase, func(name string, value float64) { add(row{where, name}, value) })
		}
		add(row{result.Config.Scenario, "wrong answers"}, float64(result.Wrong))
		add(row{result.Config.Scenario, "failed operations"}, float64(result.Failed))
	}

	labels, rows, cells := g.labels, g.rows, g.cells
	heads := append([]string{"scenario", "figure"}, labels...)
	for _, label := range labels[1:] {
		heads = append(heads, labels[0]+" / "+label)
	}
	lines := []string{"| " + strings.Join(heads, " | ") + " |", "|---|---|" + strings.Repeat("--:|", len(heads)-2)}
	for i, at := range rows {
		line := []string{at.where, at.figure}
		if i > 0 && rows[i-1].where == at.where {
			line[0] = ""
		}
		for _, label := range labels {
			line = append(line, spread(cells[at][label]))
		}
		for _, label := range labels[1:] {
			line = append(line, ratio(cells[at][labels[0]], cells[at][label]))
		}
		lines = append(lines, "| "+strings.Join(line, " | ")+" |")
	}
	_, err := fmt.Fprintln(out, strings.Join(lines, "\n"))
	return err
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func spread(values []float64) string {
	if len(values) == 0 {
		return ""
	}
	text := number(median(values))
	if low, high := slices.Min(values), slices.Max(values); low != high {
		text += fmt.Sprintf(" (%s–%s)", number(low), number(high))
	}
	return text
}

func ratio(above, below []float64) string {
	if len(above) == 0 || len(below) == 0 || median(above) == 0 || median(below) == 0 {
		return ""
	}
	return number(median(above) / median(below))
}

// number keeps three digits, or more if they are all before the point.
func number(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
