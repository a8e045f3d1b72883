package engine

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/realmfs/realmfs/internal/process/durable"
)

// A rebuild or a replay may have missed records: a failing disk can give wrong bytes without a word,
// and those look like a torn tail. What the records hold or share then looks like garbage, in any segment.
// So the engine is wary, and keeps the segments that it found, until its owner misses nothing.
// Only a start after an orderly stop is spared that, since the index then has every record.

func (e *Engine) beWary() error {
	if e.wary.Swap(true) {
		return nil
	}
	e.config.Log.Warn("freeing none of the space that is in use until the store has caught up")
	return e.patiently(func() error { return e.mark(e.config.Dir, waryFile) })
}

// recallLastRun makes the engine wary if the last run was, or if it did not stop in good order.
func (e *Engine) recallLastRun() error {
	names, err := e.config.FS.List(e.config.Dir)
	if err != nil {
		return err
	}
	e.wary.Store(slices.Contains(names, waryFile))
	orderly := slices.Contains(names, closedFile) && e.closedWithThisIndex()
	if slices.Contains(names, closedFile) {
		err = errors.Join(e.config.FS.Remove(e.path(closedFile)), durable.SyncDir(e.config.FS, e.config.Dir))
	}
	if err != nil || orderly || len(e.segments) == 0 {
		return err
	}
	return e.beWary()
}

func (e *Engine) closedWithThisIndex() bool {
	file, err := e.config.FS.Open(e.path(closedFile))
	if err != nil {
		return false
	}
	defer file.Close()
	closedAt, _ := io.ReadAll(io.LimitReader(file, 64)) // What cannot be read does not match.
	return bytes.Equal(closedAt, e.head.encode())
}

// Wary reports whether the engine waits for Reassure. Only Open makes it so.
func (e *Engine) Wary() bool { return e.wary.Load() }

// Reassure tells the engine that no version is missing which only its segments might have.
func (e *Engine) Reassure() {
	if e.wary.Swap(false) {
		// If the file stays, the next start is only wary for a while.
		_ = e.config.FS.Remove(e.path(waryFile))
		_ = durable.SyncDir(e.config.FS, e.config.Dir)
	}
}
