package bench

import (
	"math"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// callsFigure begins the names of the figures that count a client's calls to servers.
const callsFigure = "calls"

// A callCounter is an FS that may know its calls to servers, by method.
type callCounter interface{ calls() map[string]uint64 }

// calls returns nil unless the mount is one of realmfs. Opening its root may itself take a call.
func (m Mount) calls() map[string]uint64 {
	counters, _ := control.Counters(string(m))
	return counters.Calls
}

func (l library) calls() map[string]uint64 { return l.client.Counters().Calls }

func callsOf(client FS) map[string]uint64 {
	if counter, ok := client.(callCounter); ok {
		return counter.calls()
	}
	return nil
}

func launchDefaults(c *Config) {
	newFilesOnly(c)
	c.Rate, c.Duration = 0, 5*time.Second
}

// launch has the first client publish a job. Each of the others then runs a task, one client at
// a time, and later a second. Before each round, all rest for --duration.
func launch(r *run, c Config) error {
	dir, nodes := r.root+"/job", r.Clients[min(1, r.clients-1):]
	if err := c.Job.Publish(r.Clients[0], dir, 2*len(nodes)); err != nil {
		return err
	}
	for round, name := range []string{"first task", "second task"} {
		sleep(r.ctx, c.Duration)
		calls := map[string]float64{}
		phase := r.measure(name, c, stream{rate: math.Inf(1), workers: 1, count: len(nodes), do: func(w *worker, i int) error {
			task, before := round*len(nodes)+i, callsOf(nodes[i])
			if err := w.timed(opTask, 0, func() error { return c.Job.RunTask(nodes[i], dir, task, c.Fsync) }); err != nil {
				return err
			}
			for method, count := range callsOf(nodes[i]) {
				if share := float64(count-before[method]) / float64(len(nodes)); share > 0 {
					calls[callsFigure] += share
					calls[callsFigure+"_"+method] += share
				}
			}
			r.recorder.checked.Add(int64(c.Job.answers()) + 1)
			return c.Job.CheckFrame(r.Clients[0], dir, task)
		}})
		phase.Figures = calls
	}
	return nil
}
