package engine

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// The patch that takes an object past maxExtents writes it out whole. Most of that time went into reading its
// pieces, one seek after another. So they are read into the kernel's cache a few patches earlier, in the background.
// The rewrite itself stays with that patch, since those that came during one in the background would still share the old pieces.

const (
	// gatherAt is the number of extents at which the pieces are read.
	gatherAt = maxExtents - 8
	// gatherPause bounds the reading that small writes can cause.
	gatherPause = 50 * time.Millisecond
)

// notePatched follows the write of a version on a base. It never waits.
func (e *Engine) notePatched(id ID, baseExtents, extents int) {
	if baseExtents < gatherAt && extents >= gatherAt {
		select {
		case e.patched <- id:
		default:
		}
	}
}

// GatherPatched reads much patched versions until ctx ends. It gives each error to failed.
func (e *Engine) GatherPatched(ctx context.Context, failed func(ID, error)) {
	for wire.Sleep(ctx, gatherPause) == nil {
		select {
		case id := <-e.patched:
			if piece, err := e.Read(id, Range{0, realm.ObjectSize}); err != nil {
				failed(id, err)
			} else {
				wire.ReturnBuffer(piece.Data)
			}
		case <-ctx.Done():
		}
	}
}
