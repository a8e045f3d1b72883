package mirror

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

func everyPath(string) bool { return true }

// transfer sends one snapshot, which is held.
func (m *Mirror) transfer(ctx context.Context, next client.Snapshot, name string) error {
	options := copier.Options{Workers: m.Workers, ReadBack: copier.Auto, MayRemove: everyPath, Report: m.logProblem}
	run, err := send.Open(filepath.Join(m.Source, realm.SnapDir, next.Name), m.Destination, options)
	if err != nil {
		return err
	}
	defer run.Close()
	if run.Persistent = true; m.Overwrite {
		run.KeepAs = send.KeptByMirror
	}
	run.OnReserved = func() { m.Log.Debug("reserved", "dir", m.Destination) }
	run.OnReady = func(kept string) {
		if m.Overwrite = false; kept != "" {
			m.Log.Warn("kept the destination's changes", "snapshot", kept)
		}
		m.Log.Info("sending", "snapshot", next.Name)
	}
	if run.Name = name; name != next.Name {
		m.Log.Warn("the destination has another snapshot of this name", "snapshot", next.Name, "copy", run.Name)
	}
	began, done := time.Now(), m.Progress.follow(run.Copier)
	result, err := run.Run(ctx)
	done()
	if result.SetAside != "" {
		m.Log.Warn("moved away the directories that the source lacks, and that have snapshots of their own", "to", result.SetAside)
	}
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

// takeBack ends a transfer whose snapshot the source no longer has. The tree becomes that of the base again,
// unless there is none, or a newer copy has what the source has lost.
func (m *Mirror) takeBack(ctx context.Context, destination send.Listing, base send.Pair) error {
	m.Log.Warn("giving up a transfer, since its snapshot is gone", "dir", m.Destination)
	if base.Source.Sequence == 0 || !destination.MayBeHalfChanged() || hasNewerCopy(destination, base) {
		return send.GiveUp(m.Destination, destination)
	}
	return m.transfer(ctx, base.Source, base.Destination.Name)
}

// resend replaces the destination's own changes when there is no new snapshot to do so.
func (m *Mirror) resend(ctx context.Context, destination send.Listing, base send.Pair) error {
	if hasNewerCopy(destination, base) {
		return errors.New("the source no longer has the destination's newest copy: take a snapshot of the source to overwrite with")
	}
	return m.transfer(ctx, base.Source, base.Destination.Name)
}

func hasNewerCopy(destination send.Listing, base send.Pair) bool {
	return slices.ContainsFunc(destination.Own(), func(s client.Snapshot) bool { return send.IsCopy(s) && s.Sequence > base.Destination.Sequence })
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
