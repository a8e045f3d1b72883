package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

const (
	// markerOrigin is even, so no copy has it.
	markerOrigin = 2
	// savedPrefix starts the name of the snapshot that keeps what Config.Overwrite replaces.
	savedPrefix = "before-mirror-"
)

var errDiverged = errors.New("the destination has files or changes that did not come from the source; " +
	"--overwrite keeps them in a snapshot, and then replaces them")

// isMarker reports whether a snapshot was taken as a transfer began. A marker counts only while it is
// the newest. A rollback takes a snapshot, so after a failover the changes no longer pass for the mirror's.
func isMarker(s client.Snapshot) bool { return s.Origin == markerOrigin }

func markerName(next client.Snapshot) string { return ".receiving-" + client.TimeName(next.Created) }

func everyPath(string) bool { return true }

// transfer sends one snapshot, which is held.
func (m *Mirror) transfer(ctx context.Context, history send.History, next client.Snapshot) error {
	marker, err := m.mark(history, next)
	if err != nil {
		return err
	}
	m.Overwrite = false
	options := copier.Options{Workers: m.Workers, ReadBack: copier.Auto, MayRemove: everyPath, Report: m.logProblem}
	beganEmpty, err := isEmpty(filepath.Join(m.Destination, realm.SnapDir, marker))
	if err != nil {
		return err
	}
	run, err := send.Open(filepath.Join(m.Source, realm.SnapDir, next.Name), m.Destination, options)
	if err != nil {
		return err
	}
	defer run.Close()
	run.Resumes = beganEmpty && marker == markerName(next)
	if run.Name = freeName(next, history.Destination.Own()); run.Name != next.Name {
		m.Log.Warn("the destination has another snapshot of this name", "snapshot", next.Name, "copy", run.Name)
	}
	m.Log.Info("sending", "snapshot", next.Name)
	began, done := time.Now(), m.Progress.follow(run.Copier)
	result, err := run.Run(ctx)
	done()
	if err != nil {
		return err
	}
	counts := run.Counts()
	if result.Snapshot == "" {
		return fmt.Errorf("names not copied: %d, attributes not kept: %d; the log has each", counts.Failed, counts.NotKept)
	}
	m.Log.Info("mirrored", "snapshot", result.Snapshot, "sent_bytes", counts.Bytes, "reused_bytes", counts.Reused, "checked", counts.Checked,
		"copied", counts.Copied, "renamed", counts.Renamed, "removed", counts.Removed, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// mark takes a marker, unless an interrupted transfer has left one, and returns its name.
func (m *Mirror) mark(history send.History, next client.Snapshot) (string, error) {
	if newest := last(history.Destination.Own()); isMarker(newest) && !m.Overwrite {
		return newest.Name, nil
	}
	diverged, err := m.hasDiverged(history)
	if err != nil {
		return "", fmt.Errorf("cannot tell whether the destination has changed: %w", err)
	}
	if diverged {
		if !m.Overwrite {
			return "", errDiverged
		}
		saved, err := control.CreateSnapshot(m.Destination, savedPrefix+client.TimeName(time.Now()), 0)
		if err != nil {
			return "", fmt.Errorf("cannot keep the destination's changes in a snapshot: %w", err)
		}
		m.Log.Warn("kept the destination's changes", "snapshot", saved.Name)
	}
	return markerName(next), control.CreateCopiedSnapshot(m.Destination, markerName(next), markerOrigin)
}

// hasDiverged reports whether the destination's live tree differs from what it last shared with the source.
func (m *Mirror) hasDiverged(history send.History) (bool, error) {
	shared := last(history.Common()).Destination
	if shared.Sequence == 0 {
		empty, err := isEmpty(m.Destination)
		return !empty, err
	}
	for _, s := range history.Destination.Own() {
		if send.IsCopy(s) && s.Sequence > shared.Sequence { // The source has deleted it since.
			shared = s
		}
	}
	changes, err := send.ChangesSince(m.Destination, shared)
	return len(changes) > 0, err
}

func isEmpty(dir string) (bool, error) {
	entries, err := os.ReadDir(dir)
	return len(entries) == 0, err
}

// freeName adds the snapshot's time to a name that is taken, as when the source has used it twice.
func freeName(next client.Snapshot, taken []client.Snapshot) string {
	if !slices.ContainsFunc(taken, func(s client.Snapshot) bool { return s.Name == next.Name }) {
		return next.Name
	}
	suffix := "-" + client.TimeName(next.Created)
	return next.Name[:min(len(next.Name), realm.MaxSnapshotName-len(suffix))] + suffix
}

func (m *Mirror) logProblem(problem copier.Problem) {
	if problem.Lost == "" {
		m.Log.Error("not copied", "path", problem.Path, "error", problem.Err)
	} else {
		m.Log.Error("not kept", "path", problem.Path, "attribute", problem.Lost, "error", problem.Err)
	}
}
