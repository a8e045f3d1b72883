package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/realmfs/realmfs/internal/lab/bench"
)

// These are the labels that scripts/compare gives to what is not realmfs.
const disk = "disk"

var peers = []string{"moosefs", "cephfs"}

func rowName(result *bench.Result, phase *bench.Phase) string {
	if scenario := result.Config.Scenario; phase.Name != scenario && (!result.Sequential || scenario == "launch") {
		return scenario + ": " + phase.Name
	}
	return phase.Name
}

// times has the median of operations that ran alone, and the tail of those under load, in ms.
func times(results []*bench.Result) (g grid[string]) {
	for _, result := range results {
		for _, phase := range result.Phases {
			name := rowName(result, phase)
			if s, ok := phase.Ops[result.Headline]; ok && result.Sequential {
				g.add(name, result.Label, s.P50)
			} else if ok {
				g.add(name+" p99", result.Label, s.P99)
				g.add(name+" max", result.Label, s.Max)
			}
			if s, ok := phase.Ops[bench.WrappedTask]; ok {
				g.add(name+", wrapper", result.Label, s.P50)
			}
		}
	}
	return g
}

// layOut returns a heading and a line for each row, with what show makes of each cell.
func layOut(g grid[string], title string, show func(values []float64) string) [][]string {
	lines := [][]string{append([]string{title}, g.labels...)}
	for _, at := range g.rows {
		line := []string{at}
		for _, label := range g.labels {
			if values := g.cells[at][label]; len(values) > 0 {
				line = append(line, show(values))
			} else {
				line = append(line, "-")
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func align(out io.Writer, lines [][]string) error {
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	for _, line := range lines {
		fmt.Fprintln(table, strings.Join(line, "\t"))
	}
	return table.Flush()
}

func showMedian(values []float64) string { return number(median(values)) }

// Runs writes the time of every run, in the order given.
func Runs(out io.Writer, results []*bench.Result) error {
	return align(out, layOut(times(results), "every run, ms", func(values []float64) string {
		var all []string
		for _, value := range values {
			all = append(all, number(value))
		}
		return strings.Join(all, "/")
	}))
}

// Costs writes the medians of what one operation costs, for the systems where that is known.
func Costs(out io.Writer, results []*bench.Result) error {
	var requests, calls, cpu grid[string]
	for _, result := range results {
		for _, phase := range result.Phases {
			name := rowName(result, phase)
			if count, ok := phase.Figures[bench.KernelRequests]; ok {
				requests.add(name, result.Label, count)
			}
			if count, ok := phase.Figures[bench.Calls]; ok {
				calls.add(name, result.Label, count)
			}
			if count := phase.Ops[result.Headline].Count; count > 0 && len(phase.Usage) > 0 {
				cpu.add(name, result.Label, phase.Servers().CPUSeconds*1000/float64(count))
			}
		}
	}
	gap := [][]string{nil}
	return align(out, slices.Concat(layOut(requests, "kernel requests", showMedian), gap,
		layOut(calls, "calls to servers", showMedian), gap, layOut(cpu, "servers' CPU, ms", showMedian)))
}

// Summary writes the median times, then each realmfs's over the better peer's, and then who had problems.
func Summary(out io.Writer, results []*bench.Result) error {
	g := times(results)
	lines := layOut(g, "median, ms", showMedian)
	ours := slices.DeleteFunc(slices.Clone(g.labels), func(label string) bool { return label == disk || slices.Contains(peers, label) })
	notes := ""
	for i, at := range g.rows {
		if best := betterPeer(g.cells[at]); best != nil && len(ours) > 0 {
			notes = "After |: " + strings.Join(ours, ", ") + " over the better peer.\n"
			lines[i+1] = append(lines[i+1], "|")
			for _, label := range ours {
				lines[i+1] = append(lines[i+1], shortRatio(g.cells[at][label], best))
			}
		}
	}
	if err := align(out, lines); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "%sWrong+failed: %s.\n", notes, cmp.Or(problems(results), "none"))
	return err
}

func betterPeer(cells map[string][]float64) (best []float64) {
	for _, peer := range peers {
		if values := cells[peer]; values != nil && (best == nil || median(values) < median(best)) {
			best = values
		}
	}
	return best
}

func shortRatio(above, below []float64) string {
	if len(above) == 0 {
		return "-"
	}
	if value := median(above) / median(below); value < 10 {
		return fmt.Sprintf("%.2f", value)
	}
	return ratio(above, below)
}

// problems sums the wrong answers and failed operations of each label that had any.
func problems(results []*bench.Result) string {
	var labels []string
	wrong, failed := map[string]int{}, map[string]int{}
	for _, result := range results {
		if result.Wrong+result.Failed > 0 && !slices.Contains(labels, result.Label) {
			labels = append(labels, result.Label)
		}
		wrong[result.Label] += result.Wrong
		failed[result.Label] += result.Failed
	}
	for i, label := range labels {
		labels[i] = fmt.Sprintf("%s %d+%d", label, wrong[label], failed[label])
	}
	return strings.Join(labels, ", ")
}
