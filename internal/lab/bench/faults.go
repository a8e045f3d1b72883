package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

var errNoCluster = errors.New("this scenario needs the --dir of a local realmfs cluster")

// A harm is done to a process until ctx ends.
type harm func(ctx context.Context, pid int) error

func kill(ctx context.Context, pid int) error {
	err := syscall.Kill(pid, syscall.SIGKILL)
	<-ctx.Done()
	return err
}

// terminate is a planned stop, as for an upgrade.
func terminate(ctx context.Context, pid int) error {
	err := syscall.Kill(pid, syscall.SIGTERM)
	<-ctx.Done()
	return err
}

func pause(ctx context.Context, pid int) error {
	err := syscall.Kill(pid, syscall.SIGSTOP)
	<-ctx.Done()
	return errors.Join(err, syscall.Kill(pid, syscall.SIGCONT))
}

// slow leaves a process alive enough to answer heartbeats, which is the hard case.
func slow(ctx context.Context, pid int) (err error) {
	for err == nil && sleep(ctx, 10*time.Millisecond) {
		stopped, cancel := context.WithTimeout(ctx, 90*time.Millisecond)
		err = pause(stopped, pid)
		cancel()
	}
	return err
}

// harming is a stream that harms a process for d. It ends by the clock and not
// with the load, which may be waiting for that very process.
func harming(pid int, how harm, d time.Duration) stream {
	return once(func(w *worker) error {
		ctx, cancel := context.WithTimeout(w.ctx, d)
		defer cancel()
		return how(ctx, pid)
	})
}

func aStore(r *run) (string, error) {
	if _, err := pidOf(r.Dir, "osd.0"); err == nil {
		return "osd.0", nil // CephFS's name for a store.
	}
	return "store.0", nil
}

func theLeader(r *run) (string, error) {
	if r.Leader == nil {
		return "", errNoCluster
	}
	return r.Leader(r.ctx, r.config.Group)
}

// fault measures before, during and after a harm. The last phase holds the
// node's return, and the repair.
func fault(choose func(*run) (string, error), how harm) func(*run, Config) error {
	return func(r *run, c Config) error {
		r.baseline("before", c)
		node, err := choose(r)
		if err != nil {
			return err
		}
		pid, err := pidOf(r.Dir, node)
		if err != nil {
			return err
		}
		r.result.Harmed = node
		r.measure("during", c, harming(pid, how, c.Duration))
		r.measure("after", c, once(func(*worker) (err error) {
			end := time.Now().Add(c.Duration)
			if r.Revive != nil {
				err = r.Revive(context.WithoutCancel(r.ctx))
			}
			sleep(r.ctx, time.Until(end))
			return err
		}))
		return nil
	}
}

// storeWiped's last phase lasts until the store has all its copies again.
func storeWiped(r *run, c Config) error {
	const node = "store.0"
	if r.Revive == nil {
		return errNoCluster
	}
	pid, err := pidOf(r.Dir, node)
	if err == nil {
		_, _, err = r.newBulkTree("ballast", c.Count, c.Size)
	}
	if err != nil {
		return err
	}
	r.baseline("before", c)
	r.result.Harmed = node
	r.measure("during", c, harming(pid, kill, c.Duration))
	if err := os.RemoveAll(filepath.Join(r.Dir, "data", node)); err != nil {
		return err
	}
	r.measure("repair", c, once(func(*worker) error {
		err := r.Revive(context.WithoutCancel(r.ctx))
		for end := time.Now().Add(stuckAfter); err == nil && sleep(r.ctx, time.Second); {
			if status, err := r.Status(r.ctx); err != nil || status.Healthy {
				return err
			} else if time.Now().After(end) {
				return fmt.Errorf("the cluster is not healthy after %v", stuckAfter)
			}
		}
		return err
	}))
	return nil
}

// pausedWriter sets the last client apart. It has unconfirmed writes in every
// shot in all phases, and is paused in the second.
func pausedWriter(r *run, c Config) error {
	if r.clients < 2 {
		return errors.New("this scenario needs two mounts or more")
	}
	r.clients--
	writer := r.Clients[r.clients]
	pid, err := pidOf(r.Dir, fmt.Sprint("mount.", r.clients))
	if err != nil {
		return err
	}
	phase := func(name string, c Config, others ...stream) (err error) {
		for _, s := range r.shots {
			out, failure := writer.Open(s.path+"/unconfirmed", os.O_WRONLY|os.O_CREATE)
			if failure != nil {
				return failure
			}
			defer func() { err = errors.Join(err, out.Close()) }()
			if _, err := out.WriteAt(make([]byte, blockSize), 0); err != nil {
				return err
			}
		}
		r.measure(name, c, others...)
		return nil
	}
	return r.inTurns(c, func(c Config) error {
		return errors.Join(phase("running", c), phase("paused", c, harming(pid, pause, c.Duration)), phase(Control, c))
	})
}
