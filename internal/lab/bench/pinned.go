package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	"github.com/realmfs/realmfs/client"
)

// Node is a client of realmfs, which can also run a task on a pinned job.
type Node interface {
	FS
	runPinned(ctx context.Context, t Task) error
	// counters gives zeros for a mount of another file system.
	counters() client.Counters
}

// RunOn does the task. If it is pinned, only the directory of its renders is live.
func (t Task) RunOn(ctx context.Context, node Node, pinned bool) error {
	if pinned {
		return node.runPinned(ctx, t)
	}
	return t.run(node)
}

func (m Mount) runPinned(ctx context.Context, t Task) (err error) {
	if t.Mount, err = filepath.Abs(string(m)); err != nil {
		return err
	}
	self, err := os.Executable()
	order, failure := json.Marshal(t)
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	job := filepath.Join(t.Mount, t.Dir)
	cmd := exec.CommandContext(ctx, self, "pin", job+"/", "--live", filepath.Join(job, rendersDir), "--", self, "bench", "task", string(order))
	if printed, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("realmfs pin: %w: %s", err, printed)
	}
	return nil
}

// runPinned makes the calls that a mount makes for 'realmfs pin' and its task.
func (l library) runPinned(ctx context.Context, t Task) error {
	job, err := l.fs.Resolve(l.walk(), t.Dir)
	renders, failure := l.fs.Resolve(l.walk(), path.Join(t.Dir, rendersDir))
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	pinned, release, err := l.client.Pin(ctx, job, renders.Ino)
	if err != nil {
		return err
	}
	defer release()
	if _, err := l.client.Stat(ctx, pinned, client.Recent); err != nil {
		return err
	}
	inside := l
	inside.fs, inside.top = l.client.FSAt(pinned), pinned
	if err := t.Job.readInputs(bound{inside, t.Dir}, t.Dir); err != nil {
		return err
	}
	return t.Job.save(l, renderAt(t.Dir, t.Number), t.Fsync)
}

// bound shows a reader the top of a file system at a directory, as a bind mount does.
type bound struct {
	FS
	dir string
}

func (b bound) Open(name string, flag int) (File, error) {
	return b.FS.Open(strings.TrimPrefix(name, b.dir), flag)
}

func (b bound) List(dir string) ([]Entry, error) { return b.FS.List(strings.TrimPrefix(dir, b.dir)) }
