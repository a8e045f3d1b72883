package monitor

import (
	"context"

	"github.com/realmfs/realmfs/internal/snapshot/mirror"
)

// Mirror watches 'realmfs mirror'.
func Mirror(progress *mirror.Progress) Source { return mirrorSource{progress} }

type mirrorSource struct{ progress *mirror.Progress }

// ready always succeeds: nothing calls a mirror, and its lag shows whether it works.
func (mirrorSource) ready(context.Context) error { return nil }

func (m mirrorSource) measure(_ context.Context, s sheet) {
	status := m.progress.Status()
	s.seconds("mirror_lag", "The age of the oldest snapshot that waits to be sent, or else the time since both sides were last listed.", status.Lag)
	s.gauge("mirror_pending_snapshots", "Snapshots that wait to be sent.", uint64(status.Pending))
	s.counter("mirror_sent_bytes", "File data copied from the source.", uint64(status.SentBytes))
	s.counter("mirror_failures", "Attempts to catch up that have failed.", status.Failures)
	if !status.Newest.IsZero() {
		s.gauge("mirror_newest_snapshot_timestamp_seconds", "When the source took the newest snapshot that both sides have.", uint64(status.Newest.Unix()))
	}
}
