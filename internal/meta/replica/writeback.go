package replica

import (
	"context"
	"fmt"
	"time"
)

// A group holds its changes back from Pebble (see kv.State) for so long, or until they
// take so much memory. That outlasts a small file's lease, mark and notices.
const (
	holdFor   = 2 * time.Second
	holdBytes = 1 << 20
	// maxHeld makes the applier wait for a Pebble that has fallen behind.
	maxHeld = 4 * holdBytes
)

func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// noteHeld follows each batch of commands.
func (g *Group) noteHeld(bytes int) error {
	ring(g.holding)
	switch {
	case bytes > maxHeld:
		return g.writeBack(g.host.life)
	case bytes > holdBytes:
		ring(g.holdingMuch)
	}
	return nil
}

// keepWritingBack runs beside the applier, so that no command waits for it.
func (g *Group) keepWritingBack() {
	h := g.host
	for {
		if _, err := wait(h.life, h, g.holding); err != nil {
			return
		}
		select {
		case <-g.holdingMuch:
		case <-time.After(holdFor):
		case <-h.life.Done():
		}
		if g.writeBack(h.life) != nil {
			return
		}
	}
}

// writeBack gives Pebble all that has been applied. If that fails, it stops the host.
func (g *Group) writeBack(ctx context.Context) error {
	if err := g.takeWriteTurn(ctx); err != nil {
		return err
	}
	g.mu.Lock()
	g.state.Cut()
	g.mu.Unlock()
	if err := g.state.WriteBack(); err != nil {
		err = fmt.Errorf("writing the state of group %d: %w", g.id, err)
		g.host.stop(err)
		return err // The turn is kept, since no later cut may overtake this one.
	}
	<-g.writeTurn
	return nil
}

func (g *Group) takeWriteTurn(ctx context.Context) error {
	select {
	case g.writeTurn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// flush makes durable all that some groups have applied.
func (h *Host) flush(ctx context.Context, groups ...*Group) error {
	for _, g := range groups {
		if err := g.writeBack(ctx); err != nil {
			return err
		}
	}
	return flush(ctx, h.disk.state)
}
