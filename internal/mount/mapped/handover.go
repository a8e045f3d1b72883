package mapped

import (
	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// State is what the next program needs of a mappable File. The kernel keeps its dirty pages meanwhile.
type State struct {
	Handles                   int
	FirstOriginal, Originals  int // Its part of the list of all originals.
	Overwritten, Due, Covered spans.Set
	RecentlyRead              map[uint64]bool
	IsMember                  bool // Of the Set.
}

// OriginalState is that of a page's original.
type OriginalState struct {
	Offset, Sum uint64
	Basis       client.Basis

	// The level 3 release sets one of these for a page that it has taken over from level 2, and would merge with other clients' changes.
	Bytes  string
	IsZero bool
}

// Save adds a file's originals to a list. It returns nil for a file that is not mappable. No request may be answered while the state is in use.
func (s *Set) Save(f *File, all *[]OriginalState) *State {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles == 0 {
		return nil
	}
	state := &State{
		Handles: f.handles, Overwritten: f.overwritten, Due: f.due, Covered: f.covered,
		RecentlyRead: f.recentlyRead, IsMember: s.members[f] != nil, FirstOriginal: len(*all), Originals: len(f.originals),
	}
	for offset, o := range f.originals {
		*all = append(*all, OriginalState{Offset: offset, Sum: o.sum, Basis: o.basis})
	}
	return state
}

// Restore undoes Save, before the Set and the File are in use.
func (s *Set) Restore(f *File, state *State, all []OriginalState, inode Inode) {
	if state == nil {
		return
	}
	f.handles, f.recentlyRead = state.Handles, state.RecentlyRead
	f.overwritten, f.due, f.covered = state.Overwritten, state.Due, state.Covered
	f.originals = make(originals, state.Originals)
	for _, saved := range all[state.FirstOriginal:][:state.Originals] {
		f.originals[saved.Offset] = original{basis: saved.Basis, sum: saved.Sum}
	}
	if state.IsMember {
		s.Add(f, inode)
	}
}

// SavedPageBytes is the number of bytes that take as long to save as one original does.
const SavedPageBytes = 256

// SavedBytes returns about how much the originals of all files add to a state.
func (s *Set) SavedBytes() (bytes int64) {
	for _, m := range s.all() {
		m.file.mu.Lock()
		bytes += SavedPageBytes * int64(len(m.file.originals))
		m.file.mu.Unlock()
	}
	return bytes
}
