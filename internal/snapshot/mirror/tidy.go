package mirror

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// tidy leaves just the base and the next snapshot held, and deletes what the destination no longer needs.
func (m *Mirror) tidy(history send.History, base send.Pair, pending []client.Snapshot) error {
	needed := []uint64{base.Source.Sequence}
	if len(pending) > 0 {
		needed = append(needed, pending[0].Sequence)
	}
	if err := m.destinationHolds.keepOnly(history.Destination.Own(), base.Destination.Sequence); err != nil {
		return err
	}
	if err := m.sourceHolds.keepOnly(history.Source.Own(), needed...); err != nil {
		return err
	}
	for _, snapshot := range m.expired(history, base) {
		if err := control.DeleteSnapshot(m.Destination, snapshot); err != nil {
			return fmt.Errorf("cannot delete snapshot %q of %s: %w", snapshot.Name, m.Destination, err)
		}
		m.Log.Info("deleted", "dir", m.Destination, "snapshot", snapshot.Name)
	}
	return nil
}

// expired returns the markers that no longer count, and the copies that Config.Keep lets go. Only
// copies before the base go, so a source that has lost its snapshots costs the destination none.
func (m *Mirror) expired(history send.History, base send.Pair) (expired []client.Snapshot) {
	atSource := map[uint64]bool{}
	for _, pair := range history.Received() { // The copy of remains is the only whole one.
		atSource[pair.Destination.Sequence] = true
	}
	marker, givenUp := history.Destination.Marker(), history.Destination.GivenUp()
	for _, s := range history.Destination.Own() {
		// Config.Overwrite says that others have made changes, which a marker that reserves nothing would pass off as ours.
		spentMarker := send.IsMarker(s) && !s.Reserves && (s.Sequence != marker.Sequence || m.Overwrite) && s.Sequence != givenUp.Sequence
		superseded := send.IsCopy(s) && s.Sequence < base.Destination.Sequence && !atSource[s.Sequence]
		if !s.Held && (spentMarker || superseded && m.Keep > 0 && time.Since(s.Created) > m.Keep) {
			expired = append(expired, s)
		}
	}
	return expired
}

// holds are the mirror's holds on the snapshots of one directory.
//
// A listing shows only a snapshot's first holder. So a hold behind somebody else's is released
// once theirs has gone, and until then it keeps nothing that would not be kept anyway.
type holds struct {
	dir string
	uid uint32
	log *slog.Logger
	// placed has the sequences that this run holds, so that it need not place a hidden hold on every pass.
	placed []uint64
	// foreign has those that it has found held through another credential.
	foreign []uint64
}

// keepOnly holds the snapshots that have some sequences, and then releases the others.
func (h *holds) keepOnly(snapshots []client.Snapshot, sequences ...uint64) error {
	for _, s := range snapshots {
		held := s.Held && (s.HeldBy == h.uid || slices.Contains(h.placed, s.Sequence))
		if slices.Contains(sequences, s.Sequence) && !held {
			if err := control.HoldFor(h.uid, h.dir, s); err != nil {
				return fmt.Errorf("cannot hold snapshot %q of %s: %w", s.Name, h.dir, err)
			}
			h.log.Debug("held", "dir", h.dir, "snapshot", s.Name)
		}
	}
	h.placed = sequences
	for _, s := range snapshots {
		if !slices.Contains(sequences, s.Sequence) && s.Held && s.HeldBy == h.uid && !slices.Contains(h.foreign, s.Sequence) {
			if err := control.ReleaseFor(h.uid, h.dir, s); errors.Is(err, syscall.EPERM) {
				h.foreign = append(h.foreign, s.Sequence)
				h.log.Warn("a snapshot stays held through another credential; an administrator can release it", "dir", h.dir, "snapshot", s.Name)
				continue
			} else if err != nil {
				return fmt.Errorf("cannot release snapshot %q of %s: %w", s.Name, h.dir, err)
			}
			h.log.Debug("released", "dir", h.dir, "snapshot", s.Name)
		}
	}
	return nil
}
