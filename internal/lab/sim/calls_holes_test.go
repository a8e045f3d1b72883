package sim

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// TestHoles is TestModel with punches and files without a name.
func TestHoles(t *testing.T) {
	runModel(t, 1, func(w *worker) call {
		w.punching = true
		return w.planAny()
	})
}

// TestHolesUnderFaults is TestFaults with the same.
func TestHolesUnderFaults(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		t.punching = true
		return newFarm(t, nil).run()
	})
}

func (w *worker) planPunch() call {
	return w.onHandle(func(h *handle, n *node) call {
		a, b := w.someOffset(len(n.data)), pick(w.random, w.someOffset(len(n.data)), realm.ObjectSize, 2*realm.ObjectSize)
		from, to, size := min(a, b), max(a, b, min(a, b)+1), len(n.data)
		extend := w.oneIn(4) && (to < realm.ObjectSize || w.oneIn(w.largeOneIn))
		if extend {
			size = max(size, to)
		}
		w.model.rewrite(h.id, size, min(from, size), make([]byte, to-from))
		return call{text: fmt.Sprintf("punch %d to %d (extend %v)", from, to, extend), do: func(ctx context.Context) error {
			return w.changed(h, h.Punch(ctx, uint64(from), uint64(to-from), extend))
		}}
	})
}

func (w *worker) planOpenUnnamed() call {
	if len(w.handles) >= maxHandles {
		return w.planClose()
	}
	dir, h := w.someDir(), &handle{id: w.newID(), client: w.client, fresh: true}
	w.model.add(h.id, syscall.S_IFREG|0o644, "")
	w.model.nodes.edit(h.id).unnamed = true
	return call{
		text: fmt.Sprintf("open a file without a name in %v as %d", dir, h.id), confirms: true,
		do: w.onNode(dir, func(ctx context.Context, ref client.Node) (err error) {
			h.File, err = w.client.CreateUnnamed(ctx, ref, client.OpenOptions{Flags: os.O_RDWR, Mode: 0o644, UID: h.id})
			if err == nil {
				w.handles, h.sessionsLost = append(w.handles, h), w.client.Counters().SessionsLost
			}
			return err
		}),
	}
}

// planLinkOpen names an open file. One that has lost its last name can get no other.
func (w *worker) planLinkOpen() call {
	return w.onHandle(func(h *handle, n *node) call {
		to := w.someName()
		c := call{text: fmt.Sprint("link to ", to), confirms: true}
		c.refusal.when(to.id != 0, syscall.EEXIST)
		c.refusal.when(n.links == 0 && !n.unnamed, syscall.ENOENT)
		if c.refusal == nil {
			w.model.link(h.id, to.place)
			w.model.nodes.edit(h.id).unnamed = false
		}
		c.do = w.onPlace(to, func(ctx context.Context, at client.Place) error {
			_, err := w.client.Link(ctx, h.Node(), at)
			return err
		})
		return c
	})
}
