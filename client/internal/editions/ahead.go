package editions

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A pointer belongs to one snapshot, so after a publish a task needs all its pointers again, and asks for them one
// after another. But it mostly asks what the tasks in the last pin of that directory did. So each question that it
// repeats lets the Reader ask the next few of those ahead, side by side. The old pin gives only questions, never answers.

const (
	// maxHistories is for how many pinned directories the questions are remembered.
	maxHistories = 8
	// A history has a pin's first maxRemembered questions, without any that is longer than a lookup can be.
	// With its unused pointers it takes at most 3 MiB.
	maxRemembered, maxRememberedBytes = 1024, realm.MaxName + 64
	// aheadPerRepeat bounds the calls that are wasted on a task which then reads something else.
	aheadPerRepeat = 4
	// maxAhead bounds the calls that are under way for all pins.
	maxAhead = 16
	// slowAhead ends the asking ahead in a pin. Servers that are so slow have a queue, which more calls would only lengthen.
	slowAhead = 500 * time.Millisecond
)

// history is what has been asked in the last two pins of a directory.
type history struct {
	dir, sequence uint64                   // Of the newer pin.
	asked         map[realm.Shard][]string // In that pin: the encoded questions, in order.
	count         int                      // Of those.
	forecasts     map[realm.Shard]*forecast
}

// forecast is what one shard was asked in the older pin.
type forecast struct {
	order  []string          // Those that have yet to be considered.
	early  map[string]*early // Has those that no task has repeated yet. The value is nil until it has been asked ahead.
	credit int               // How many more may be asked ahead.
}

// early is the call for a pointer that no task had asked for.
type early struct {
	edition *edition // It serves no read in another.
	done    chan struct{}
	pointer *pb.Pointer
	err     error
}

// NotePin says that a snapshot is the pin of a directory which the next tasks will read.
// Only pins are read ahead: a named snapshot's files must not outlast its deletion unless a task has used them.
func (r *Reader) NotePin(dir, sequence uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := &history{}
	if i := slices.IndexFunc(r.histories, func(h *history) bool { return h.dir == dir }); i >= 0 {
		h = r.histories[i]
		r.histories = slices.Delete(r.histories, i, i+1)
	} else if len(r.histories) == maxHistories {
		r.histories[0].stopAsking()
		r.histories = slices.Delete(r.histories, 0, 1)
	}
	if h.sequence != sequence {
		h.stopAsking()
		h = &history{dir: dir, sequence: sequence, asked: map[realm.Shard][]string{}, forecasts: forecastsFrom(h.asked)}
	}
	r.histories = append(r.histories, h)
}

// stopAsking keeps the pointers that have come, or are on their way.
func (h *history) stopAsking() {
	for _, f := range h.forecasts {
		f.order = nil
	}
}

func forecastsFrom(asked map[realm.Shard][]string) map[realm.Shard]*forecast {
	forecasts := map[realm.Shard]*forecast{}
	for shard, questions := range asked {
		f := &forecast{order: questions, early: make(map[string]*early, len(questions))}
		for _, question := range questions {
			f.early[question] = nil
		}
		forecasts[shard] = f
	}
	return forecasts
}

// noteQuestion remembers what a task asks, and returns the call that has asked it ahead, or nil.
func (r *Reader) noteQuestion(sequence uint64, shard realm.Shard, e *edition, question string) *early {
	var calls []func(context.Context)
	defer func() { r.start(calls) }()
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.histories, func(h *history) bool { return h.sequence == sequence })
	if i < 0 || len(question) > maxRememberedBytes {
		return nil
	}
	h := r.histories[i]
	if h.count < maxRemembered {
		h.asked[shard], h.count = append(h.asked[shard], question), h.count+1
	}
	f := h.forecasts[shard]
	if f == nil {
		return nil
	}
	call, isRepeat := f.early[question]
	if isRepeat {
		delete(f.early, question)
		f.credit += aheadPerRepeat
		calls = r.nextCallsLocked(h, shard, e)
	}
	if call == nil || call.edition != e {
		return nil
	}
	return call
}

// start must not be called with Reader.mu, which comes after the host's lock.
func (r *Reader) start(calls []func(context.Context)) {
	for _, call := range calls {
		r.host.Go(call)
	}
}

// nextCallsLocked returns as many calls as may ask ahead now, which the caller must start. Each starts further ones when it ends.
func (r *Reader) nextCallsLocked(h *history, shard realm.Shard, e *edition) (calls []func(context.Context)) {
	for f := h.forecasts[shard]; f.credit > 0 && len(f.order) > 0 && r.ahead < maxAhead; f.order = f.order[1:] {
		question := f.order[0]
		if call, isOpen := f.early[question]; !isOpen || call != nil {
			continue
		}
		call := &early{edition: e, done: make(chan struct{})}
		calls = append(calls, func(ctx context.Context) { r.start(r.askAhead(ctx, h, shard, question, call)) })
		f.early[question], f.credit, r.ahead = call, f.credit-1, r.ahead+1
	}
	return calls
}

// askAhead leaves the blob to the task: that of an unchanged directory is cached, and the others are large.
// A failure reaches only the task that already waits for this pointer.
func (r *Reader) askAhead(ctx context.Context, h *history, shard realm.Shard, question string, call *early) (next []func(context.Context)) {
	began, in := time.Now(), call.edition.reply
	call.pointer, call.err = r.fetchPointer(ctx, in, requestFor(in, []byte(question)))
	r.mu.Lock()
	defer r.mu.Unlock()
	close(call.done)
	r.ahead--
	if call.err != nil {
		delete(h.forecasts[shard].early, question)
	}
	if call.err != nil || time.Since(began) > slowAhead+r.host.RoundTrip() {
		h.stopAsking()
	}
	return r.nextCallsLocked(h, shard, call.edition)
}

func (call *early) await(ctx context.Context) (*pb.Pointer, error) {
	if !awaitClosed(ctx, call.done) {
		return nil, ctx.Err()
	}
	return call.pointer, call.err
}
