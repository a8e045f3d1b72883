package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// mount is a machine with a client, which faults may crash and replace.
type mount struct {
	name string

	mu     sync.Mutex
	client *client.Client // Nil from a crash until the restart.
	// hindered adds up the time for which faults may have kept it silent, or kept
	// it from flushing. Below wire.FenceAfter, it must lose nothing.
	hindered time.Duration
}

func (m *mount) hinder(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hindered += d
}

func (m *mount) state() (current *client.Client, mayBeFenced bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.client, m.hindered >= wire.FenceAfter
}

func (m *mount) set(c *client.Client) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.client = c
}

// renderer is a worker on one mount that survives the loss of its session.
type renderer struct {
	*worker
	mount   *mount
	journal *handle
	queued  []func(*worker) call
	// session was the client's when the last confirmed call began, or 0.
	session uint64
}

func (r *renderer) act(ctx context.Context) error {
	plan := (*worker).planAny
	switch {
	case len(r.queued) > 0:
		plan, r.queued = r.queued[0], r.queued[1:]
	case r.oneIn(12):
		plan = r.planJournal
	case r.oneIn(12) && len(r.handles) > 1:
		// Writes that alternate between files and shards are where P2 is at risk.
		r.queued = append(slices.Repeat([]func(*worker) call{(*worker).planWrite}, 4), (*worker).planSync)
		for len(r.queued) > 0 {
			if err := r.act(ctx); err != nil {
				return err
			}
		}
	}
	session, confirmed := r.client.Session(), r.confirmed
	if slices.ContainsFunc(r.openHandles(), (*handle).fenced) {
		return r.carryOn(ctx, errors.New("a handle has outlived its session"))
	}
	if err := r.step(ctx, plan); err != nil {
		return r.carryOn(ctx, err)
	}
	if r.confirmed > confirmed {
		r.session = session
	}
	return nil
}

// openHandles includes the journal's.
func (r *renderer) openHandles() []*handle {
	if r.journal == nil {
		return r.handles
	}
	return append(slices.Clip(r.handles), r.journal)
}

// fenced reports whether the handle's client has lost a session since it was opened.
func (h *handle) fenced() bool { return h.sessionsLost < h.client.Counters().SessionsLost }

func (r *renderer) finish(ctx context.Context) error {
	err := r.closeAll(ctx)
	if err == nil && r.journal != nil {
		err = r.step(ctx, r.planCloseJournal)
	}
	if err != nil {
		return r.carryOn(ctx, err)
	}
	return nil
}

func (r *renderer) record(n int) string { return fmt.Sprintf("%s %d\n", r.name, n) }

// planJournal appends to the file that all renderers write. It may stay open and
// dirty, so that its lease has to be recalled.
func (r *renderer) planJournal(*worker) call {
	if r.journal != nil && r.oneIn(3) {
		return r.planCloseJournal(nil)
	}
	r.model.appended++
	return call{text: fmt.Sprint("append record ", r.model.appended), do: func(ctx context.Context) error {
		if r.journal == nil {
			file, err := r.client.FS().Open(ctx, journalPath, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			r.journal = &handle{File: file, client: r.client, sessionsLost: r.client.Counters().SessionsLost}
		}
		_, err := r.journal.Append(ctx, []byte(r.record(r.model.appended)))
		r.journal.gaveError = errors.Is(err, syscall.EIO)
		return r.changed(r.journal, err)
	}}
}

func (r *renderer) planCloseJournal(*worker) call {
	h := r.journal
	r.journal = nil
	return call{text: "close the journal", confirms: h.wrote > r.confirmed, do: h.Close}
}

// compareJournal checks that each of the renderer's records is there once, in order.
func (r *renderer) compareJournal(journal []byte, state model) error {
	found := 0
	for line := range strings.Lines(string(journal)) {
		if strings.HasPrefix(line, r.name) {
			if found++; line != r.record(found) {
				return fmt.Errorf("the journal has %q where %q belongs", line, r.record(found))
			}
		}
	}
	if found != state.appended {
		return fmt.Errorf("the journal has %d records, not %d", found, state.appended)
	}
	return nil
}

// carryOn deals with a wrong answer. It is a failure unless the client has crashed
// or was fenced for cause. Then R14 says what must be left, and work goes on from there.
func (r *renderer) carryOn(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return cause
	}
	if current, mayBeFenced := r.mount.state(); current == r.client {
		// An unlinked file may be gone once its client has not attended to it for as long.
		excused := errors.Is(cause, syscall.ESTALE) && slices.ContainsFunc(r.handles, func(h *handle) bool { return r.model.nodes[h.id].links == 0 })
		if !mayBeFenced || !excused && r.sessionOpen(ctx, r.session) == nil {
			return cause
		}
	}
	r.note("%s has lost its session: %v", r.name, cause)
	silent, err := r.closeAfterLoss(ctx)
	if err != nil {
		return err
	}
	crashed, err := r.awaitNewSession(ctx)
	if err != nil {
		return fmt.Errorf("no recovery from %w: %w", cause, err)
	}
	if crashed {
		silent = nil
	}
	return r.afresh(ctx, func(c *client.Client) error { return r.takeStock(ctx, c, silent) })
}

