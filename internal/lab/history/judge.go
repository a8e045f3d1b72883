package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// Options tell the judge how far to trust a record.
type Options struct {
	// Skew is the most by which the clocks of two records differ.
	Skew time.Duration
	// UnknownFaults says that faults are missing from the record. Then delays,
	// and the errors that some fault could explain, are not held against anyone.
	UnknownFaults bool
	// Roamers holds the writers that go from mount to mount to the rules of each. See judge_roamers.go.
	Roamers bool
}

// The promises, beyond P1 to P5, that a violation can name.
const (
	CloseToOpen = "close-to-open"
	Names       = "names"
	Errors      = "errors"
	Progress    = "progress"
)

// Violation is one broken promise.
type Violation struct {
	// Promise names the judge's rule, and Breaks has the ids in docs/promises.md that it counts against.
	Promise string   `json:"promise"`
	Breaks  []string `json:"breaks"`
	At      Time     `json:"at"`
	Text    string   `json:"text"`
	// Faults tells of those that were in force or settling, the latest last.
	Faults []string `json:"faults,omitempty"`
}

// Report is the verdict, and how much it rests on.
type Report struct {
	Violations []Violation    `json:"violations"`
	Checked    map[string]int `json:"checked"`
	Faults     map[string]int `json:"faults"`
	Excused    map[string]int `json:"excused_errors"` // By errno.
	// SlowestSnapshot is the longest request while only other clients were faulted.
	SlowestSnapshot time.Duration `json:"slowest_snapshot_ns"`
	// CalmWait and MinorityWait show how near the run came to the two limits of a wait.
	CalmWait     Wait `json:"calm_wait"`
	MinorityWait Wait `json:"minority_wait"`
}

// What Report.Checked counts.
const (
	CheckedSnapshots   = "snapshots"
	checkedReviews     = "readings of snapshots"
	checkedElsewhere   = "snapshots read on several mounts"
	CheckedDespite     = "snapshots made while only other clients were faulted"
	checkedCalls       = "calls by writers"
	CheckedChildren    = "children that closed an inherited descriptor"
	checkedPeeks       = "readings of live files"
	checkedListings    = "listings"
	checkedAudits      = "readings of the final tree"
	checkedLostWriters = "writers whose unconfirmed writes a fence dropped"
)

// maxPerPromise keeps one bug from drowning out another.
const maxPerPromise = 10

type judge struct {
	Options
	report    Report
	found     map[breach]int
	events    []*Event // By start.
	writers   []*writer
	byName    map[string]*writer
	snapshots map[string]*snapshot
	stages    map[string]*stage
	reels     map[string]*reel
	faults    *faults
}

// Judge compares a record with the promises. An error means that the record
// itself is unsound.
func Judge(events []*Event, options Options) (*Report, error) {
	j := &judge{
		Options: options, found: map[breach]int{}, byName: map[string]*writer{}, snapshots: map[string]*snapshot{},
		report: Report{Checked: map[string]int{}, Faults: map[string]int{}, Excused: map[string]int{}},
		events: slices.SortedStableFunc(slices.Values(events), func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) }),
	}
	if err := j.index(); err != nil {
		return nil, fmt.Errorf("the record cannot be judged: %w", err)
	}
	j.faults = newFaults(j.events, j.Skew)
	for _, e := range j.events {
		j.judgeEvent(e)
	}
	for _, w := range j.writers {
		j.judgeOrder(w)
		j.judgeFences(w)
	}
	for _, name := range slices.Sorted(maps.Keys(j.stages)) {
		j.judgeStageOrder(j.stages[name])
		j.judgeRefusal(j.stages[name])
	}
	for _, name := range slices.Sorted(maps.Keys(j.reels)) {
		j.judgeSchedule(j.reels[name])
	}
	j.judgeKnocks()
	j.judgeTallies()
	j.judgeIncrements()
	if err := j.judgeAreas(); err != nil {
		return nil, fmt.Errorf("the record cannot be judged: %w", err)
	}
	slices.SortStableFunc(j.report.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return &j.report, nil
}

func (j *judge) index() error {
	calls, staged, reeled := map[string][]*Event{}, map[string][]*Event{}, map[string][]*Event{}
	for _, e := range j.events {
		if e.Area != "" {
			continue
		}
		if e.Reel != "" {
			reeled[e.Reel] = append(reeled[e.Reel], e)
			continue
		}
		if e.Stage != "" {
			staged[e.Stage] = append(staged[e.Stage], e)
			continue
		}
		switch e.Kind {
		case Snapshot:
			j.snapshots[e.Name] = &snapshot{request: e, doomed: never, gone: never, final: never}
		case Delete, Review, List, Peek, Readdir, Audit, Retire, Fault, Death, Alarm, Deeds, Revoke, Knock, Tally, Grow, Shrink, Increment:
		default:
			calls[e.Who] = append(calls[e.Who], e)
			j.report.Checked[checkedCalls]++
			if e.Kind == Spawn {
				j.report.Checked[CheckedChildren]++
			}
		}
	}
	j.stages, j.reels = map[string]*stage{}, map[string]*reel{}
	for name, events := range reeled {
		j.reels[name] = newReel(name, events)
	}
	for name, events := range staged {
		s, err := newStage(name, events)
		if err != nil {
			return err
		}
		j.stages[name] = s
	}
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		w, err := newWriter(calls[name])
		if err != nil {
			return err
		}
		w.followed = w.roams && j.Roamers
		j.writers, j.byName[name] = append(j.writers, w), w
	}
	for _, e := range j.events {
		if w := j.byName[e.Name]; w != nil && e.Kind == Retire {
			w.retired = min(w.retired, e.Start)
		} else if s := j.snapshots[e.Name]; s != nil {
			s.note(e)
		}
	}
	return nil
}

