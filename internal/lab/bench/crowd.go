package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/local"
)

// bystanders is how many clients play the main job beside a crowd.
const bystanders = 2

// Crowd says where the nodes of a launch run.
type Crowd struct {
	// Machines are shell commands that run their further arguments, like "ssh node1". Each gets
	// one process with its share of the nodes. Without any, one process here has them all.
	Machines []string
	// Metas and Credential are for sessions of the library. A local cluster has its own, and issues a render credential.
	Metas      []string
	Credential string
}

func crowdDefaults(c *Config) {
	realWrites(c)
	c.Size, c.Snapshots, c.Duration, c.Warmup, c.Count, c.Rounds = 400_000, 10, 10*time.Second, time.Second, 1000, 2
}

func pinnedCrowd(r *run, c Config) error { return r.launchCrowd(c, true) }
func liveCrowd(r *run, c Config) error   { return r.launchCrowd(c, false) }

// launchCrowd plays the main job, first beside idle nodes, and then in each round until all of them have run a task.
func (r *run) launchCrowd(c Config, pinned bool) (err error) {
	keys, err := os.MkdirTemp("", "realmfs-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(keys)
	all := nodesOrder{Task: Task{Job: c.Job, Dir: r.root + "/job", Fsync: c.Fsync}, Pinned: pinned, Count: c.Count}
	if err := r.placeNodes(&all, keys); err != nil {
		return err
	}
	if err := c.Job.Publish(r.Clients[writer], all.Task.Dir, c.Rounds*all.Count); err != nil {
		return err
	}
	machines := make([]*machine, min(max(len(r.Crowd.Machines), 1), all.Count))
	defer func() {
		err = errors.Join(err, parallel(len(machines), len(machines), func(_, i int) error { return machines[i].stop() }))
	}()
	err = parallel(len(machines), len(machines), func(_, i int) (err error) {
		machines[i], err = r.startMachine(i, all.share(i, len(machines)))
		return err
	})
	if err != nil {
		return err
	}
	r.measure("before", c)
	for round := range c.Rounds {
		if err := r.launchRound(c, machines, taskName(round), round*all.Count); err != nil {
			return err
		}
	}
	r.measure(Control, c)
	return r.each(c.Rounds*all.Count, func(w *worker, i int) error {
		r.verdict("a task's frame", c.Job.CheckFrame(w.own(), all.Task.Dir, i))
		return nil
	})
}

// placeNodes makes the nodes sessions of the library, or if their count is 0, the mounts that are no bystanders.
func (r *run) placeNodes(order *nodesOrder, keys string) (err error) {
	if order.Count == 0 {
		for _, client := range r.Clients[r.clients:] {
			if mount, ok := client.(Mount); ok {
				order.Mounts, order.Count = append(order.Mounts, mount), order.Count+1
			}
		}
		if order.Count == 0 {
			return fmt.Errorf("with --count 0 this scenario needs more than %d mounts", bystanders)
		}
		return nil
	}
	order.Metas, order.Credential = r.Crowd.Metas, r.Crowd.Credential
	if cluster, failure := local.Open(r.Dir); r.Dir != "" && failure == nil {
		if order.Metas = cluster.MetaAddresses(); cluster.Authority() != "" {
			order.Credential, _, err = issue(cluster, credential.Render, keys)
		}
	} else if len(order.Metas) == 0 {
		err = errors.New("this scenario needs a realmfs cluster's --dir or --metas, or --count 0")
	}
	return err
}

func (r *run) launchRound(c Config, machines []*machine, name string, firstTask int) (err error) {
	reports := make([]nodesReport, len(machines))
	phase := r.measure(name, c, once(func(*worker) error {
		start := time.Now()
		err = parallel(len(machines), len(machines), func(_, i int) error { return machines[i].ask(firstTask, &reports[i]) })
		for _, report := range reports {
			for _, took := range report.Took {
				r.recorder.add(opTask, start, took, 0)
				r.recorder.checked.Add(int64(c.Job.answers()))
			}
		}
		return nil
	}))
	phase.Figures = map[string]float64{}
	for _, report := range reports {
		for method, count := range report.Calls {
			phase.Figures[Calls+"_"+method] += float64(count) / float64(phase.Ops[opTask].Count)
		}
		phase.Figures["nodes_cpu_seconds"] += report.CPUSeconds
		for _, problem := range report.Problems {
			r.recorder.note(problem)
		}
	}
	return err
}

// A machine is a process that runs some of a crowd's nodes. It ends when its input does.
type machine struct {
	cmd     *exec.Cmd
	orders  io.WriteCloser
	reports *json.Decoder
}

// startMachine returns once the machine's nodes are ready. If it returns a machine, that must be stopped.
func (r *run) startMachine(index int, order nodesOrder) (*machine, error) {
	self, err := os.Executable()
	prefix := "exec"
	if len(r.Crowd.Machines) > 0 {
		prefix = r.Crowd.Machines[index]
	}
	cmd := exec.CommandContext(r.ctx, "sh", "-c", prefix+` "$@"`, "sh", self, "bench", "nodes")
	cmd.Stderr = os.Stderr
	orders, inErr := cmd.StdinPipe()
	reports, outErr := cmd.StdoutPipe()
	if err = errors.Join(err, inErr, outErr); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	m := &machine{cmd, orders, json.NewDecoder(reports)}
	return m, m.ask(order, &nodesReport{})
}

func (m *machine) ask(order any, report *nodesReport) error {
	if err := errors.Join(json.NewEncoder(m.orders).Encode(order), m.reports.Decode(report)); err != nil {
		return fmt.Errorf("a machine of the crowd did not report: %w", err)
	}
	return nil
}

// stop accepts nil.
func (m *machine) stop() error {
	if m == nil {
		return nil
	}
	_ = m.orders.Close() // Wait tells what went wrong.
	return m.cmd.Wait()
}
