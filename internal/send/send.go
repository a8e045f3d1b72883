// Package send copies a tree, and adds to the copier what only realmfs allows. If the source
// is a snapshot and the destination is in realmfs too, it sends only what has changed since
// the last snapshot that was sent, and ends by taking the same snapshot there.
//
// The destination's snapshot records its origin, and that is all the state there is. A
// send that was interrupted leaves the live tree different from the last such snapshot.
// The next one notices that, and compares the trees whole.
package send

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/copier"
	"github.com/realmfs/realmfs/internal/realm"
)

// Result says what a send has done beside copying.
type Result struct {
	// Since is the earlier snapshot, if only the changes since then were looked at.
	Since string `json:"since,omitempty"`
	// Snapshot is the one that the destination now has.
	Snapshot string `json:"snapshot,omitempty"`
}

// Send is one run.
type Send struct {
	*copier.Copier
	source, destination string

	// The rest is set only if a snapshot is being sent.
	liveDir  string          // The directory whose snapshot it is.
	snapshot client.Snapshot // As liveDir knows it.
	suspects suspects
}

// Open checks the two directories, and makes the destination if it is missing.
func Open(source, destination string, options copier.Options) (s *Send, err error) {
	s = &Send{source: source, destination: destination}
	if s.Copier, err = copier.Open(source, destination, options); err != nil {
		return nil, err
	}
	if _, err := control.Counters(destination); errors.Is(err, control.ErrOtherVersion) {
		s.Close()
		return nil, err
	} else if err == nil {
		s.Ordered, s.Checksummed = true, true // The first is P2.
		s.findSnapshot()
	}
	return s, nil
}

// findSnapshot leaves s.snapshot unset unless the source is the top of one.
func (s *Send) findSnapshot() {
	source, err := filepath.EvalSymlinks(s.source)
	if err == nil {
		source, err = filepath.Abs(source)
	}
	if snapDir := filepath.Dir(source); err == nil && filepath.Base(snapDir) == realm.SnapDir {
		s.liveDir = filepath.Dir(snapDir)
		s.snapshot, _ = control.FindSnapshot(s.liveDir, filepath.Base(source)) // CephFS has .snap too.
	}
}

// Run takes no snapshot unless every name has been copied.
func (s *Send) Run(ctx context.Context) (result Result, err error) {
	if s.snapshot.Sequence == 0 {
		return result, s.Copy(ctx)
	}
	history, err := s.readHistory()
	if err != nil {
		return result, err
	}
	name, origin := ownName(s.snapshot), history.originOf(s.snapshot)
	same := slices.IndexFunc(history.received, func(taken client.Snapshot) bool { return taken.Name == name })
	if same >= 0 && history.received[same].Origin != origin {
		return result, fmt.Errorf("%s has another snapshot called %q; delete that one first", s.destination, name)
	}

	unfinished, since, err := s.copyChanges(ctx, history)
	if errors.Is(err, errNoShortcut) {
		unfinished, err = s.copyAll(ctx)
	}
	if result.Since = since; err != nil || s.Counts().Failed > 0 {
		return result, err
	}
	if same < 0 {
		err = s.takeSnapshot(name, origin, unfinished)
	}
	if err == nil {
		result.Snapshot = name
	}
	return result, err
}

func (s *Send) copyAll(ctx context.Context) (unfinished []string, _ error) {
	if s.Suspect == nil {
		s.Suspect = s.suspects.has
	}
	if err := s.Copy(ctx); err != nil || s.Counts().Failed > 0 {
		return nil, err
	}
	return control.Unfinished(ctx, s.source)
}

// takeSnapshot has those files open for writing that were so in the source's snapshot.
// Otherwise the second site would take a half-written frame for a finished one.
func (s *Send) takeSnapshot(name string, origin uint64, unfinished []string) error {
	var open []io.Closer
	defer func() {
		for _, file := range open {
			_ = file.Close() // The snapshot has committed all that came before it.
		}
	}()
	for _, path := range unfinished {
		file, err := s.BeginWriting(path)
		if err != nil {
			return fmt.Errorf("cannot mark %s as unfinished, so no snapshot was taken: %w", path, err)
		}
		open = append(open, file)
	}
	if _, err := control.CreateSnapshot(s.destination, name, client.SnapshotOptions{Origin: origin}); err != nil {
		return fmt.Errorf("all was copied, but snapshot %q could not be taken: %w", name, err)
	}
	return nil
}

// ownName returns the name under which a snapshot was taken, also for an ancestor's _NAME_INODE.
func ownName(snapshot client.Snapshot) string {
	if !strings.HasPrefix(snapshot.Name, "_") {
		return snapshot.Name
	}
	return snapshot.Name[1:strings.LastIndexByte(snapshot.Name, '_')]
}