func (j *judge) judgeEvent(e *Event) {
	switch {
	case e.Area != "":
		return // See judgeAreas.
	case e.Stage != "":
		j.judgeStageEvent(e)
		return
	case e.Reel != "":
		j.judgeReelEvent(e)
		return
	case e.Kind == Fault:
		j.report.Faults[e.Name]++
		return
	case e.Kind == Death || e.Kind == Revoke || e.Kind == Knock:
		return
	case e.Kind == Deeds:
		j.judgeDeeds(e)
		return
	case e.Kind == Alarm:
		j.violated(e.Name, e.Start, "%s", e.Data)
		return
	case e.Mount == Restored:
		j.judgeRestored(e)
		return
	case e.End >= never:
		return
	case e.Kind == Peek && (e.Err == "" || e.Err == "ENOENT"):
		j.judgePeek(e)
	case e.Kind == Grow && (e.Err == "" || e.Err == "EDQUOT"):
		j.judgeGrowth(e)
	case e.Err != "":
		j.judgeError(e)
	case e.Kind == Review:
		j.judgeReview(e)
	case e.Kind == List:
		j.judgeList(e)
	case e.Kind == Readdir:
		j.judgeReaddir(e)
	case e.Kind == Audit:
		j.report.Checked[checkedAudits]++
		j.judgeTree(e, &snapshot{request: e, final: e.End})
	}
	j.judgeDelay(e)
}

// breach is a kind of violation. Each kind has its own places in a report.
type breach struct {
	rule string
	ids  string // Which of the rule's promises are broken, if that is known.
	call Kind   // Set for delays, so that slow readings of trees hide no other call.
}

func (j *judge) violated(rule string, at Time, format string, args ...any) {
	j.breached(breach{rule: rule}, at, format, args...)
}

func (j *judge) breached(b breach, at Time, format string, args ...any) {
	if j.found[b]++; j.found[b] <= maxPerPromise {
		breaks := strings.Fields(cmp.Or(b.ids, promisesOfRules()[b.rule], b.rule))
		j.report.Violations = append(j.report.Violations, Violation{b.rule, breaks, at, fmt.Sprintf(format, args...), j.faultsAround(at)})
	}
}

func (j *judge) faultsAround(at Time) (lines []string) {
	const most = 6
	for _, e := range j.events {
		if e.Kind != Fault && e.Kind != Death || e.Start > at.add(j.Skew) || e.End.add(settle) < at {
			continue
		}
		what := fmt.Sprint(e.Name, " ", e.Nodes)
		if e.Kind == Death {
			what = "death of " + e.Mount
		}
		lines = append(lines, fmt.Sprintf("%v to %v: %s", e.Start, e.End, what))
	}
	return lines[max(0, len(lines)-most):]
}

func (v Violation) String() string {
	lines := append([]string{fmt.Sprintf("VIOLATION of %s at %v: %s", v.Promise, v.At, v.Text)}, v.Faults...)
	return strings.ReplaceAll(strings.Join(lines, "\n"), "\n", "\n    ")
}

// Add makes r the sum of itself and another run's report.
func (r *Report) Add(other *Report) {
	r.Violations = append(r.Violations, other.Violations...)
	r.SlowestSnapshot = max(r.SlowestSnapshot, other.SlowestSnapshot)
	r.CalmWait.note(other.CalmWait)
	r.MinorityWait.note(other.MinorityWait)
	add := func(to *map[string]int, from map[string]int) {
		if *to == nil {
			*to = map[string]int{}
		}
		for key, count := range from {
			(*to)[key] += count
		}
	}
	add(&r.Checked, other.Checked)
	add(&r.Faults, other.Faults)
	add(&r.Excused, other.Excused)
}

// Print writes the report for people.
func (r *Report) Print(to io.Writer) error {
	var text strings.Builder
	table := func(title string, counts map[string]int) {
		if len(counts) > 0 {
			fmt.Fprintln(&text, title)
		}
		for _, key := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(&text, "  %9d  %s\n", counts[key], key)
		}
	}
	table("Faults injected", r.Faults)
	table("Checked", r.Checked)
	table("Errors that a fault explains", r.Excused)
	if r.SlowestSnapshot > 0 {
		fmt.Fprintf(&text, "Slowest snapshot while only other clients were faulted: %v\n", r.SlowestSnapshot.Round(time.Millisecond))
	}
	r.CalmWait.print(&text, CalmLimit)
	r.MinorityWait.print(&text, MinorityLimit)
	for _, v := range r.Violations {
		fmt.Fprintln(&text, v)
	}
	fmt.Fprintln(&text, r.Summary())
	_, err := io.WriteString(to, text.String())
	return err
}

// Summary is the report in one line.
func (r *Report) Summary() string {
	faults := 0
	for _, count := range r.Faults {
		faults += count
	}
	return fmt.Sprintf("%d faults, %d snapshots checked, %d violations", faults, r.Checked[CheckedSnapshots], len(r.Violations))
}
