package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// shelf is one tree of TestLeases, with its history.
type shelf struct {
	*library
	name   string
	top    client.Node
	random *rand.Rand
	states []*shelfState // Only the changer uses these until the end.

	mu        sync.Mutex
	sightings []sighting // In the order of their ends.
}

func (s *shelf) shard() realm.Shard { return realm.Ino(s.top.Ino).Shard() }

// span is when a call began and ended, by library.events.
type span struct{ from, to uint64 }

// shelfState is a tree as one change left it.
type shelfState struct {
	span
	change      string
	nodes       map[uint64]*shelfNode
	dirs, files []string // Their paths. The top comes first.
	snapshot    uint64   // What .snap/s is, or 0.
}

type shelfNode struct {
	mode, links uint32
	data        string
	names       map[string]uint64
}

// sighting is the answer to one call.
type sighting struct {
	span
	by     string
	at     time.Duration
	cached bool

	dir   client.Node
	asked []string
	names map[string]uint64 // The others that were asked for are absent. In a .snap, these are sequences.
	attrs []client.Attr
	data  *string // Of the only inode in attrs.
}

func sightingAt(at client.Place, found client.Attr) sighting {
	seen := sighting{dir: at.Dir, asked: []string{at.Name}, names: map[string]uint64{at.Name: found.Node.Ino}}
	if at.Dir.SnapDir {
		seen.names[at.Name] = found.Node.Snapshot
	}
	if found.Node.Ino != 0 {
		seen.attrs = []client.Attr{found}
	}
	return seen
}

// record reads the tree without leases, after a change.
func (s *shelf) record(ctx context.Context, change string, during span) error {
	state := &shelfState{span: during, change: change, nodes: map[uint64]*shelfNode{}}
	snapshot, err := s.witness.FindSnapshot(ctx, s.top, "s")
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	top, err := s.witness.Stat(ctx, s.top, client.Latest)
	if err != nil {
		return err
	}
	state.snapshot, s.states = snapshot.Sequence, append(s.states, state)
	return s.recordNode(ctx, state, s.name, top)
}

func (s *shelf) recordNode(ctx context.Context, state *shelfState, path string, attr client.Attr) error {
	n := &shelfNode{mode: attr.Mode, links: attr.Links, names: map[string]uint64{}}
	state.nodes[attr.Node.Ino] = n
	reads := s.witness.Counters().MetaReads
	asked := func() error {
		if s.witness.Counters().MetaReads == reads {
			return fmt.Errorf("the witness has read %s from a cache", path)
		}
		return nil
	}
	if !attr.IsDir() {
		data, err := s.witness.FS().ReadFile(ctx, path)
		n.data, state.files = string(data), append(state.files, path)
		return cmp.Or(err, asked())
	}
	state.dirs = append(state.dirs, path)
	page, err := s.witness.List(ctx, attr.Node, "", 0, true)
	err = cmp.Or(err, asked())
	for _, entry := range page.Entries {
		n.names[entry.Name] = entry.Node.Ino
		err = cmp.Or(err, s.recordNode(ctx, state, path+"/"+entry.Name, *entry.Attr))
	}
	return err
}

func (l *library) judge() error {
	var live, cached int
	for _, s := range l.shelves {
		if err := s.judge(); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		for _, seen := range s.sightings {
			kind := "in the live tree"
			switch {
			case seen.dir.SnapDir:
				kind = "about .snap/s"
			case seen.dir.Snapshot != 0:
				kind = "in a snapshot"
			case seen.cached:
				live, cached = live+1, cached+1
			default:
				live++
			}
			if l.count("answers "+kind, 1); seen.cached {
				l.count("answers "+kind+" without a call to a shard", 1)
			}
		}
	}
	if float64(cached) < minCachedShare*float64(live) {
		return fmt.Errorf("only %d of %d answers came from a cache", cached, live)
	}
	return nil
}

// judge finds for each answer a state that it could have seen. That is no older than the last
// change that had ended, nor than the names that any earlier answer showed.
func (s *shelf) judge() error {
	slices.SortFunc(s.sightings, func(a, b sighting) int { return cmp.Compare(a.to, b.to) })
	shown := []int{0} // For each number of sightings, the newest state that they prove.
	for i, seen := range s.sightings {
		ended := sort.Search(len(s.states), func(k int) bool { return s.states[k].to > seen.from }) - 1
		begun := sort.Search(len(s.states), func(k int) bool { return s.states[k].from > seen.to })
		earlier := sort.Search(i, func(k int) bool { return s.sightings[k].to > seen.from })
		oldest := max(ended, shown[earlier])
		possible := s.states[oldest:begun]
		if seen.dir.Snapshot != 0 {
			if seen.isMiss() && s.states[begun-1].snapshot != seen.dir.Snapshot {
				shown = append(shown, shown[i])
				continue // Its snapshot is being deleted.
			}
			possible = s.stateOf(seen.dir.Snapshot)
		}
		first := slices.IndexFunc(possible, seen.showsNamesOf)
		err := s.checkInodes(seen, possible, ended == begun-1)
		if first < 0 {
			err = fmt.Errorf("names %v of %q", seen.names, seen.asked)
		}
		if err != nil {
			return fmt.Errorf("R17: at %v, in %+v, %s got a stale or false answer (cached: %v): %w; the last change was to %s",
				seen.at, seen.dir, seen.by, seen.cached, err, s.states[oldest].change)
		}
		if seen.dir.Snapshot != 0 {
			first = 0
		}
		shown = append(shown, max(shown[i], oldest+first))
	}
	return nil
}

func (seen sighting) isMiss() bool { return len(seen.attrs) == 0 && len(seen.names) <= 1 }

// stateOf returns the one state that a snapshot holds, or none.
func (s *shelf) stateOf(sequence uint64) []*shelfState {
	i := slices.IndexFunc(s.states, func(state *shelfState) bool { return state.snapshot == sequence })
	return s.states[max(i, 0) : i+1]
}

// showsNamesOf takes a directory that is gone for an empty one.
func (seen sighting) showsNamesOf(state *shelfState) bool {
	var names map[string]uint64
	if seen.dir.SnapDir {
		names = map[string]uint64{"s": state.snapshot}
	} else if dir := state.nodes[seen.dir.Ino]; dir != nil {
		names = dir.names
	}
	return !slices.ContainsFunc(seen.asked, func(name string) bool { return seen.names[name] != names[name] })
}

// checkInodes compares a file's link count only while nothing is changing, since its shard may
// learn of a new name after the directory's has. A directory's count may lag under a place lease.
func (s *shelf) checkInodes(seen sighting, possible []*shelfState, still bool) error {
	for _, attr := range seen.attrs {
		if attr.Node.Snapshot != 0 {
			possible = s.stateOf(attr.Node.Snapshot)
		}
		inSome := func(same func(*shelfNode) bool) bool {
			return slices.ContainsFunc(possible, func(state *shelfState) bool {
				n := state.nodes[attr.Node.Ino]
				return n != nil && same(n)
			})
		}
		if !inSome(func(n *shelfNode) bool {
			return attr.Mode == n.mode && (attr.Links == n.links || attr.IsDir() || !still)
		}) {
			return fmt.Errorf("%+v has mode %o and %d links", attr.Node, attr.Mode, attr.Links)
		}
		if seen.data != nil && !inSome(func(n *shelfNode) bool { return *seen.data == n.data }) {
			return fmt.Errorf("%+v holds %q", attr.Node, *seen.data)
		}
	}
	return nil
}
