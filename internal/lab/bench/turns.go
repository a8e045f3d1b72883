package bench

import (
	"slices"
	"time"
)

// Control is the name of a phase that repeats the first. The ratio between those
// two is noise, against which to judge the others.
const Control = "control"

// baseline measures the phase that others are compared with, and its control.
func (r *run) baseline(name string, c Config) {
	r.measure(name, c)
	r.measure(Control, c)
}

// inTurns has round measure the same phases c.Rounds times, and pools those of
// one name. A slow spell of the machine then falls on all of them alike.
func (r *run) inTurns(c Config, round func(Config) error) (err error) {
	first := len(r.result.Phases)
	for i := 0; i < c.Rounds && err == nil && r.ctx.Err() == nil; i++ {
		err = round(c)
		c.Seed++
	}
	var pooled []*Phase
	for _, part := range r.result.Phases[first:] {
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
	both.Usage, both.Status = p.Usage, next.Status
	for role, usage := range next.Usage {
		both.Usage[role] = both.Usage[role].plus(usage)
	}
	return both
}
