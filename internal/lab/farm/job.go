package farm

import (
	"cmp"
	"errors"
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
	// publishLead is how long before its phase a file is published.
	publishLead = 2 * time.Second
	// longestExcused is a pause that costs no client its session.
	longestExcused = wire.FenceAfter * 2 / 3
)

func (p *Plan) hasTasks() bool {
	return slices.ContainsFunc(p.Phases, func(phase Phase) bool { return phase.Task || phase.Tasks > 0 || phase.Publish })
}

func (p *Plan) jobDir() string { return path.Join(p.Root, "job") }

// order is a task that a client is to run. Tasks are numbered in the order of their times.
type order struct {
	number int
	at     time.Time
	pinned bool
}

// orders returns those of one client, and how many all have.
func (p *Plan) orders(client int) (own []order, count int) {
	random := p.random(taskStream)
	for i, phase := range p.Phases {
		give := func(to int, at time.Time) {
			if to == client {
				own = append(own, order{count, at, phase.Pin})
			}
			count++
		}
		if phase.Task {
			// Clients that share a machine save into different shots.
			runners := min(cmp.Or(phase.Only, p.Clients), p.Clients)
			for _, k := range random.Perm(runners) {
				give(k*p.Clients/runners, p.begin(i))
			}
		}
		for at := range p.arrivals(random, i, phase.Tasks) {
			give(random.IntN(p.Clients), at)
		}
	}
	return own, count
}

// publishJob uses the library even on a mount, which would take minutes over a large catalog.
func (p *player) publishJob(config ClientConfig) error {
	if p.index != 0 || !p.hasTasks() {
		return nil
	}
	c, err := config.connect(p.ctx)
	if err != nil {
		return err
	}
	_, tasks := p.orders(0)
	if err = c.FS().MkdirAll(p.ctx, p.Root, 0o700); err == nil {
		err = p.Job.Publish(newLibraryFiles(p.ctx, c), p.jobDir(), tasks)
	}
	return errors.Join(err, c.Close(p.ctx))
}

func (p *player) publishAll() {
	for i, phase := range p.Phases {
		if due := p.begin(i).Add(-publishLead); phase.Publish && p.index == 0 && p.until(due) {
			err := p.Job.AddToCatalog(p.tree.files, p.jobDir(), i)
			p.done(opPublish, due, true)
			p.noteFailure(err, due)
		}
	}
}

func (p *player) runTasks() {
	own, _ := p.orders(p.index)
	for _, o := range own {
		if p.until(o.at) {
			err := bench.Task{Job: p.Job, Dir: p.jobDir(), Number: o.number}.RunOn(p.ctx, p.tree.files, o.pinned)
			p.done(opTask, o.at, true)
			p.noteFailure(err, o.at)
		}
	}
}

// checkFrames reads what the next client's tasks have saved. It also fails if they outlast the plan.
func (p *player) checkFrames() {
	next, _ := p.orders((p.index + 1) % p.Clients)
	for _, o := range next {
		p.noteFailure(p.Job.CheckFrame(p.tree.files, p.jobDir(), o.number), o.at)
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
