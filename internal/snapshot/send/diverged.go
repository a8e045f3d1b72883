package send

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

var allAdded = []client.Change{{Kind: client.Added, Path: ".", Dir: true}}

// ownChanges returns how the destination's live tree differs from what it last shared with the source.
// If that is nothing, all that it has counts as added.
func (s *Send) ownChanges(h History) ([]client.Change, error) {
	shared := h.Destination.GivenUp()
	if common := h.Received(); shared.Sequence != 0 && (len(common) == 0 || common[len(common)-1].Destination.Sequence < shared.Sequence) {
		return changesSince(s.destination, shared)
	} else if len(common) > 0 {
		shared = common[len(common)-1].Destination
	} else if empty, err := isEmpty(s.destination); empty || err != nil {
		return nil, err
	} else {
		return allAdded, nil
	}
	for _, own := range h.Destination.Own() {
		if IsCopy(own) && own.Sequence > shared.Sequence { // The source has deleted it since.
			shared = own
		}
	}
	return changesSince(s.destination, shared)
}

func (s *Send) refuseChanges(h History) error {
	switch changes, err := s.ownChanges(h); {
	case err != nil:
		return fmt.Errorf("cannot tell whether the destination has changed: %w", err)
	case len(changes) > 0:
		return ErrDiverged
	}
	return nil
}

// keepChanges takes a snapshot of the destination, unless that is known to have no changes of its own.
func (s *Send) keepChanges(h History) error {
	changes, err := s.ownChanges(h)
	if err != nil {
		changes = allAdded
	}
	if s.atRisk = changes; len(changes) == 0 {
		return nil
	}
	if s.kept, err = s.receiver.Snapshot(cmp.Or(s.KeepAs, KeptByMirror)+client.TimeName(time.Now()), client.SnapshotOptions{}); err != nil {
		return fmt.Errorf("cannot keep the destination's changes in a snapshot: %w", err)
	}
	return nil
}

// dropKeptIfUnharmed deletes the snapshot of keepChanges if the live tree still has all those changes. In doubt it stays.
func (s *Send) dropKeptIfUnharmed() {
	if s.kept.Sequence == 0 {
		return
	}
	done, err := changesSince(s.destination, s.kept)
	theirs, touched, onTheWay := suspectsOf(s.atRisk), map[string]bool{}, map[string]bool{".": true}
	for _, change := range s.atRisk {
		touched[change.Path] = true
		for p := change.Path; !onTheWay[p]; p = path.Dir(p) {
			onTheWay[p] = true
		}
	}
	// A directory that was moved or removed stands for all that was below it.
	replacesFile := func(change client.Change) bool {
		former := cmp.Or(change.From, change.Path)
		return change.Kind != client.Added && (change.Kind != client.Changed || !change.Dir) && (theirs.has(former) || onTheWay[former])
	}
	// Unlike the exact diff, this one leaves out the directories that only have another time.
	plain, otherErr := control.Subject{Dir: s.destination}.Diff(s.kept.Sequence, 0, nil)
	changesDir := func(change client.Change) bool {
		return change.Kind == client.Changed && change.Dir && (touched[change.Path] || theirs.has(change.Path))
	}
	if cmp.Or(err, otherErr) == nil && !slices.ContainsFunc(done, replacesFile) && !slices.ContainsFunc(plain, changesDir) &&
		control.DeleteSnapshot(s.destination, s.kept) == nil {
		s.kept = client.Snapshot{}
	}
}
