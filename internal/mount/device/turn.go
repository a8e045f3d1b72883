package device

import "sync"

// turn is the right to read the device, which one worker has at a time. It comes with the reader's buffer.
type turn struct {
	mu    sync.Mutex
	inbox *buffer // Nil while a worker has the turn.
	waker waker   // It wakes dispatch, and is enabled only while inbox is set.
}

// take returns nil if another worker has the turn.
func (t *turn) take() *buffer {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waker.disable()
	inbox := t.inbox
	t.inbox = nil
	return inbox
}

// leave gives up the turn. The caller must soon call take or offer.
func (t *turn) leave(inbox *buffer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inbox = inbox
}

// offer has the next request start a worker, unless one has the turn by then.
func (t *turn) offer() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.inbox != nil {
		t.waker.enable()
	}
}

// dispatch starts those workers, until the waker is closed.
func (t *turn) dispatch(start func(inbox *buffer)) {
	t.waker.await(func() bool {
		if inbox := t.take(); inbox != nil {
			start(inbox)
		}
		return false
	})
}
