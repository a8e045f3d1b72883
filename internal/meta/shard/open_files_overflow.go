package shard

import (
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
)

// A pin can be neither refused nor dropped: a report names files that are open already. But
// all that a pin does is to keep an orphan, so it is safe to keep too many for a while.
// Pins beyond a credential's share therefore spill into a table of bits, whose size is fixed.
//
// A bit does not say whose pin it is, so it is never cleared. Instead every report spills the
// session's open files again, into the newer of two tables. The older one goes once all the
// pins in it have ended, which takes an attending session one or two polls.

const (
	// ownPins and commonPins are a credential's share (see package share). A pin takes 40 to 80 bytes.
	ownPins    = 64
	commonPins = 1 << 20
	// spillBits takes 4 MiB. It is prime, so files share a bit only if they were made that many files apart.
	spillBits = 33554393
)

// spill has the pins of one credential that are beyond its share. Nil has none.
type spill struct {
	subtrees     []realm.Ino // The credential's.
	newer, older *spillTable
}

type spillTable struct {
	bits    []uint64
	highest map[realm.Session]uint64 // Of each session's pins here, until that has ended.
}

func bitOf(ino realm.Ino) (word int, mask uint64) {
	bit := uint64(ino) % spillBits
	return int(bit / 64), 1 << (bit % 64)
}

func (s *spill) tables() (tables []*spillTable) {
	if s != nil && s.newer != nil {
		tables = append(tables, s.newer)
	}
	if s != nil && s.older != nil {
		tables = append(tables, s.older)
	}
	return tables
}

func (s *spill) add(id realm.Session, ino realm.Ino, pin uint64) {
	if s.newer == nil {
		s.newer = &spillTable{bits: make([]uint64, spillBits/64+1), highest: map[realm.Session]uint64{}}
	}
	word, mask := bitOf(ino)
	s.newer.bits[word] |= mask
	s.newer.highest[id] = max(s.newer.highest[id], pin)
}

// mayHave is never false for an inode that is pinned here.
func (s *spill) mayHave(ino realm.Ino) bool {
	word, mask := bitOf(ino)
	for _, table := range s.tables() {
		if table.bits[word]&mask != 0 {
			return true
		}
	}
	return false
}

// keeps reports whether an orphan must stay. One that the credential could not name in a report
// (see allowPins) need not, or a client could keep others' removed files by those that share their bits.
func (s *spill) keeps(r records.Reader, ino realm.Ino) bool {
	if !s.mayHave(ino) {
		return false
	}
	orphan := r.Inode(ino, realm.Live)
	return orphan.GetWriter() != 0 || scope{r, credential.Holder{Subtrees: s.subtrees}}.has(orphan, realm.Live)
}

func (s *spill) hasPinsOf(id realm.Session) bool {
	for _, table := range s.tables() {
		if _, has := table.highest[id]; has {
			return true
		}
	}
	return false
}

// unpinBelow ends a session's pins in each table that has no later one.
func (s *spill) unpinBelow(id realm.Session, floor uint64) {
	for _, table := range s.tables() {
		if table.highest[id] < floor {
			delete(table.highest, id)
		}
	}
}

func (s *spill) unpinAll(id realm.Session) {
	for _, table := range s.tables() {
		delete(table.highest, id)
	}
}

// age drops the older table if its pins have ended, and reports whether nothing is left.
func (s *spill) age() (empty bool) {
	if s.older == nil || len(s.older.highest) == 0 {
		s.older, s.newer = s.newer, nil
	}
	return s.older == nil
}
