package send

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// A marker is a snapshot that reserves the destination while a snapshot arrives (R21). Each run replaces the marker that
// it finds, which also shuts out the run that took that. The copy replaces the last one, so no other's change gets into it.
//
// A marker's origin says what is known of the live tree. All are even, so no copy has one.
const (
	// unguarded says that a transfer has begun, and that nothing kept others out, as below format level 3.
	unguarded = 2
	// unchecked says that the tree may have changes of others.
	unchecked = 4
	// guarded says that a snapshot keeps all that others have ever changed.
	guarded = 6
	// pristine says that all in the tree came from the snapshot for which the marker is named.
	pristine = 8
	// givenUp reserves nothing. It has the tree as a transfer has left it that took no copy, so only later changes are others'.
	givenUp = 10
)

// once ends the name of a marker whose Send is not Persistent.
const once = "-sync"

// ErrDiverged is for a Send that has no KeepAs.
var ErrDiverged = errors.New("the destination has files or changes that did not come from the source; " +
	"--overwrite keeps them in a snapshot, and then replaces them")

// ErrContested may also be due to the last request of a run that was killed.
var ErrContested = errors.New("another transfer has reserved the destination, or a directory above or below it")

var errUnreserved = errors.New("the destination is no longer reserved for this transfer: " +
	"somebody has rolled it back, deleted its snapshot .receiving-TIME, or begun another transfer")

// IsMarker reports whether a snapshot was taken as a transfer began, or was given up.
func IsMarker(s client.Snapshot) bool {
	return slices.Contains([]uint64{unguarded, unchecked, guarded, pristine, givenUp}, s.Origin)
}

// Marker returns the one that counts, or the zero value. One that reserves nothing counts only while
// it is the newest. A rollback takes a snapshot, so the changes after a failover never pass for a transfer's.
func (l Listing) Marker() client.Snapshot {
	own := l.Own()
	if i := slices.IndexFunc(own, func(s client.Snapshot) bool { return s.Reserves }); i >= 0 {
		return own[i]
	} else if len(own) > 0 && own[len(own)-1].Origin == unguarded {
		return own[len(own)-1]
	}
	return client.Snapshot{}
}

func (s *Send) markerPrefix() string {
	return ".receiving-" + client.TimeName(s.snapshot.Created) + "-"
}

func (s *Send) markerName() string {
	name := s.markerPrefix() + rand.Text()[:6]
	if !s.Persistent {
		name += once
	}
	return name
}

// reserve keeps others out of the destination, and then deals with what they have changed before.
func (s *Send) reserve(h History) error {
	found, known := h.Destination.Marker(), uint64(unchecked)
	switch {
	case found.Origin == pristine && !strings.HasPrefix(found.Name, s.markerPrefix()):
		known = guarded
	case IsMarker(found):
		known = found.Origin
	case s.KeepAs == "": // People may be at work there, whom even a short reservation would disturb.
		if err := s.refuseChanges(h); err != nil {
			return err
		}
	}
	if err := s.mark(found, known); err != nil {
		return err
	}
	if s.OnReserved != nil {
		s.OnReserved()
	}
	if known == guarded || known == pristine {
		return nil
	}
	if known == unchecked && s.KeepAs == "" {
		if err := s.refuseChanges(h); err != nil {
			return errors.Join(err, s.release())
		}
	} else if err := s.keepChanges(h); err != nil {
		return err
	}
	switch empty, err := isEmpty(s.destination); {
	case err != nil:
		return err
	case empty:
		return s.mark(s.marker, pristine)
	}
	return s.mark(s.marker, guarded)
}

// mark takes a marker in the place of another, which may be the zero value.
func (s *Send) mark(old client.Snapshot, origin uint64) error {
	marker, err := s.replace(old, s.markerName(), client.SnapshotOptions{Origin: origin, Reserves: true})
	switch {
	case errors.Is(err, syscall.EBUSY), errors.Is(err, errUnreserved):
		return ErrContested
	case errors.Is(err, syscall.EPERM):
		return errors.New("only root and the destination's owner can send a snapshot there")
	case err != nil:
		return fmt.Errorf("cannot reserve the destination: %w", err)
	}
	s.marker = marker
	return nil
}

// replace takes a snapshot in the place of a marker, which may be the zero value.
func (s *Send) replace(marker client.Snapshot, name string, options client.SnapshotOptions) (client.Snapshot, error) {
	if marker.Reserves {
		options.Replaces = marker.Sequence
	}
	taken, err := s.receiver.Snapshot(name, options)
	if errors.Is(err, syscall.ENOENT) && marker.Reserves {
		return taken, errUnreserved
	} else if err == nil && marker.Sequence != 0 && !marker.Reserves {
		_ = control.DeleteSnapshot(s.destination, marker) // It no longer counts, and may be held.
	}
	return taken, err
}

// release lets others change the destination again.
func (s *Send) release() error {
	marker := s.marker
	if s.marker = (client.Snapshot{}); marker.Sequence == 0 {
		return nil
	}
	if err := control.DeleteSnapshot(s.destination, marker); err != nil && !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("the destination stays reserved until its snapshot %q is deleted: %w", marker.Name, err)
	}
	return nil
}
