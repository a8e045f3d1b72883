package bench

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// These figures are means over the operations of a step.
const (
	Calls          = "calls" // To servers, with heartbeats and others that go on all the time.
	KernelRequests = "kernel_requests"
)

// writer is the client that writes in a sequential scenario.
const writer = 0

// reader returns the client that reads and checks there: another, if there is one.
func (r *run) reader() int { return min(1, r.clients-1) }

// step adds a phase in which each of clients in turn does one operation, which do must time.
// The caller checks the answers afterwards, so that the phase's counts and CPU leave that out.
// A step that fails adds no phase, because its time would flatter the file system.
func (r *run) step(name string, clients []int, do func(w *worker, i int) error) (err error) {
	totals := map[string]float64{}
	phase := r.measure(name, r.config.idle(), once(func(w *worker) error {
		for i := 0; i < len(clients) && err == nil && r.ctx.Err() == nil; i++ {
			w.client = clients[i]
			calls, requests := callsOf(w.own()), r.requests[w.client].total()
			err = do(w, i)
			totals[KernelRequests] += float64(r.requests[w.client].total() - requests)
			for method, count := range callsOf(w.own()) {
				if count > calls[method] {
					totals[Calls] += float64(count - calls[method])
					totals[Calls+"_"+method] += float64(count - calls[method])
				}
			}
		}
		return nil
	}))
	if err = errors.Join(err, r.ctx.Err()); err != nil {
		r.recorder.note(err)
		r.result.Phases = r.result.Phases[:len(r.result.Phases)-1]
		return fmt.Errorf("%s: %w", name, err)
	}
	if slices.ContainsFunc(clients, func(client int) bool { return r.requests[client] == nil }) {
		delete(totals, KernelRequests)
	}
	for figure := range totals {
		totals[figure] /= float64(len(clients))
	}
	phase.Figures = totals
	return nil
}

// timeOnce adds a step of one operation, which moves size bytes.
func (r *run) timeOnce(name string, client, size int, do func(FS) error) error {
	return r.step(name, []int{client}, func(w *worker, _ int) error {
		return w.timed(opRun, size, func() error { return do(w.own()) })
	})
}

// verdict counts one answer that was checked.
func (r *run) verdict(what string, err error) {
	if r.recorder.checked.Add(1); err != nil {
		r.recorder.note(fmt.Errorf("%s: %w", what, err))
	}
}

var errNeedsMounts = errors.New("this needs mounts, and cannot run on the client library")

// pathOn returns where other programs find a name of the client.
func pathOn(client FS, name string) (string, error) {
	mount, ok := client.(interface{ at(name string) string })
	if !ok {
		return "", errNeedsMounts
	}
	return mount.at(name), nil
}

// execute runs a command in a directory of the client, and returns what it printed.
func (r *run) execute(client FS, dir string, command ...string) (output string, err error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(r.ctx, command[0], command[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "LC_ALL=C"), &complaints
	if cmd.Dir, err = pathOn(client, dir); err != nil {
		return "", err
	}
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %.500s", command[0], err, complaints.String())
	}
	return string(printed), nil
}
