package timeline

import (
	"context"
	"sync"
)

// pinChecks lets the tasks that start together share one round of questions to a pin's shards. A task
// must see all that was confirmed before it asked, so it joins only a round that has not begun. The zero value is ready.
type pinChecks struct {
	mu    sync.Mutex
	lines map[uint64]*pinLine // By the pin's sequence.
}

// pinLine is the callers that ask about one pin.
type pinLine struct {
	turn chan struct{} // Full while one of them asks the shards, or looks at the answer.

	// pinChecks.mu guards these.
	callers  int
	begun    uint64 // How many rounds have.
	position uint64 // The highest that a caller has needed.

	// The turn guards these.
	answered uint64 // The latest round that has succeeded,
	changed  bool   // and its answer.
}

// share returns the answer of a call of ask that began after this call did, and with at least this position.
func (c *pinChecks) share(ctx context.Context, sequence, position uint64, ask func(position uint64) (changed bool, _ error)) (bool, error) {
	line, begun := c.join(sequence, position)
	defer c.leave(sequence)
	select {
	case line.turn <- struct{}{}:
		defer func() { <-line.turn }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if line.answered > begun {
		return line.changed, nil
	}
	c.mu.Lock()
	line.begun++
	round, position := line.begun, line.position
	c.mu.Unlock()
	changed, err := ask(position)
	if err == nil {
		line.answered, line.changed = round, changed
	}
	return changed, err
}

func (c *pinChecks) join(sequence, position uint64) (line *pinLine, begun uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines == nil {
		c.lines = map[uint64]*pinLine{}
	}
	if line = c.lines[sequence]; line == nil {
		line = &pinLine{turn: make(chan struct{}, 1)}
		c.lines[sequence] = line
	}
	line.callers, line.position = line.callers+1, max(line.position, position)
	return line, line.begun
}

func (c *pinChecks) leave(sequence uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines[sequence].callers--; c.lines[sequence].callers == 0 {
		delete(c.lines, sequence)
	}
}
