package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

const opWarm operation = "warm"

const (
	// warmCalls is how many pieces of files are warmed at a time, and warmWalkers how many names are looked at.
	// Each waits for round trips of a long link.
	warmCalls   = 128
	warmWalkers = 128
)

// serveWarm sends a cache's failure as text, since an errno could not say which cache has failed, or why.
func serveWarm(in message, out *message, dir Directory) error {
	bytes, err := dir.Warm(string(in.Name), in.From)
	if errors.Is(err, client.ErrSiteCache) {
		out.Chunk = []byte(err.Error())
		return nil
	}
	out.To = bytes
	return err
}

// Warmed says how far a Warming has come.
type Warmed struct {
	Files  uint64 `json:"files"`
	Bytes  uint64 `json:"bytes"`
	Failed uint64 `json:"failed"` // Files and directories that are not warm, or only in part.
}

// Warming puts files in the site caches of their mount.
type Warming struct {
	// OnFailure is called for each path that is not warm, one call at a time. The rest goes on.
	OnFailure func(path string, err error)

	walkers, calls errgroup.Group
	top, shownTop  string // Where the present run reads, and what its caller calls that.

	mu     sync.Mutex
	warmed Warmed
}

// Progress may be called while Run is under way.
func (w *Warming) Progress() Warmed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.warmed
}

// Run warms a file, or all that is below a directory. Below that, it follows no symbolic links.
// It reads a directory from a pin, so no rename can hide a file from it, and all that it fails to find counts as a failure.
func (w *Warming) Run(ctx context.Context, path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	dir, name := path, ""
	counters, err := Counters(dir)
	if errors.Is(err, syscall.ENOTDIR) {
		dir, name = filepath.Dir(path), filepath.Base(path)
		counters, err = Counters(dir)
	}
	if err != nil {
		return err
	} else if counters.SiteCaches == 0 {
		return errors.New("its mount has no site cache: use one that was made with --site-cache")
	}
	w.walkers.SetLimit(warmWalkers)
	w.calls.SetLimit(warmCalls)
	return w.warmIn(ctx, dir, dir, name)
}

// warmIn warms a file of a directory, or the whole directory if the name is empty. The user knows that directory as shown.
func (w *Warming) warmIn(ctx context.Context, dir, shown, name string) error {
	top, err := openMounted(unix.AT_FDCWD, dir)
	if err != nil {
		return err
	}
	defer top.Close()
	if name == "" {
		pinned, err := openPinned(top)
		if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EACCES) {
			return w.warmEach(ctx, pathOf(top), shown)
		} else if err != nil {
			return fmt.Errorf("cannot pin it: %w", err)
		}
		defer pinned.Close()
		top = pinned
	}
	w.top, w.shownTop = pathOf(top), shown
	w.visit(ctx, w.top+"/"+name)
	return errors.Join(w.walkers.Wait(), w.calls.Wait(), ctx.Err())
}

// warmEach takes in turn the entries of a directory that can have no pin: a .snap, or one above a limited mount's subtrees.
func (w *Warming) warmEach(ctx context.Context, dir, shown string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for i := 0; i < len(entries) && ctx.Err() == nil; i++ {
		name := entries[i].Name()
		if entries[i].IsDir() {
			err = w.warmIn(ctx, filepath.Join(dir, name), filepath.Join(shown, name), "")
		} else {
			err = w.warmIn(ctx, dir, shown, name)
		}
		if err != nil {
			w.fail(ctx, filepath.Join(shown, name), err)
		}
	}
	return ctx.Err()
}

// pathOf leads to an open directory, wherever that has moved.
func pathOf(dir *os.File) string { return fmt.Sprint("/proc/self/fd/", dir.Fd()) }

// openPinned opens the present state of a directory, which lasts for as long as the given one stays open.
func openPinned(dir *os.File) (*os.File, error) {
	task, err := BeginTask(dir, nil, TaskOptions{})
	if err != nil {
		return nil, err
	}
	pinned, err := task.Pin(dir, 0)
	if err != nil {
		return nil, err
	}
	return openMounted(unix.AT_FDCWD, task.Path(pathOf(dir), pinned.Source))
}

func (w *Warming) visit(ctx context.Context, path string) {
	info, err := os.Lstat(path)
	switch {
	case err != nil:
	case info.IsDir():
		err = w.visitEntries(ctx, path)
	case info.Mode().IsRegular():
		err = w.warmFile(ctx, path, uint64(info.Size()))
	}
	if err != nil {
		w.fail(ctx, filepath.Join(w.shownTop, strings.TrimPrefix(path, w.top)), err)
	} else if info.Mode().IsRegular() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.warmed.Files++
	}
}

// fail counts a path that is not warm, unless the run has been stopped.
func (w *Warming) fail(ctx context.Context, shown string, err error) {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		err = failure.Err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() == nil {
		w.warmed.Failed++
		w.OnFailure(shown, err)
	}
}

func (w *Warming) visitEntries(ctx context.Context, dir string) error {
	entries, err := os.ReadDir(dir)
	for i := 0; i < len(entries) && ctx.Err() == nil; i++ {
		path := filepath.Join(dir, entries[i].Name())
		if !w.walkers.TryGo(func() error { w.visit(ctx, path); return nil }) {
			w.visit(ctx, path)
		}
	}
	return err
}

func (w *Warming) warmFile(ctx context.Context, path string, size uint64) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var pieces sync.WaitGroup
	for offset := uint64(0); offset < size && ctx.Err() == nil; offset += client.WarmBytes {
		pieces.Add(1)
		w.calls.Go(func() error {
			defer pieces.Done()
			if err := w.warmPiece(ctx, path, offset); err != nil {
				fail(err)
			}
			return nil
		})
	}
	pieces.Wait()
	return context.Cause(ctx)
}

func (w *Warming) warmPiece(ctx context.Context, path string, offset uint64) error {
	for ctx.Err() == nil {
		out, err := call(filepath.Dir(path), message{Operation: opWarm, Name: []byte(filepath.Base(path)), From: offset})
		switch {
		case errors.Is(err, syscall.EINTR):
			continue
		case err != nil:
			return err
		case len(out.Chunk) > 0:
			return fmt.Errorf("%s", out.Chunk)
		}
		w.mu.Lock()
		w.warmed.Bytes += out.To
		w.mu.Unlock()
		break
	}
	return ctx.Err()
}
