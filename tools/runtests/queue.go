package main

import (
	"context"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// A job is one process, with all that it starts.
type job struct {
	name   string // Its key among the recorded times.
	repeat string // The command by which a person runs it again.
	dir    string
	args   []string
	env    []string
	isTest bool // It is a program that go test built.
	limit  time.Duration
	place
}

type result struct {
	job
	output     string
	left       string // The directory of its temporary files, if it has failed and that is still there.
	kept       string // Where those and its output have been put for a person to read.
	err        error
	took, used time.Duration // On the clock, and of the processors.
}

// runQueue starts the jobs in their order, each as soon as its cores are free.
// The fault tests must come last, and wait until all other jobs have ended.
// The caller must receive until the channel is closed.
func runQueue(ctx context.Context, jobs iter.Seq[job], cores int, run func(job) result) <-chan result {
	results := make(chan result)
	go func() {
		defer close(results)
		var running sync.WaitGroup
		defer running.Wait()
		free := semaphore.NewWeighted(int64(cores))
		quiet := false
		for j := range jobs {
			if j.phase == faultsPhase && !quiet {
				running.Wait()
				quiet = true
			}
			needed := int64(min(j.cores, cores))
			if err := free.Acquire(ctx, needed); err != nil {
				return
			}
			running.Go(func() {
				defer free.Release(needed)
				results <- run(j)
			})
		}
	}()
	return results
}

// timeForStacks is how long after its limit a test may take to say where it hangs.
const timeForStacks = 30 * time.Second

// run has a guard run the job, with a temporary directory of its own inside scratch.
func (j job) run(ctx context.Context, scratch string) result {
	// A pipe would stay open for as long as any process that cannot be killed.
	log, err := os.CreateTemp(scratch, "log")
	if err != nil {
		return result{job: j, err: err}
	}
	defer os.Remove(log.Name())
	defer log.Close()

	left := log.Name() + "-left"
	args, limit := append([]string{guardName, scratch, left}, j.args...), j.limit
	if j.isTest {
		args, limit = append(args, "-test.timeout="+j.limit.String()), limit+timeForStacks
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("still running after %v", limit))
	defer cancel()
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args, cmd.Dir, cmd.Stdout, cmd.Stderr = args, j.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), j.env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }

	began := time.Now()
	r := result{job: j, err: cmd.Run()}
	r.took = time.Since(began)
	if cmd.ProcessState != nil {
		r.used = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	if r.err != nil && ctx.Err() != nil {
		r.err = context.Cause(ctx)
	}
	output, err := os.ReadFile(log.Name())
	if err != nil {
		r.err = err
	}
	if r.output = string(output); r.err != nil {
		r.left = left
	}
	return r
}
