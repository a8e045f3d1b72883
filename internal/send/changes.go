package send

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/copier"
	"github.com/realmfs/realmfs/internal/realm"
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
// It returns the files that are unfinished in the snapshot, and the name of the earlier one.
func (s *Send) copyChanges(ctx context.Context, h history) (unfinished []string, since string, _ error) {
	sent, received, found := h.base(s.snapshot)
	if !found || s.Suspect != nil { // Whoever asks for contents to be compared means all of them.
		return nil, "", errNoShortcut
	}
	// Without both diffs, a file may have changed and kept its size and its time.
	s.suspects = suspects{".": true}
	changes, err := control.Subject{Dir: s.liveDir}.ExactDiff(sent.Sequence, s.snapshot.Sequence)
	if err != nil {
		return nil, "", errNoShortcut
	}
	drift, err := control.Subject{Dir: s.destination}.ExactDiff(received.Sequence, 0)
	if err != nil {
		return nil, "", errNoShortcut
	}
	s.suspects = suspectsOf(slices.Concat(changes, drift))
	if slices.ContainsFunc(drift, func(change client.Change) bool { return change.Detail == nil || !change.Detail.Alike }) {
		return nil, "", errNoShortcut
	}
	plan := planOf(changes)
	if err := s.Apply(ctx, plan); errors.Is(err, copier.ErrNotApplied) {
		return nil, "", errNoShortcut
	} else if err != nil {
		return nil, "", err
	}
	return stillUnfinished(plan, changes, drift), received.Name, nil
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

// stillUnfinished finds the open files without walking the tree. The source's diff has
// those that changed. The others were open in the earlier snapshot too, and the destination
// has closed them since, so they are in its own diff.
func stillUnfinished(plan copier.Changes, changes, drift []client.Change) []string {
	removed := map[string]bool{}
	for _, old := range plan.Removed {
		removed[old] = true
	}
	unfinished := map[string]bool{}
	for _, change := range drift {
		if !change.Dir && !change.Detail.Unfinished && !removed[change.Path] {
			unfinished[newPath(plan.Renamed, change.Path)] = true
		}
	}
	for _, change := range changes {
		if change.Detail != nil {
			unfinished[change.Path] = change.Detail.Unfinished
		}
	}
	maps.DeleteFunc(unfinished, func(_ string, open bool) bool { return !open })
	return slices.Sorted(maps.Keys(unfinished))
}

// newPath follows the rename of a path, or of the nearest directory above it.
func newPath(renamed map[string]string, old string) string {
	for moved := old; moved != "."; moved = path.Dir(moved) {
		if to, found := renamed[moved]; found {
			return to + old[len(moved):]
		}
	}
	return old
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
