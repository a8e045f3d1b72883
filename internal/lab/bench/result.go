package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const (
	mib = 1 << 20
	gib = 1 << 30
)

// ResultFormat is raised when a key of the JSON changes its meaning.
const ResultFormat = 1

// Result is the outcome of a run, and the form of its JSON.
type Result struct {
	Format   int      `json:"format"`
	Label    string   `json:"label"`
	Clients  int      `json:"clients"`
	Config   Config   `json:"config"`
	Headline string   `json:"headline"`         // The operation that the scenario is about.
	Harmed   string   `json:"harmed,omitempty"` // The node that was made to fail.
	Phases   []*Phase `json:"phases"`
	Checked  int64    `json:"checked"`
	Wrong    int      `json:"wrong"`
	Failed   int      `json:"failed"`
	Problems []string `json:"problems,omitempty"` // The first few wrong answers, and then the first few failures.

	// Sequential says that one operation ran at a time. Its median matters then, and not its p99.
	Sequential bool `json:"sequential,omitempty"`
}

// Phase is a stretch of time under one set of conditions. Where a scenario has
// several, the first is the one to compare the others with.
type Phase struct {
	Name        string             `json:"name"`
	Seconds     float64            `json:"seconds"`
	Ops         map[string]Stats   `json:"ops"`
	Usage       map[string]Usage   `json:"usage,omitempty"`  // By role.
	Status      *Status            `json:"status,omitempty"` // At its end.
	Figures     map[string]float64 `json:"figures,omitempty"`
	Series      []Point            `json:"series,omitempty"`
	SnapshotsAt []float64          `json:"snapshots_at,omitempty"` // Seconds into the phase.

	timings
}

// Status is what the servers say that they hold.
type Status struct {
	Healthy     bool   `json:"healthy"`
	Snapshots   uint64 `json:"snapshots"`
	TrimBacklog uint64 `json:"trim_backlog"`
	StoredBytes uint64 `json:"stored_bytes"`
	DiskBytes   uint64 `json:"disk_bytes"`
}

// Stats sums up one kind of operation, failed ones included.
type Stats struct {
	Count        int     `json:"count"`
	Bytes        int64   `json:"bytes"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	P999         float64 `json:"p999_ms"`
	Max          float64 `json:"max_ms"`
	PerSecond    float64 `json:"per_second"`
	MiBPerSecond float64 `json:"mib_per_second"`
}

// Point sums up the saves that fell due in one step of time.
type Point struct {
	At float64 `json:"at"`
	Stats
}

// Servers sums the usage of all that is not a mount.
func (p *Phase) Servers() (sum Usage) {
	for role, usage := range p.Usage {
		if role != roleMount {
			sum.CPUSeconds += usage.CPUSeconds
			sum.DiskBytes += usage.DiskBytes
		}
	}
	return sum
}

// WriteTable prints the result for people. The last line is for scripts too:
// "p99 save: 12.345 ms", of the scenario's headline operation. Of several phases
// it takes the worst, leaving out the first and its control.
func (r *Result) WriteTable(out io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s on %s, %d clients, fsync before close: %t\n", r.Config.Scenario, r.Label, r.Clients, r.Config.Fsync)
	if r.Harmed != "" {
		fmt.Fprintln(&text, "harmed:", r.Harmed)
	}
	for _, phase := range r.Phases {
		phase.writeTable(&text, r.Phases[0])
	}
	text.WriteString("\n")
	for _, problem := range r.Problems {
		fmt.Fprintln(&text, "problem:", problem)
	}
	if r.Clients == 1 {
		text.WriteString("with one client, answers are checked by the client that saved them\n")
	}
	fmt.Fprintf(&text, "%d answers checked, %d wrong; %d operations failed\n", r.Checked, r.Wrong, r.Failed)
	worst := 0.0
	for i, phase := range r.Phases {
		if i > 0 && phase.Name != Control || len(r.Phases) == 1 {
			worst = max(worst, phase.Ops[r.Headline].P99)
		}
	}
	if worst > 0 {
		fmt.Fprintf(&text, "p99 %s: %.3f ms\n", r.Headline, worst)
	}
	_, err := io.WriteString(out, text.String())
	return err
}

func (p *Phase) writeTable(text *strings.Builder, first *Phase) {
	fmt.Fprintf(text, "\n%s, %.1f s\n", p.Name, p.Seconds)
	if len(p.Ops) > 0 {
		fmt.Fprintf(text, "  %-16s %8s %9s %8s %9s %9s %9s %9s\n", "", "count", "a second", "MiB/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	}
	for _, op := range slices.Sorted(maps.Keys(p.Ops)) {
		s := p.Ops[op]
		fmt.Fprintf(text, "  %-16s %8d %9.1f %8.1f %9.2f %9.2f %9.2f %9.2f", op, s.Count, s.PerSecond, s.MiBPerSecond, s.P50, s.P99, s.P999, s.Max)
		if before := first.Ops[op]; p != first && before.P99 > 0 && (op == opSave || op == opSnapshot) {
			fmt.Fprintf(text, "  (p99 x%.2f)", s.P99/before.P99)
		}
		text.WriteString("\n")
	}
	for _, role := range slices.Sorted(maps.Keys(p.Usage)) {
		u := p.Usage[role]
		fmt.Fprintf(text, "  %s: %.2f s of CPU, %.0f MiB to disk, largest process %.0f MiB\n",
			role, u.CPUSeconds, float64(u.DiskBytes)/mib, float64(u.PeakBytes)/mib)
	}
	if saves, servers := p.Ops[opSave], p.Servers(); saves.Count > 0 && len(p.Usage) > 0 && p.Ops[opStream].Count == 0 {
		fmt.Fprintf(text, "  servers: %.2f ms of CPU a save, %.2f s a GiB; %.2f bytes to disk a byte saved\n",
			servers.CPUSeconds*1000/float64(saves.Count), servers.CPUSeconds*gib/float64(saves.Bytes),
			float64(servers.DiskBytes)/float64(saves.Bytes))
	}
	if s := p.Status; s != nil {
		fmt.Fprintf(text, "  at the end: healthy %t, %d snapshots, trim backlog %d, %.0f MiB stored in %.0f\n",
			s.Healthy, s.Snapshots, s.TrimBacklog, float64(s.StoredBytes)/mib, float64(s.DiskBytes)/mib)
	}
	for _, name := range slices.Sorted(maps.Keys(p.Figures)) {
		fmt.Fprintf(text, "  %s: %.6g\n", name, p.Figures[name])
	}
}
