package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// worker makes random calls, one at a time, in directories whose contents
// nobody else changes. So a model can tell the one right answer to each.
type worker struct {
	*trial
	name   string
	random *rand.Rand
	homes  []home
	// clients are those it may use, and client is the one in use.
	clients []*client.Client
	client  *client.Client

	model   model
	lastID  id
	handles []*handle
	// dirty says which client may have uncommitted writes to a file.
	dirty map[id]*client.Client

	// history is the model after each call, the one under way included. The cluster
	// has promised the state at confirmed, or a later one. Supervisors read both.
	progress  sync.Mutex
	history   []model
	confirmed int
}

// home is one of a worker's top directories.
type home struct {
	id   id
	node client.Node
	name string
	// path is set if nobody moves the directory.
	path string
}

type handle struct {
	*client.File
	id     id
	client *client.Client
	// fresh says that no other client has written since it opened or wrote, so
	// that it must show the model's bytes.
	fresh bool
	// wrote is the place in the history of its last accepted write.
	wrote     int
	gaveError bool
	// sessionsLost is how many its client had lost just after it was opened.
	sessionsLost uint64
}

// call is one operation, already applied to the model.
type call struct {
	text    string
	refusal refusal
	// confirms says that success commits all that the client did before.
	confirms bool
	do       func(context.Context) error
}

// spot is a node, or a name that may be free, and how to get there.
type spot struct {
	home *home
	path string // From the home.
	id   id     // 0 for a free name.
	place
}

func (s spot) String() string { return s.home.name + s.path }

func newWorker(t *trial, name string, number int) *worker {
	return &worker{
		trial: t, name: name, random: t.stream(), model: model{nodes: tree{}},
		lastID: id(number+1) * 100_000, dirty: map[id]*client.Client{},
	}
}

func (w *worker) newID() id { w.lastID++; return w.lastID }

// adopt makes an empty directory a home.
func (w *worker) adopt(ctx context.Context, path, name string, fixed bool) error {
	ref, err := w.client.FS().Resolve(ctx, path)
	if err != nil {
		return err
	}
	h, mode := home{id: w.newID(), node: ref, name: name}, uint32(0o755)
	if fixed {
		h.path = path
	}
	w.homes = append(w.homes, h)
	w.model.add(h.id, syscall.S_IFDIR|mode, "")
	w.history = []model{w.model}
	_, err = w.client.SetAttr(ctx, h.node, client.AttrChange{UID: &h.id, Mode: &mode})
	return err
}

// step plans a call on the model, makes it, and compares the answers.
func (w *worker) step(ctx context.Context, plan func(*worker) call) error {
	before := w.model
	w.model = before.clone()
	c := plan(w)
	if c.do == nil {
		return nil
	}
	w.progress.Lock()
	w.history = append(w.history, w.model)
	w.progress.Unlock()
	w.note("%s #%d: %s", w.name, len(w.history)-1, c.text)
	w.count("calls", 1)
	err := c.do(ctx)
	errno, _ := errors.AsType[syscall.Errno](err)
	w.progress.Lock()
	defer w.progress.Unlock()
	switch {
	case errno == syscall.ENOSPC && w.filled.Load():
		w.count("calls refused for lack of space", 1)
		w.model, w.history[len(w.history)-1] = before, before
	case err == nil && c.refusal != nil:
		return fmt.Errorf("%s succeeded, but should give %q", c.text, c.refusal)
	case err != nil && !slices.Contains(c.refusal, errno):
		return fmt.Errorf("%s should give %q, but gave: %w", c.text, c.refusal, err)
	case err == nil && c.confirms:
		w.confirmed = len(w.history) - 1
	}
	return nil
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (w *worker) oneIn(n int) bool { return w.random.IntN(n) == 0 }

// spots lists the nodes that pass a filter, the homes included.
func (w *worker) spots(filter func(*node) bool) (all []spot) {
	for h := range w.homes {
		ids := map[string]id{}
		w.model.nodes.walk(w.homes[h].id, "", func(i id, path string) {
			ids[path] = i
			s := spot{home: &w.homes[h], path: path, id: i}
			if cut := strings.LastIndex(path, "/"); cut >= 0 {
				s.place = place{ids[path[:cut]], path[cut+1:]}
			}
			if filter(w.model.nodes[i]) {
				all = append(all, s)
			}
		})
	}
	return all
}

func anything(*node) bool  { return true }
func regular(n *node) bool { return n.is(syscall.S_IFREG) }

func (w *worker) someDir() spot { return pick(w.random, w.spots((*node).isDir)...) }

// someName draws from so few names that it often hits one in use.
func (w *worker) someName() spot {
	dir := w.someDir()
	p := place{dir.id, pick(w.random, "a", "b", "c", "d", "e", "ab")}
	i, _ := w.model.nodes.at(p)
	return spot{home: dir.home, path: dir.path + "/" + p.name, id: i, place: p}
}

// someEntry is mostly a name whose node passes the filter.
func (w *worker) someEntry(filter func(*node) bool) spot {
	all := slices.DeleteFunc(w.spots(filter), func(s spot) bool { return s.path == "" })
	if len(all) == 0 || w.oneIn(10) {
		return w.someName()
	}
	return pick(w.random, all...)
}

// resolve goes by path where it can.
func (w *worker) resolve(ctx context.Context, h *home, path string) (client.Node, error) {
	if h.path != "" {
		return w.client.FS().Resolve(ctx, h.path+path)
	}
	ref := h.node
	for _, name := range strings.Split(path, "/")[1:] {
		attr, err := w.client.Lookup(ctx, client.Place{Dir: ref, Name: name})
		if err != nil {
			return ref, err
		}
		ref = attr.Node
	}
	return ref, nil
}

// onNode returns a call's action on the node at a spot.
func (w *worker) onNode(s spot, do func(context.Context, client.Node) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ref, err := w.resolve(ctx, s.home, s.path)
		if err != nil {
			return fmt.Errorf("finding %v: %w", s, mismatch{err})
		}
		return do(ctx, ref)
	}
}

