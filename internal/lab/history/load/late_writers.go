package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

const frameFile = "frame"

// othersHear is how long after a fence the mount's other writers take to get their errors.
// Until then the mount refuses all changes, which would hide what it does with ours.
const othersHear = 4 * time.Second

// lateWriter holds a half-written frame until its mount has been silent, or for a while.
// Another mount renders the frame again meanwhile, and then the writer goes on regardless.
func lateWriter(ctx context.Context, c *client, random *rand.Rand) {
	a, fd := newArea(history.FrameArea), -1
	ok := c.makeArea(a) && c.change(&history.Event{Kind: history.Begin, Area: a.name, Path: frameFile}, func() (err error) {
		if fd, err = open(c.root, a.path(frameFile), unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY); err != nil {
			return err
		}
		if err = writeCells(fd, a.id, history.BeginCall, 0, history.HalfCells); err != nil {
			return errors.Join(err, unix.Close(fd))
		}
		return nil
	})
	if !ok {
		c.leave(ctx, a, true)
		return
	}
	rendered, rivalRandom := make(chan bool, 1), forkRandom(random)
	startRival := sync.OnceFunc(func() {
		go func() { rendered <- renderAgain(c.otherMount(ctx, rivalRandom), a) }()
	})
	for end := time.Now().Add(about(random, 15*time.Second)); ctx.Err() == nil && time.Now().Before(end) && c.probe(a, startRival); {
		rest(ctx, about(random, 8*pace))
	}
	startRival()
	// The rival's mount may be silent too, and this one may be waiting for the descriptor to hear of a loss.
	select {
	case finished := <-rendered:
		rendered <- finished
		rest(ctx, pick(random, []time.Duration{0, about(random, time.Second), othersHear, othersHear}))
	case <-time.After(2 * time.Second):
	}
	ok = c.change(&history.Event{Kind: history.Resume, Area: a.name, Path: frameFile}, func() error {
		return errors.Join(writeCells(fd, a.id, history.ResumeCall, history.HalfCells, history.HalfCells), unix.Close(fd))
	})
	ok = <-rendered && ok
	rest(ctx, 5*pace) // A write that should have been refused gets time to arrive.
	if other := c.otherMount(ctx, random); other != nil {
		other.readFrame(a, "", a.path(frameFile))
		if other.snapshotArea(a, "s") {
			other.readFrame(a, "s", a.path(snapDir, "s", frameFile))
		}
	}
	c.leave(ctx, a, !ok)
}

// renderAgain reports whether it has finished the frame. There may be no client.
func renderAgain(c *client, a area) bool {
	return c != nil && c.change(&history.Event{Kind: history.Render, Area: a.name, Path: frameFile}, func() error {
		return c.withFile(a.path(frameFile), unix.O_WRONLY|unix.O_TRUNC, func(fd int) error {
			return writeCells(fd, a.id, history.RenderCall, 0, 2*history.HalfCells)
		})
	})
}

func (c *client) readFrame(a area, snapshot, name string) {
	e := &history.Event{Kind: history.Peek, Area: a.name, Path: frameFile, Name: snapshot}
	c.observe(e, func() error {
		data, err := c.readFile(name)
		e.Data = history.Describe(data, a.id.String())
		return err
	})
}

// parentWriter writes a frame slowly. Before it closes the frame, it runs a child and makes a
// file which says that the frame is done. If its mount was silent, it does that next, but
// only when the mount's other writers have had their errors.
func parentWriter(ctx context.Context, c *client, random *rand.Rand) {
	a := newArea(history.ProbeArea)
	if !c.makeArea(a) {
		c.leave(ctx, a, true)
		return
	}
	w := newWriter(c, random)
	frame, done := w.place("f0"), w.place("f1")
	w.live(ctx, 0, func() {
		h := w.open(history.Rewrite, frame, w.fileAt(frame))
		for i := 0; i < 20 && !w.failed && ctx.Err() == nil; i++ {
			w.write(h, 0, 1+i)
			if !w.failed && !c.probe(a, func() {}) {
				rest(ctx, othersHear)
				break
			}
			rest(ctx, about(random, 4*pace))
		}
		w.call(&history.Event{Kind: history.Spawn}, exec.Command("/bin/sh", "-c", ":").Run)
		w.close(w.open(history.Open, done, w.fileAt(done)))
		w.close(h)
		w.name(&history.Event{Kind: history.Unlink, Path: done})
		delete(w.files, done)
	})
	c.leave(ctx, a, w.failed)
}
