package send

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// errNoShortcut means that the trees have to be compared whole.
var errNoShortcut = errors.New("the changes are not known")

// history is the snapshots of both sides, oldest first.
type history struct {
	dir            uint64 // The inode of the source's live directory.
	sent, received []client.Snapshot
}

func (s *Send) readHistory() (h history, err error) {
	live, err := os.Stat(s.liveDir)
	if err != nil {
		return h, err
	}
	h.dir = live.Sys().(*syscall.Stat_t).Ino
	if h.sent, err = control.Snapshots(s.liveDir); err != nil {
		return h, fmt.Errorf("cannot list the snapshots of %s: %w", s.liveDir, err)
	}
	if h.received, err = control.Snapshots(s.destination); err != nil {
		return h, fmt.Errorf("cannot list the snapshots of %s: %w", s.destination, err)
	}
	return h, nil
}

// originOf tells one directory in one snapshot from all others. Sequences and inodes are
// unique only within a cluster, so it also takes in the time, which has nanoseconds.
func (h history) originOf(snapshot client.Snapshot) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, h.dir, snapshot.Sequence, snapshot.Created.UnixNano())
	return hash.Sum64() | 1 // An ordinary snapshot has the origin 0.
}

// base finds the snapshot that was received last, among those that the source still has
// and that are no newer than the given one.
func (h history) base(upTo client.Snapshot) (sent, received client.Snapshot, found bool) {
	byOrigin := map[uint64]client.Snapshot{}
	for _, snapshot := range h.sent {
		if snapshot.Sequence <= upTo.Sequence {
			byOrigin[h.originOf(snapshot)] = snapshot
		}
	}
	for _, received := range slices.Backward(h.received) {
		sent, found := byOrigin[received.Origin]
		if found && !strings.HasPrefix(received.Name, "_") { // An ancestor's is a copy of something else.
			return sent, received, true
		}
	}
	return sent, received, false
}

// copyChanges applies the source's diff, if the destination is still what it last received.
// It returns the name of that snapshot. Otherwise it tells the copier what it has learnt.
func (s *Send) copyChanges(ctx context.Context, h history) (since string, _ error) {
	sent, received, found := h.base(s.snapshot)
	if !found {
		return "", errNoShortcut
	}
	changes, sourceErr := control.Subject{Dir: s.liveDir}.ExactDiff(sent.Sequence, s.snapshot.Sequence)
	drift, destinationErr := control.Subject{Dir: s.destination}.ExactDiff(received.Sequence, 0)
	if sourceErr != nil || destinationErr != nil {
		s.Suspect = func(string) bool { return true } // Any file may have changed and kept its size and its time.
		return "", errNoShortcut
	}
	drift = slices.DeleteFunc(drift, func(change client.Change) bool { return change.Detail != nil && change.Detail.Alike })
	if s.MayRemove == nil {
		s.MayRemove = untouchedBy(drift) // The earlier snapshot keeps that.
	}
	if s.Suspect != nil { // Whoever asks for contents to be compared means all of them.
		return "", errNoShortcut
	}
	if len(drift) == 0 {
		if err := s.Apply(ctx, planOf(changes)); !errors.Is(err, copier.ErrNotApplied) {
			return received.Name, err
		}
	}
	s.Suspect = suspectsOf(slices.Concat(changes, drift)).has
	return "", errNoShortcut
}

// untouchedBy picks the paths at and below which nothing was added or changed.
func untouchedBy(changes []client.Change) func(string) bool {
	touched := map[string]bool{".": true}
	for _, change := range changes {
		if change.Kind == client.Removed || change.Kind == client.Changed && change.Dir {
			continue
		}
		for p := change.Path; !touched[p]; p = path.Dir(p) {
			touched[p] = true
		}
	}
	return func(p string) bool { return !touched[p] }
}

func planOf(changes []client.Change) copier.Changes {
	plan := copier.Changes{Renamed: map[string]string{}, NewDirs: map[string]bool{}, Patches: map[string][]copier.Extent{}}
	for _, change := range changes {
		switch change.Kind {
		case client.Removed:
			plan.Removed = append(plan.Removed, change.Path)
			continue
		case client.Renamed:
			plan.Renamed[change.From] = change.Path
		case client.Changed:
			plan.Patches[change.Path] = extentsOf(change.Detail.Stale)
		case client.Added:
			if change.Detail.OtherName != "" {
				plan.Linked = append(plan.Linked, change.Detail.OtherName)
			}
		}
		plan.Visit = append(plan.Visit, change.Path)
		if change.Dir && change.Kind != client.Changed {
			plan.NewDirs[change.Path] = true
		}
	}
	return plan
}

// extentsOf joins neighbouring objects.
func extentsOf(objects []uint64) (extents []copier.Extent) {
	for _, index := range objects {
		start := int64(index * realm.ObjectSize)
		if len(extents) == 0 || extents[len(extents)-1].End != start {
			extents = append(extents, copier.Extent{Start: start})
		}
		extents[len(extents)-1].End = start + realm.ObjectSize
	}
	return extents
}

// suspects are the paths at and below which size and time do not prove two files equal.
type suspects map[string]bool

func suspectsOf(changes []client.Change) suspects {
	paths := suspects{}
	for _, change := range changes {
		if !change.Dir || change.Kind != client.Changed {
			paths[change.Path] = true
		}
	}
	return paths
}

func (s suspects) has(p string) bool {
	for ; p != "."; p = path.Dir(p) {
		if s[p] {
			return true
		}
	}
	return s["."]
}