// onPlace returns a call's action on the name at a spot.
func (w *worker) onPlace(s spot, do func(context.Context, client.Place) error) func(context.Context) error {
	dir := spot{home: s.home, path: strings.TrimSuffix(s.path, "/"+s.name)}
	return w.onNode(dir, func(ctx context.Context, ref client.Node) error {
		return do(ctx, client.Place{Dir: ref, Name: s.name})
	})
}

// mismatch hides an error's errno, so that it can't pass for an expected refusal.
type mismatch struct{ cause error }

func (m mismatch) Error() string        { return m.cause.Error() }
func (m mismatch) Is(target error) bool { return errors.Is(m.cause, target) }

// wrote records a write by the present client, through a handle or not.
func (w *worker) wrote(i id) {
	w.dirty[i] = w.client
	for _, h := range w.handles {
		h.fresh = h.fresh && (h.id != i || h.client == w.client)
	}
}

// syncOthers commits the other clients' writes, so that this one must see them.
func (w *worker) syncOthers(ctx context.Context) error {
	for _, other := range w.clients {
		if other != w.client {
			if err := other.Sync(ctx); err != nil {
				return err
			}
		}
	}
	maps.DeleteFunc(w.dirty, func(_ id, writer *client.Client) bool { return writer != w.client })
	return nil
}

// readHomes returns an image of each home.
func (w *worker) readHomes(ctx context.Context, through *client.Client) (images []image, err error) {
	for _, h := range w.homes {
		r, err := read(ctx, through, h.node)
		if err != nil {
			return nil, err
		}
		images = append(images, r.seen)
	}
	return images, nil
}

func (w *worker) compareHomes(images []image, state model) error {
	for i, h := range w.homes {
		if err := images[i].differ(state.liveImage(h.id), false); err != nil {
			return fmt.Errorf("in %s, %w", h.name, err)
		}
	}
	return nil
}

// compareAll compares the live tree and every snapshot with the model.
func (w *worker) compareAll(ctx context.Context, through *client.Client) error {
	images, err := w.readHomes(ctx, through)
	if err == nil {
		err = w.compareHomes(images, w.model)
	}
	for _, dir := range w.spots((*node).isDir) {
		for _, s := range w.model.snapshots {
			if s.dir == dir.id && err == nil {
				err = w.compareSnapshot(ctx, through, dir, s)
			}
		}
	}
	return err
}

// compareSnapshot reads a directory in a snapshot that holds it, by way of its .snap.
func (w *worker) compareSnapshot(ctx context.Context, through *client.Client, dir spot, s snapshot) error {
	name := s.name
	if s.dir != dir.id {
		all := w.spots((*node).isDir)
		owner := all[slices.IndexFunc(all, func(o spot) bool { return o.id == s.dir })]
		ref, err := w.resolve(ctx, owner.home, owner.path)
		if err != nil {
			return err
		}
		name = fmt.Sprintf("_%s_%d", name, ref.Ino)
	}
	ref, err := w.resolve(ctx, dir.home, dir.path+"/.snap/"+name)
	if err != nil {
		return fmt.Errorf("finding %v/.snap/%s: %w", dir, name, err)
	}
	r, err := read(ctx, through, ref)
	if err == nil {
		err = r.seen.differ(s.nodes.image(dir.id), false)
	}
	if err != nil {
		return fmt.Errorf("in %v/.snap/%s, %w", dir, name, err)
	}
	w.count("snapshot reads compared", 1)
	return w.unchanged(ref, r.seen)
}

// closeAll closes every handle as a call of its own.
func (w *worker) closeAll(ctx context.Context) (err error) {
	for len(w.handles) > 0 && err == nil {
		err = w.step(ctx, (*worker).planClose)
	}
	return err
}
