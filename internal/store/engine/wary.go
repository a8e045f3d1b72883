package engine

import (
	"slices"

	"github.com/realmfs/realmfs/internal/durable"
)

// A rebuild, or a replay that met an error, may have missed records: a failing disk can give wrong
// bytes without a word. What those records hold or share then looks like garbage, in any segment.
// So the engine is wary, and keeps the segments that it found, until its owner misses nothing.

func (e *Engine) beWary() error {
	if e.wary.Swap(true) {
		return nil
	}
	e.config.Log.Warn("freeing none of the space that is in use until the store has caught up")
	return e.mark(e.config.Dir, waryFile)
}

func (e *Engine) resumeWariness() error {
	names, err := e.config.FS.List(e.config.Dir)
	e.wary.Store(slices.Contains(names, waryFile))
	return err
}

// Reassure tells the engine that no version is missing which only its segments might have.
func (e *Engine) Reassure() {
	if e.wary.Swap(false) {
		// If the file stays, the next start is only wary for a while.
		_ = e.config.FS.Remove(e.path(waryFile))
		_ = durable.SyncDir(e.config.FS, e.config.Dir)
	}
}
