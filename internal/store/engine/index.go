package engine

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/process/machine"
)

// indexCacheBytes is a small part of the memory, since a machine runs a store for each of up to 60 disks.
func indexCacheBytes() int64 { return max(machine.Memory()/256, 24<<20) }

func (e *Engine) openIndex() error {
	options := &pebble.Options{
		FS:                          patientFS{e.config.FS, e},
		FormatMajorVersion:          durable.PebbleFormat,
		DisableWAL:                  true,
		CacheSize:                   indexCacheBytes(),
		MemTableSize:                4 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		MaxManifestFileSize:         256 << 10,
		Logger:                      durable.Logger{Log: e.config.Log.With("part", "index")},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = e.indexFailed(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = e.damagedIndex(info.Details) },
		},
	}
	// Every write first asks whether its version is here already.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(e.indexPath(), options)
	if err == nil {
		e.db = db
		return nil
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT && errno != syscall.EIO {
		return fmt.Errorf("opening the index: %w", err)
	}
	return e.damagedIndex(err)
}

// indexFailed stops the engine, since its memory and its index may now disagree.
func (e *Engine) indexFailed(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errMalformed) || pebble.IsCorruptionError(err):
		return e.damagedIndex(err)
	}
	e.fail(fmt.Errorf("using the index: %w", err))
	return e.err()
}

func (e *Engine) damagedIndex(cause error) error {
	e.indexDamaged.Store(true)
	e.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, cause))
	return e.err()
}

// checkpoint makes the index durable as it is now.
func (e *Engine) checkpoint(ctx context.Context) error {
	if e.paired != nil {
		return e.checkpointPaired(ctx)
	}
	return e.flushIndex(ctx)
}

func (e *Engine) flushIndex(ctx context.Context) error {
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return e.indexFailed(err)
	}
	select {
	case <-flushed:
	case <-e.stopped.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	return e.err()
}

// get returns the zero T if there is no such key.
func get[T any](e *Engine, from pebble.Reader, key []byte, decode func([]byte) (T, error)) (T, error) {
	var entry T
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return entry, nil
	}
	if err == nil {
		entry, err = decode(value)
		err = errors.Join(err, closer.Close())
	}
	return entry, e.indexFailed(err)
}

// scan visits the entries in [lower, upper) until visit returns false. Its
// errors are taken for the index's own.
func (e *Engine) scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iter, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return e.indexFailed(err)
	}
	for more := iter.First(); more; more = more && err == nil && iter.Next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil {
			more, err = visit(iter.Key(), value)
		}
	}
	return e.indexFailed(errors.Join(err, iter.Close()))
}
