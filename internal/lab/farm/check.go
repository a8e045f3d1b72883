package farm

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// opAfterPulse picks out the saves that fell due within a second of a pulse.
const opAfterPulse = "save-after-pulse"

// Report is the outcome of a run.
type Report struct {
	Clients int `json:"clients"`
	Mounts  int `json:"mounts"`
	// Rows are in the order of the phases.
	Rows []Row `json:"rows"`
	// Trouble counts what must not happen, apart from the judge's violations.
	Trouble map[string]int  `json:"trouble"`
	Verdict *history.Report `json:"verdict"`
}

// Row sums up the operations of one kind that fell due in one phase.
type Row struct {
	Phase string `json:"phase"`
	Op    string `json:"op"`
	Count int    `json:"count"`
	// PerSecond counts those that ended in the phase, whenever they were due.
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"`
}

// Passed reports whether nothing went wrong. It says nothing of speed.
func (r *Report) Passed() bool { return len(r.Trouble)+len(r.Verdict.Violations) == 0 }

// Check merges the directories of all the machines of a run. More records, of
// faults that somebody else injected, count for every tree.
func Check(dirs, faults []string, skew time.Duration) (*Report, error) {
	plan, err := ReadPlan(dirs[0])
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs[1:] {
		if other, err := ReadPlan(dir); err != nil {
			return nil, err
		} else if !reflect.DeepEqual(plan, other) {
			return nil, fmt.Errorf("%s and %s are of different runs", dirs[0], dir)
		}
	}
	report := &Report{Clients: plan.Clients, Trouble: map[string]int{}, Verdict: &history.Report{}}
	for client := range plan.Clients {
		if plan.isMount(client) {
			report.Mounts++
		}
	}
	if err := report.summarize(plan, filesIn(dirs, timesDir)); err != nil {
		return nil, err
	}
	return report, report.judge(plan, dirs, faults, skew)
}

func filesIn(dirs []string, name string) (paths []string) {
	for _, dir := range dirs {
		entries, _ := os.ReadDir(filepath.Join(dir, name)) // A client that left nothing has not finished.
		for _, entry := range entries {
			paths = append(paths, filepath.Join(dir, name, entry.Name()))
		}
	}
	return paths
}

func (r *Report) judge(plan *Plan, dirs, more []string, skew time.Duration) error {
	faults, err := history.ReadFiles(append(filesIn(dirs, faultsDir), more...)...)
	if err != nil {
		return err
	}
	wholes, err := history.ReadFiles(filesIn(dirs, wholeDir)...)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var judges errgroup.Group
	judges.SetLimit(runtime.GOMAXPROCS(0))
	for tree := -1; tree < plan.trees(); tree++ {
		judges.Go(func() error {
			name, shared := assetsDir, faults
			if tree >= 0 {
				name, shared = treeName(tree), slices.Concat(faults, wholes)
			}
			events, err := history.ReadFiles(filesIn(dirs, name)...)
			if err != nil {
				return err
			}
			verdict, err := history.Judge(append(events, shared...), history.Options{Skew: skew})
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			for i := range verdict.Violations {
				verdict.Violations[i].Text = name + ": " + verdict.Violations[i].Text
			}
			if tree >= 0 {
				verdict.Faults = nil // They are counted once.
			}
			mu.Lock()
			defer mu.Unlock()
			r.Verdict.Add(verdict)
			return nil
		})
	}
	return judges.Wait()
}

type sample struct{ due, took time.Duration }

func readTimes(paths []string) (map[string][]sample, error) {
	samples := map[string][]sample{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		// A client that was killed leaves a torn line.
		for line := range strings.Lines(string(text[:bytes.LastIndexByte(text, '\n')+1])) {
			fields := append(strings.Fields(line), "", "", "")
			due, badDue := strconv.ParseInt(fields[1], 10, 64)
			took, badTook := strconv.ParseInt(fields[2], 10, 64)
			if err := errors.Join(badDue, badTook); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			samples[fields[0]] = append(samples[fields[0]], sample{time.Duration(due) * time.Microsecond, time.Duration(took) * time.Microsecond})
		}
	}
	return samples, nil
}

func (r *Report) summarize(plan *Plan, paths []string) error {
	samples, err := readTimes(paths)
	if err != nil {
		return err
	}
	if missing := plan.Clients - len(samples[opFinished]); missing != 0 {
		r.Trouble["clients that did not finish"] = missing
	}
	for _, op := range []string{opNoContext, opFailed, opDropped, opLost, opLate} {
		if len(samples[op]) > 0 {
			r.Trouble[op] = len(samples[op])
		}
	}
	for i, phase := range plan.Phases {
		from, to := plan.begin(i).Sub(plan.Start), plan.begin(i+1).Sub(plan.Start)
		for _, pulse := range plan.pulses(i) {
			samples[opAfterPulse] = append(samples[opAfterPulse], dueIn(samples[opSave], pulse.Sub(plan.Start), pulse.Sub(plan.Start)+time.Second)...)
		}
		for _, op := range slices.Sorted(maps.Keys(samples)) {
			if due := dueIn(samples[op], from, to); len(due) > 0 {
				row := newRow(phase.Name, op, due)
				for _, s := range samples[op] {
					if end := s.due + s.took; end >= from && end < to {
						row.PerSecond += 1 / phase.For.Seconds()
					}
				}
				r.Rows = append(r.Rows, row)
			}
		}
		if spared := phase.Pause - len(dueIn(samples[opFenced], from, to)); spared > 0 && phase.For-phase.Pulse > mustFence {
			r.Trouble["paused, and not fenced"] += spared
		}
	}
	return nil
}

func dueIn(samples []sample, from, to time.Duration) (found []sample) {
	for _, s := range samples {
		if s.due >= from && s.due < to {
			found = append(found, s)
		}
	}
	return found
}

func newRow(phase, op string, samples []sample) Row {
	slices.SortFunc(samples, func(a, b sample) int { return int(a.took - b.took) })
	rank := func(perMille int) float64 {
		return float64(samples[(len(samples)*perMille+999)/1000-1].took.Microseconds()) / 1000
	}
	return Row{Phase: phase, Op: op, Count: len(samples), P50: rank(500), P99: rank(990), P999: rank(999), Max: rank(1000)}
}

// Print writes the report for people.
func (r *Report) Print(to io.Writer) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d clients, %d of them mounts. Times are in ms, from when each operation was due.\n", r.Clients, r.Mounts)
	fmt.Fprintln(table, "PHASE\tOPERATION\tCOUNT\tA SECOND\tP50\tP99\tP99.9\tMAX")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\n", row.Phase, row.Op, row.Count, row.PerSecond, row.P50, row.P99, row.P999, row.Max)
	}
	for _, what := range slices.Sorted(maps.Keys(r.Trouble)) {
		fmt.Fprintf(table, "TROUBLE: %s: %d\n", what, r.Trouble[what])
	}
	return errors.Join(table.Flush(), r.Verdict.Print(to))
}
