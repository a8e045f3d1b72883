package bench

import (
	"slices"
	"time"
)

// Control is the name of a phase that repeats the first. The ratio between those
// two is noise, against which to judge the others.
const Control = "control"

// steadyControl is how far, either way, a control may be from the first phase in
// a run whose ratios are to be trusted.
const steadyControl = 1.1

// baseline measures the phase that others are compared with, and its control.
func (r *run) baseline(name string, c Config) {
	for _, name := range r.withControl(name) {
		r.measure(name, c)
	}
}

// withControl returns a phase's name and its control's, in this round's order.
// They swap places, so that neither always follows the previous round's work.
func (r *run) withControl(name string) []string {
	if r.round%2 == 1 {
		return []string{Control, name}
	}
	return []string{name, Control}
}

// warmUp plays c's load for c.Warmup, and reports nothing. What a scenario has
// just set up or torn down is then not counted against the next phase.
// It returns the p99 save.
func (r *run) warmUp(c Config) float64 {
	if c.Duration = c.Warmup; c.Duration == 0 {
		return 0
	}
	defer r.dropLastPhase()
	return r.measure(warming, c).Ops[opSave].P99
}

// settle warms up after a large set-up until saves are about as quick as they were before it.
// A first phase that still suffered from the set-up would flatter all the others.
func (r *run) settle(c Config) {
	const wanted, mostTries, slower = 3, 20, 2
	for quick, try := 0, 0; quick < wanted && try < mostTries && r.ctx.Err() == nil; try++ {
		quick++
		if r.warmUp(c) > slower*r.freshP99 {
			quick = 0
		}
	}
}

const warming = "warm-up"

func (r *run) lastPhase() *Phase { return r.result.Phases[len(r.result.Phases)-1] }

func (r *run) dropLastPhase() { r.result.Phases = r.result.Phases[:len(r.result.Phases)-1] }

// share returns the part of some work that falls to this round.
func share[T any](r *run, all []T) []T {
	return all[len(all)*r.round/r.config.Rounds : len(all)*(r.round+1)/r.config.Rounds]
}

// inTurns has round measure the same phases c.Rounds times, and pools those of
// one name. A slow spell of the machine then falls on all of them alike.
func (r *run) inTurns(c Config, round func(Config) error) (err error) {
	first := len(r.result.Phases)
	for r.round = 0; r.round < c.Rounds && err == nil && r.ctx.Err() == nil; r.round++ {
		err = round(c)
		c.Seed++
	}
	var pooled []*Phase
	for _, part := range r.result.Phases[first:] {
		part.TurnP99s = []float64{part.Ops[r.result.Headline].P99}
		if i := slices.IndexFunc(pooled, func(p *Phase) bool { return p.Name == part.Name }); i >= 0 {
			pooled[i] = pooled[i].followedBy(part, c.Series)
		} else {
			pooled = append(pooled, part)
		}
	}
	r.result.Phases = append(r.result.Phases[:first], pooled...)
	return err
}

func (p *Phase) followedBy(next *Phase, step time.Duration) *Phase {
	t := timings{samples: p.samples, due: p.elapsed + next.due, elapsed: p.elapsed + next.elapsed}
	for op, samples := range next.samples {
		for _, s := range samples {
			s.at += p.elapsed
			t.samples[op] = append(t.samples[op], s)
		}
	}
	both := t.phase(p.Name, step)
	both.Usage, both.Status, both.Figures = p.Usage, next.Status, p.Figures
	both.TurnP99s = slices.Concat(p.TurnP99s, next.TurnP99s)
	both.Busy = (p.Busy*p.Seconds + next.Busy*next.Seconds) / both.Seconds
	for role, usage := range next.Usage {
		both.Usage[role] = both.Usage[role].plus(usage)
	}
	return both
}

// compare gives each phase its ratio to the first, and the result its control's.
func (r *Result) compare() {
	for _, phase := range r.Phases {
		first := r.Phases[0].Ops[r.Headline].P99
		if first == 0 {
			return
		}
		phase.Ratio = phase.Ops[r.Headline].P99 / first
		if phase.Name == Control {
			r.Control = phase.Ratio
		}
	}
}

// Steady reports whether the run has a control, and it is close to the first phase.
func (r *Result) Steady() bool {
	return r.Control >= 1/steadyControl && r.Control <= steadyControl
}
