package client_test

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// as returns the world as the programs of an origin see it.
func (w *world) as(origin client.Origin) *world {
	theirs := *w
	theirs.ctx = client.WithOrigin(w.ctx, &origin)
	return &theirs
}

func (w *world) newTask() (*world, *client.Task) {
	task := new(client.Task)
	return w.as(client.Origin{Tasks: []*client.Task{task}}), task
}

func TestATasksLossIsReportedOnlyIfNobodyElseSharesIt(t *testing.T) {
	for name, c := range map[string]struct {
		outsiderWrites, outsiderSyncs, ended, stuck bool
	}{
		"alone":                            {},
		"after an outsider's write":        {outsiderWrites: true, stuck: true},
		"after an outsider's synced write": {outsiderWrites: true, outsiderSyncs: true},
		"after its end":                    {ended: true, stuck: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				outside := w.as(client.Origin{Outside: true})
				inside, task := w.newTask()
				log := outside.open(w.a, "log", os.O_CREATE|os.O_WRONLY)
				if c.outsiderWrites {
					outside.write(log, 0, []byte("starting"))
				}
				if c.outsiderSyncs {
					w.ok(log.Sync(outside.ctx))
				}
				if inside.write(log, 8, []byte("rendering")); c.ended {
					task.End()
				}
				w.fence(w.a)
				time.Sleep(3 * time.Second)
				w.equal("failed, stuck, other losses", []any{task.Failed(), w.a.Counters().Stuck, w.a.Losses()}, []any{true, c.stuck, 0})

				w.Net.Isolate("a")
				w.equal("a reset with no server finds something", len(w.a.Reset()) > 0, c.stuck)
				w.Net.Heal()
				outside.mkdir(w.a, "next")
				w.fails(w.a.FS().Mkdir(inside.ctx, "done", 0o755), syscall.EIO)
			})
		})
	}
}

// renderNode is a client with a task that is in the middle of a frame.
type renderNode struct {
	name, frame string
	client      *client.Client
	inside      *world
	task        *client.Task
}

// beginFrames calls strike for each node when it has a write that is not committed.
func (w *world) beginFrames(count int, strike func(renderNode)) (nodes []renderNode) {
	w.mkdir(w.a, "shot")
	var files []*client.File
	for i := range count {
		n := renderNode{name: fmt.Sprint("node", i), frame: fmt.Sprint("shot/frame.", i)}
		n.client = w.Connect(n.name)
		n.inside, n.task = w.newTask()
		nodes, files = append(nodes, n), append(files, n.inside.open(n.client, n.frame, os.O_CREATE|os.O_WRONLY))
	}
	for i, n := range nodes {
		n.inside.write(files[i], 0, []byte("half"))
		strike(n)
	}
	return nodes
}

// workAtHome saves and takes snapshots in the nodes' shot for a while. None may take a second.
func (w *world) workAtHome(lasting, every time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(every) {
		w.within(time.Second, func() { w.save(w.a, "shot/home", []byte("pixels")) })
		w.within(time.Second, func() { w.mkdir(w.a, fmt.Sprint("shot/.snap/", time.Now().UnixNano())) })
	}
}

// Replacing a frame waits for nobody. Rewriting it must wait for the fence, since the node may only be paused.
func TestTheFramesOfNodesThatVanishAreRenderedAgain(t *testing.T) {
	run(t, func(w *world) {
		nodes := w.beginFrames(10, func(n renderNode) { w.Net.Kill(n.name, simnet.Silent) })
		died := time.Now()
		var again sync.WaitGroup
		for i, n := range nodes {
			again.Go(func() {
				w.Crash(n.name, n.client)
				fs, limit := w.b.FS(), wire.FenceAfter+3*time.Second
				var err error
				if i%2 == 0 {
					err = fs.WriteFile(w.ctx, n.frame, []byte("whole"))
				} else if limit, err = time.Second, fs.WriteFile(w.ctx, n.frame+".tmp", []byte("whole")); err == nil {
					err = fs.Rename(w.ctx, n.frame+".tmp", n.frame, 0)
				}
				if took := time.Since(died); err != nil || took > limit {
					w.t.Errorf("%s took %v: %v", n.frame, took, err)
				}
			})
		}
		w.workAtHome(35*time.Second, time.Second)
		again.Wait()
		for _, n := range nodes {
			w.holds(w.a, n.frame, []byte("whole"))
			w.equal(n.frame+" is unfinished", w.stat(w.a, n.frame).Writing, false)
		}
	})
}

func TestASiteThatWasCutOffComesBackWithNoOperator(t *testing.T) {
	run(t, func(w *world) {
		nodes := w.beginFrames(siteNodes, func(n renderNode) { w.Net.Isolate(n.name) })
		var markers []func() error
		for _, n := range nodes {
			markers = append(markers, background(func() error { return n.client.FS().Mkdir(n.inside.ctx, n.frame+".done", 0o755) }))
			time.Sleep(time.Minute / siteNodes) // Some calls enter the old session's log, and others wait for the next session.
		}
		w.workAtHome(siteOutage-time.Minute, 5*time.Second)
		w.Net.Heal()
		var back sync.WaitGroup
		for _, n := range nodes {
			back.Go(func() {
				next, _ := w.newTask()
				began := time.Now()
				if err := n.client.FS().WriteFile(next.ctx, n.frame, []byte("whole")); err != nil || time.Since(began) > 10*time.Second {
					w.t.Errorf("the next task on %s took %v: %v", n.name, time.Since(began), err)
				}
			})
		}
		w.workAtHome(10*time.Second, 250*time.Millisecond)
		back.Wait()
		for i, n := range nodes {
			w.fails(markers[i](), syscall.EIO)
			w.fails(second(w.a.FS().Stat(w.ctx, n.frame+".done")), syscall.ENOENT)
			w.equal(n.name+"'s task has failed", n.task.Failed(), true)
			w.holds(w.a, n.frame, []byte("whole"))
		}
	})
}

// These are small, to keep the test quick. The journal has a larger run.
const siteNodes, siteOutage = 6, 70 * time.Second
