package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

func taskDefaults(rounds int, rest time.Duration) func(*Config) {
	return func(c *Config) {
		newFilesOnly(c)
		c.Rate, c.Rounds, c.Duration = 0, rounds, rest
	}
}

func tasks(r *run, c Config) error { return r.runTasks(c, []int{r.reader()}) }

func launch(r *run, c Config) error {
	var nodes []int
	for node := r.reader(); node < r.clients; node++ {
		nodes = append(nodes, node)
	}
	return r.runTasks(c, nodes)
}

// runTasks has the first client publish a job. In each round all rest for --duration,
// and then each of nodes runs a task, one at a time.
func (r *run) runTasks(c Config, nodes []int) error {
	dir := r.root + "/job"
	if err := c.Job.Publish(r.Clients[writer], dir, c.Rounds*len(nodes)); err != nil {
		return err
	}
	for round := range c.Rounds {
		sleep(r.ctx, c.Duration)
		first := round * len(nodes)
		err := r.step(taskName(round), nodes, func(w *worker, i int) error {
			t := Task{Job: c.Job, Dir: dir, Number: first + i, Fsync: c.Fsync}
			if c.Wrapper != "" {
				return w.wrap(t)
			}
			return w.timed(opTask, 0, func() error { return t.run(w.own()) })
		})
		if err != nil {
			return err
		}
		for i := range nodes {
			r.recorder.checked.Add(int64(c.Job.answers()))
			r.verdict(taskName(round), c.Job.CheckFrame(r.Clients[writer], dir, first+i))
		}
	}
	return nil
}

func taskName(round int) string {
	if ordinals := []string{"first", "second", "third"}; round < len(ordinals) {
		return ordinals[round] + " task"
	}
	return fmt.Sprint("task ", round+1)
}

// Task is one frame of a job. A process under a wrapper is given it as JSON.
type Task struct {
	Job        Job
	Mount, Dir string
	Number     int
	Fsync      bool
}

func (t Task) run(client FS) error { return t.Job.RunTask(client, t.Dir, t.Number, t.Fsync) }

// tookLabel marks the task's time among whatever the wrapper prints.
const tookLabel = "nanoseconds of the task:"

// wrap runs a task in a new process under the wrapper. It records the task's own
// time, which compares with that of an unwrapped one, and also the wrapper's.
func (w *worker) wrap(t Task) (err error) {
	if t.Mount, err = pathOn(w.own(), "."); err != nil {
		return err
	}
	if t.Mount, err = filepath.Abs(t.Mount); err != nil {
		return err
	}
	self, err := os.Executable()
	order, failure := json.Marshal(t)
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	var printed bytes.Buffer
	cmd := exec.CommandContext(w.ctx, "sh", "-c", w.config.Wrapper+` "$@"`, "sh", self, "bench", "task", string(order))
	cmd.Env = append(os.Environ(), "JOB="+filepath.Join(t.Mount, t.Dir))
	cmd.Stdout, cmd.Stderr = &printed, &printed
	start := time.Now()
	if err := w.timed(WrappedTask, 0, cmd.Run); err != nil {
		return fmt.Errorf("the wrapper: %w: %s", err, &printed)
	}
	took := numberAfter(printed.Bytes(), tookLabel, 0)
	if took == 0 {
		return fmt.Errorf("the wrapper did not run its arguments: %s", &printed)
	}
	w.recorder.add(opTask, start, time.Duration(took), 0)
	return nil
}

// RunWrapped does the task that a run has passed through its wrapper, and prints the time.
func RunWrapped(order string, out io.Writer) error {
	var t Task
	if err := errors.Join(json.Unmarshal([]byte(order), &t), t.Job.Validate()); err != nil {
		return err
	}
	start := time.Now()
	if err := t.run(Mount(t.Mount)); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, tookLabel, time.Since(start).Nanoseconds())
	return err
}