// closeAfterLoss closes the handles, which are all open for writing, and returns those
// that gave no error. It first flushes them, as a child process does.
func (r *renderer) closeAfterLoss(ctx context.Context) (silent []*handle, _ error) {
	// It is judged by handle, since another renderer on the mount may report its own loss at any moment.
	heldUp := slices.DeleteFunc(slices.Clone(r.openHandles()), func(h *handle) bool { return !h.HoldsUp() })
	for _, h := range r.openHandles() {
		if h.fenced() && h.Flush(ctx) == nil {
			return nil, errors.New("P5: a handle from a lost session was flushed without an error")
		}
	}
	if slices.ContainsFunc(heldUp, func(h *handle) bool { return !h.HoldsUp() || !r.client.Counters().Stuck }) {
		return nil, errors.New("P2: a flush counted as the report of a loss")
	}
	for _, h := range r.openHandles() {
		if h.fenced() && h.Truncate(ctx, 0) == nil {
			return nil, errors.New("P5: a handle from a lost session changed its file")
		}
		if err := h.Close(ctx); err == nil && !h.gaveError {
			silent = append(silent, h)
		}
	}
	r.handles, r.journal = nil, nil
	return silent, nil
}

// sessionOpen fails if the timeline does not list the session as open.
func (t *trial) sessionOpen(ctx context.Context, session uint64) error {
	reply, err := wire.Sessions.Ask(ctx, t.Router, realm.Timeline, &pb.SessionsRequest{})
	for _, state := range reply.GetSessions() {
		if state.Session.Id == session && !state.Stuck {
			return nil
		}
	}
	return errors.Join(err, errors.New("the session has ended"))
}

// awaitNewSession returns once nothing that the renderer sent can still take effect.
func (r *renderer) awaitNewSession(ctx context.Context) (crashed bool, err error) {
	err = Await(ctx, func(ctx context.Context) error {
		if current, _ := r.mount.state(); current != r.client {
			if current == nil || r.sessionOpen(ctx, r.client.Session()) == nil {
				return errors.New("the session of a crashed client is still open")
			}
			crashed, r.client = true, current
		}
		if r.session = r.client.Session(); r.client.Counters().Stuck {
			return errors.New("the client is stuck")
		}
		return errors.Join(r.client.Sync(ctx), r.sessionOpen(ctx, r.session), r.NoRestores(ctx))
	})
	return crashed, err
}

