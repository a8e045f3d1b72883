package send

import (
	"fmt"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// IsLeftReserved reports whether a Persistent send has reserved the directory, and has not finished.
func (l Listing) IsLeftReserved() bool {
	marker := l.Marker()
	return marker.Reserves && IsMarker(marker) && !strings.HasSuffix(marker.Name, once)
}

// MayBeHalfChanged reports whether that send had got past its checks.
func (l Listing) MayBeHalfChanged() bool {
	return l.Marker().Origin == guarded || l.Marker().Origin == pristine
}

// GivenUp returns the marker of a transfer that was given up, unless a later one has ended. Otherwise it returns the zero value.
func (l Listing) GivenUp() (marker client.Snapshot) {
	for _, s := range l.Own() {
		if s.Origin == givenUp {
			marker = s
		} else if IsCopy(s) {
			marker = client.Snapshot{}
		}
	}
	return marker
}

// GiveUp ends the reservation of a directory that IsLeftReserved, and leaves its tree as it is.
func GiveUp(dir string, l Listing) (err error) {
	s := &Send{destination: dir, marker: l.Marker(), snapshot: l.Marker(), Persistent: true}
	if s.receiver, err = control.OpenReceiver(dir); err != nil {
		return err
	}
	defer s.receiver.Close()
	if !l.MayBeHalfChanged() {
		return s.release()
	}
	return s.giveUp()
}

func (s *Send) giveUp() error {
	if _, err := s.replace(s.marker, s.markerName(), client.SnapshotOptions{Origin: givenUp}); err != nil {
		return fmt.Errorf("cannot end the destination's reservation: %w", err)
	}
	s.marker = client.Snapshot{}
	return nil
}
