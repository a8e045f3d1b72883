package shard

import (
	"cmp"
	"container/list"
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/wire"
)

// turns lets callers act a few at a time for each key. The credentials take turns, and the callers of
// each go in the order of their coming, urgent ones first, so none can take a whole line.
// The zero value is ready, and lets in one.
type turns[K comparable] struct {
	width int // How many callers of one credential may act at once.
	spare int // How many more there is room for, if they have other credentials.
	mu    sync.Mutex
	lines map[K]*line
}

type line struct {
	acting, waiting int
	parties         map[uint64]*party // By the serial of their credential.
	rota            list.List         // The parties of which somebody waits.
}

// party is the callers in one line that have the same credential.
type party struct {
	acting int
	// Each who waits has a channel in one of these, which is closed when its turn has come.
	urgent, others list.List
	place          *list.Element // In the rota, or nil.
}

func (t *turns[K]) enter(ctx context.Context, key K) (leave func(), err error) {
	serial := wire.Caller(ctx).Serial
	t.mu.Lock()
	l, p := t.join(key, serial)
	leave = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		l.acting--
		p.acting--
		t.callNext(l)
		t.tidy(key, serial)
	}
	if t.hasRoom(l, p) { // Whoever waits has no such room, or would have been called.
		l.acting++
		p.acting++
		t.mu.Unlock()
		return leave, nil
	}
	called := make(chan struct{})
	queue := &p.others
	if wire.PriorityOf(ctx) == wire.Urgent {
		queue = &p.urgent
	}
	ticket := queue.PushBack(called)
	if l.waiting++; p.place == nil {
		p.place = l.rota.PushBack(p)
	}
	t.mu.Unlock()

	select {
	case <-called:
		return leave, nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	select {
	case <-called:
		defer leave()
	default:
		l.remove(p, ticket)
		t.tidy(key, serial)
	}
	t.mu.Unlock()
	return nil, ctx.Err()
}

func (t *turns[K]) join(key K, serial uint64) (*line, *party) {
	if t.lines == nil {
		t.lines = map[K]*line{}
	}
	l := t.lines[key]
	if l == nil {
		l = &line{parties: map[uint64]*party{}}
		t.lines[key] = l
	}
	if l.parties[serial] == nil {
		l.parties[serial] = &party{}
	}
	return l, l.parties[serial]
}

// tidy forgets a party, and then a line, that nobody is in.
func (t *turns[K]) tidy(key K, serial uint64) {
	l := t.lines[key]
	if p := l.parties[serial]; p.acting == 0 && p.place == nil {
		delete(l.parties, serial)
	}
	if len(l.parties) == 0 {
		delete(t.lines, key)
	}
}

func (t *turns[K]) hasRoom(l *line, p *party) bool {
	width := max(t.width, 1)
	return p.acting < width && l.acting < width+t.spare
}

// callNext passes on a turn that has just ended.
func (t *turns[K]) callNext(l *line) {
	for place := l.rota.Front(); place != nil; place = place.Next() {
		if p := place.Value.(*party); t.hasRoom(l, p) {
			l.acting++
			p.acting++
			l.rota.MoveToBack(place)
			close(l.remove(p, cmp.Or(p.urgent.Front(), p.others.Front())))
			return
		}
	}
}

// remove takes a caller off those who wait, and returns its channel.
func (l *line) remove(p *party, ticket *list.Element) chan struct{} {
	p.others.Remove(ticket) // A list ignores a ticket of the other.
	called := p.urgent.Remove(ticket).(chan struct{})
	if l.waiting--; p.urgent.Len()+p.others.Len() == 0 {
		l.rota.Remove(p.place)
		p.place = nil
	}
	return called
}

// waiting returns how many callers wait in line.
func (t *turns[K]) waiting(key K) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.lines[key]; l != nil {
		return l.waiting
	}
	return 0
}