// takeStock finds how much of the history has survived, and forgets the rest.
// The silent handles reported no loss.
func (r *renderer) takeStock(ctx context.Context, c *client.Client, silent []*handle) error {
	images, err := r.readHomes(ctx, c)
	if err != nil {
		return err
	}
	journal, err := c.FS().ReadFile(ctx, journalPath)
	if err != nil {
		return err
	}
	fits := func(state model) error {
		return errors.Join(r.compareHomes(images, state), r.compareJournal(journal, state))
	}
	last := len(r.history) - 1
	kept, err := r.match(r.confirmed, last, fits)
	if err != nil {
		return fmt.Errorf("P4: after a lost session, %w", err)
	}
	for _, h := range silent {
		if h.wrote > kept {
			return fmt.Errorf("P5: write #%d was lost, and its handle gave no error", h.wrote)
		}
	}
	settled, err := r.settle(ctx, c, r.history[r.confirmed:kept+1], fits)
	if err != nil {
		return err
	}
	r.progress.Lock()
	defer r.progress.Unlock()
	r.note("%s carries on from #%d", r.name, kept)
	r.count("recoveries from a lost session", 1)
	r.count("calls lost with a session", last-kept)
	for i := kept; i <= last; i++ {
		r.history[i] = r.history[kept]
	}
	r.model, r.confirmed = settled, last
	return nil
}

// settle returns the last of some states, once it no longer matters which of them is true.
// No image shows whether a write survived that left its file's bytes as they were. But a
// rollback replaces the file only if it did. So such a file is written once more.
func (w *worker) settle(ctx context.Context, c *client.Client, states []model, fits func(model) error) (model, error) {
	settled := states[len(states)-1].clone()
	doubt := func(i id) bool {
		return slices.ContainsFunc(states, func(other model) bool {
			return other.nodes[i] != nil && other.nodes[i].rewrites != settled.nodes[i].rewrites && fits(other) == nil
		})
	}
	view := &worker{homes: w.homes, model: settled, client: c}
	for _, file := range view.spots(regular) {
		if !doubt(file.id) {
			continue
		}
		size := len(settled.nodes[file.id].data)
		if err := view.onNode(file, func(ctx context.Context, ref client.Node) error {
			_, err := c.SetAttr(ctx, ref, client.AttrChange{Size: new(uint64(size))})
			return err
		})(ctx); err != nil {
			return settled, err
		}
		settled.rewrite(file.id, size, 0, nil)
		w.count("files written again after a lost session", 1)
	}
	return settled, nil
}

// match returns the latest state from first to last that fits.
func (r *renderer) match(first, last int, fits func(model) error) (int, error) {
	var misfits []error
	for i := last; i >= first; i-- {
		err := fits(r.history[i])
		if err == nil {
			return i, nil
		}
		misfits = append(misfits, fmt.Errorf("#%d: %w", i, err))
	}
	return 0, fmt.Errorf("what %s did is none of its states #%d to #%d:\n%w", r.name, first, last, errors.Join(misfits...))
}

func TestAWriteThatNoImageShowsIsMadeAgainAfterALostSession(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		t.boot(Options{Stores: 3})
		ctx, w := t.t.Context(), newWorker(t, "worker", 0)
		w.client = t.Connect("mount")
		if err := errors.Join(w.adopt(ctx, "/", "", true), w.client.FS().WriteFile(ctx, "/empty", nil)); err != nil {
			return err
		}
		top, file := w.homes[0], w.newID()
		w.model.make(place{top.id, "empty"}, file, syscall.S_IFREG, "")
		before, err := w.client.CreateSnapshot(ctx, top.node, "before", client.SnapshotOptions{})
		if err != nil {
			return err
		}
		truncated := w.model.clone() // The cluster never hears of this.
		truncated.rewrite(file, 0, 0, nil)
		if _, err := w.settle(ctx, w.client, []model{w.model, truncated}, func(model) error { return nil }); err != nil {
			return err
		}
		changes, err := w.client.Diff(ctx, client.Place{Dir: top.node}, before.Sequence, 0, client.DiffOptions{})
		if err == nil && len(changes) != 1 {
			err = fmt.Errorf("the model takes the file for rewritten, and the cluster has the changes %v", changes)
		}
		return err
	})
}
