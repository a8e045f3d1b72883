package farm

import (
	"log/slog"
	"path"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// Clients read an asset from readLead until lastReadLead before it is republished, so that
	// their terms are running then. They read it again from rereadAfter on, within a second.
	readLead     = wire.LeaseTerm * 7 / 10
	lastReadLead = 2 * pauseLead
	rereadAfter  = time.Second
	// longestExcused is a pause that costs no client its session.
	longestExcused = wire.FenceAfter * 2 / 3
)

func (p *Plan) hasTasks() bool {
	return slices.ContainsFunc(p.Phases, func(phase Phase) bool { return phase.Task })
}

func (p *Plan) jobDir() string { return path.Join(p.Root, "job") }

// taskNumber gives each task of a run its own. Clients that share a machine save into different shots.
func (p *Plan) taskNumber(phase, client int) int {
	earlier := 0
	for _, before := range p.Phases[:phase] {
		if before.Task {
			earlier++
		}
	}
	return (earlier*p.trees()+p.treeOf(client))*clientsPerTree + p.memberOf(client)
}

func (p *player) publishJob() error {
	if !p.hasTasks() {
		return nil
	}
	return p.Job.Publish(p.tree.files, p.jobDir(), p.taskNumber(len(p.Phases), 0))
}

func (p *player) runTasks() {
	for i, phase := range p.Phases {
		if phase.Task && p.until(p.begin(i)) {
			err := bench.Task{Job: p.Job, Dir: p.jobDir(), Number: p.taskNumber(i, p.index)}.RunOn(p.ctx, p.tree.files, phase.Pin)
			p.done(opTask, p.begin(i), true)
			p.noteFailure(err, p.begin(i))
		}
	}
}

// checkFrames reads what the next client's tasks have saved. It also fails if they outlast the plan.
func (p *player) checkFrames() {
	for i, phase := range p.Phases {
		if phase.Task {
			p.noteFailure(p.Job.CheckFrame(p.tree.files, p.jobDir(), p.taskNumber(i, (p.index+1)%p.Clients)), p.begin(i))
		}
	}
}

// noteFailure is for the calls that the judge does not see. It counts during a pause too.
func (p *player) noteFailure(err error, due time.Time) {
	if err != nil {
		slog.Error("a task failed, or had a wrong answer", "client", p.index, "error", err)
		p.count(opFailed, due)
	}
}

// republishAll leaves it to the judge to see that every later read has the new asset.
func (p *player) republishAll() {
	var pulses []time.Time
	for i, phase := range p.Phases {
		if phase.Republish {
			pulses = append(pulses, p.pulses(i)...)
		}
	}
	name, random := p.assetName(0), p.newRandom()
	within := func(span time.Duration) time.Duration { return time.Duration(random.Int64N(int64(span))) }
	p.tasks.Go(func() {
		for _, pulse := range pulses {
			if due := pulse.Add(within(readLead-lastReadLead) - readLead); p.until(due) {
				p.done(opRead, due, p.assets.peek(name))
			}
			if due := pulse.Add(rereadAfter + within(time.Second)); p.until(due) {
				p.done(opReread, due, p.assets.peek(name))
			}
		}
	})
	if w := p.publisher; w != nil {
		p.tasks.Go(func() {
			for _, pulse := range pulses {
				if p.until(pulse) {
					w.stream(w.own("new"))
					w.rename(w.own("new"), name)
					p.done(opRepublish, pulse, !w.failed)
				}
			}
		})
	}
}
