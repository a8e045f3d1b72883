package send

import (
	"context"
	"errors"
	"path"
	"path/filepath"
	"slices"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// errNoShortcut means that the trees have to be compared whole.
var errNoShortcut = errors.New("the changes are not known")

// knownChanges is what has happened on each side since the newest snapshot that both have.
type knownChanges struct {
	earlier       []Pair // The common snapshots up to that one.
	source, drift []client.Change
}

func (k *knownChanges) suspects() suspects { return suspectsOf(slices.Concat(k.source, k.drift)) }

// learnChanges tells the copier what it may remove. If the changes are not known it returns nil, and says which files to compare.
func (s *Send) learnChanges(h History) *knownChanges {
	earlier := slices.DeleteFunc(h.Common(), func(pair Pair) bool { return pair.Source.Sequence > s.snapshot.Sequence })
	if len(earlier) == 0 {
		if s.marker.Origin != pristine { // Only then do size and time prove a file equal.
			s.Suspect = everyPath
		}
		return nil
	}
	base := earlier[len(earlier)-1]
	changes, sourceErr := control.Subject{Dir: s.liveDir}.ExactDiff(base.Source.Sequence, s.snapshot.Sequence)
	drift, destinationErr := changesSince(s.destination, base.Destination)
	if sourceErr != nil || destinationErr != nil {
		s.Suspect = everyPath // Any file may have changed and kept its size and its time.
		return nil
	}
	if s.MayRemove == nil {
		s.MayRemove, s.Keeper = untouchedBy(drift), filepath.Join(s.destination, realm.SnapDir, base.Destination.Name)
	}
	return &knownChanges{earlier, changes, drift}
}

// copyChanges applies the source's diff, if the destination is still what it last received.
// It returns the name of that snapshot. Otherwise it tells the copier what it has learnt.
func (s *Send) copyChanges(ctx context.Context, h History) (since string, _ error) {
	known := s.learnChanges(h)
	if known == nil || s.Suspect != nil { // Whoever asks for contents to be compared means all of them.
		return "", errNoShortcut
	}
	s.Nearby = s.findRestored(ctx, known.source, known.earlier)
	base := known.earlier[len(known.earlier)-1].Destination
	mayLackRecords := IsCopy(base) && !isKnownWhole(base) && s.tagsCopies()
	if len(known.drift) == 0 && !mayLackRecords {
		if err := s.Apply(ctx, planOf(known.source)); !errors.Is(err, copier.ErrNotApplied) {
			return base.Name, err
		}
	} else if s.Keeper == "" { // That goes by the old paths.
		s.renameDirs(ctx, known.source, known.drift)
	}
	s.Suspect = known.suspects().has
	return "", errNoShortcut
}

func everyPath(string) bool { return true }

// changesSince returns how a live directory differs from one of its snapshots.
func changesSince(dir string, snapshot client.Snapshot) ([]client.Change, error) {
	changes, err := control.Subject{Dir: dir}.ExactDiff(snapshot.Sequence, 0)
	return slices.DeleteFunc(changes, func(change client.Change) bool { return change.Detail != nil && change.Detail.Alike }), err
}

// untouchedBy picks the paths at and below which nothing was added or changed.
func untouchedBy(changes []client.Change) func(string) bool {
	touched := map[string]bool{".": true}
	for _, change := range changes {
		if change.Kind == client.Removed || change.Kind == client.Changed && change.Dir || path.Base(change.Path) == realm.CopyMarker {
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
