// Package mirror sends each snapshot of a directory to another directory, usually in another
// cluster, oldest first. It stores nothing but snapshots and holds. One snapshot takes these steps:
//
//  1. Hold it at the source.
//  2. Reserve the destination with a marker, which is a snapshot there, and check that nobody has changed it.
//  3. Make the destination's live tree equal to the snapshot, and take the copy in the marker's place.
//  4. Hold the copy, and release the older holds on both sides.
//
// Package send does steps 2 and 3. Each pass begins with step 4, so a crash after any step
// leaves work that the next run finishes. The live tree may then be half changed, but no copy ever is.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// maxRetryDelay bounds the rest after a failure. That is as long as the attempt was, since a retry may compare the trees whole.
const maxRetryDelay = 10 * time.Minute

// maxOutdatedListings is how many passes in a row may meet a change that their listing lacks.
const maxOutdatedListings = 3

// draftPause is the rest between two looks at a snapshot that is being checked.
const draftPause = 500 * time.Millisecond

var errNoSnapshots = errors.New("the source has no snapshot of its own; see 'realmfs snapshot schedule add'")

// Config says what to mirror.
type Config struct {
	Source, Destination string
	// Holder is the user under whose number the mirror holds snapshots. Nothing else may use it.
	Holder uint32
	// Keep, unless 0, is how long a copy stays at least. After that it goes once the source lacks it.
	Keep time.Duration
	// Overwrite lets the first transfer replace changes that others have made at the destination.
	Overwrite bool
	// Once says that no later snapshot will be sent, so Overwrite cannot wait for one.
	Once     bool
	Workers  int
	Log      *slog.Logger
	Progress *Progress
}

// Mirror is not safe for concurrent use, but its Progress is.
type Mirror struct {
	Config
	sourceHolds, destinationHolds holds
	lock                          *os.File
}

// Open checks the two directories, and makes the destination if it is missing.
func Open(config Config) (*Mirror, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("only root can read every file and keep its owner")
	}
	if err := cmp.Or(copier.CheckWorkers(config.Workers), checkLive(config.Source), send.CheckApart(config.Source, config.Destination)); err != nil {
		return nil, err
	}
	lock, err := lockDestination(config.Destination)
	if err != nil {
		return nil, err
	}
	return &Mirror{
		Config: config, lock: lock,
		sourceHolds:      holds{dir: config.Source, uid: config.Holder, log: config.Log},
		destinationHolds: holds{dir: config.Destination, uid: config.Holder, log: config.Log},
	}, nil
}

// checkLive accepts a directory that can have snapshots.
func checkLive(dir string) error {
	if slices.Contains(strings.Split(filepath.Clean(dir), "/"), realm.SnapDir) {
		return fmt.Errorf("%s is not a live directory; 'realmfs sync' sends a single snapshot", dir)
	}
	_, err := send.List(dir)
	return err
}

// lockDestination keeps out other mirrors that use the same mount. The copier locks the directory itself.
func lockDestination(dir string) (*os.File, error) {
	err := checkLive(dir)
	if errors.Is(err, fs.ErrNotExist) {
		if err = checkLive(filepath.Dir(filepath.Clean(dir))); err == nil {
			err = os.Mkdir(dir, 0o700)
		}
	}
	if err != nil {
		return nil, err
	}
	lock, err := os.Open(filepath.Join(dir, realm.SnapDir))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another mirror into %s is running: %w", dir, err)
	}
	return lock, nil
}

// Close leaves the holds, since the next run needs those snapshots.
func (m *Mirror) Close() { m.lock.Close() }

// Run catches up again and again, until the context ends. It logs failures, and tries again.
func (m *Mirror) Run(ctx context.Context, every time.Duration) {
	for {
		began, delay := time.Now(), every
		if err := m.CatchUp(ctx); err != nil && ctx.Err() == nil {
			delay = max(every, min(time.Since(began), maxRetryDelay))
			m.Progress.noteFailure()
			m.Log.Error("cannot mirror", "error", err, "retry_in", delay)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// CatchUp returns nil once the destination has the source's newest snapshot.
func (m *Mirror) CatchUp(ctx context.Context) error {
	for outdated := 0; ctx.Err() == nil; {
		switch done, err := m.pass(ctx); {
		// A snapshot may have expired since the listing, or the last request of a run that was killed may have made one.
		case (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) || errors.Is(err, send.ErrContested)) && outdated < maxOutdatedListings:
			outdated++
		case done || err != nil:
			return err
		default:
			outdated = 0
		}
	}
	return ctx.Err()
}

// pass sends the next snapshot, or reports that there is none.
func (m *Mirror) pass(ctx context.Context) (done bool, _ error) {
	listed := time.Now()
	history, err := send.ReadHistory(m.Source, m.Destination)
	if err != nil {
		return false, err
	}
	base := last(history.Common())
	pending := pendingAfter(base, history)
	if len(pending) == 0 && history.Destination.IsLeftReserved() {
		return false, m.takeBack(ctx, history.Destination, base)
	}
	if len(pending) == 0 && base.Source.Sequence == 0 {
		return false, errNoSnapshots
	}
	m.Progress.noteListing(listed, base.Source, pending)
	if len(pending) > 0 {
		if early, err := m.mayOvertake(pending[0], base.Source, history.Source); err != nil || early {
			time.Sleep(draftPause)
			return false, err
		}
	}
	if err := m.tidy(history, base, pending); err != nil {
		return false, err
	}
	if len(pending) == 0 && m.Overwrite && m.Once {
		return false, m.resend(ctx, history.Destination, base)
	} else if len(pending) == 0 {
		return true, nil
	}
	if err := m.transfer(ctx, pending[0], freeName(pending[0], history.Destination.Own())); err != nil {
		return false, fmt.Errorf("snapshot %q: %w", pending[0].Name, err)
	}
	return false, nil
}

// mayOvertake reports whether a draft lies between the base and the next snapshot, or has got its name since the listing.
func (m *Mirror) mayOvertake(next, base client.Snapshot, listed send.Listing) (bool, error) {
	all, err := control.SnapshotsAndDrafts(m.Source, base.Sequence)
	return slices.ContainsFunc(all, func(s client.Snapshot) bool {
		return s.Dir == next.Dir && s.Sequence < next.Sequence &&
			!slices.ContainsFunc(listed.Snapshots, func(known client.Snapshot) bool { return known.Sequence == s.Sequence })
	}), err
}

// pendingAfter returns the snapshots that are still to be sent, oldest first. The base may be zero.
func pendingAfter(base send.Pair, history send.History) []client.Snapshot {
	sent := map[uint64]bool{}
	for _, pair := range history.Common() {
		sent[pair.Source.Sequence] = true
	}
	return slices.DeleteFunc(history.Source.Own(), func(s client.Snapshot) bool {
		return s.Sequence < base.Source.Sequence || sent[s.Sequence] || send.IsMarker(s) || s.Remains
	})
}

// last returns the zero value for an empty list.
func last[T any](list []T) (item T) {
	if len(list) > 0 {
		item = list[len(list)-1]
	}
	return item
}
