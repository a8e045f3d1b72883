package mount

import (
	"bufio"
	"encoding/gob"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Open listings can have any number of names, too many to hand over while calls wait. So a remount first puts them on a
// shelf, while the mount still serves. Only its descriptor is handed over, and a listing comes back when it is next read.

// maxHeldNames is how many may be handed over with the rest of the state, which takes about a tenth of a second.
const maxHeldNames = 100_000

// shelf is a file in memory: | gob of a listingState | gob of a listingState | ... The collector closes it after its last listing.
type shelf struct {
	fd   int
	file *os.File // Nil until a program that takes over owns the descriptor.
}

// heldNames leaves out the listings that are being read.
func (f *fileSystem) heldNames() (count int) {
	for _, l := range f.dirs.all() {
		if l.mu.TryLock() {
			count += len(l.entries)
			l.mu.Unlock()
		}
	}
	return count
}

func (f *fileSystem) shelveListings() error {
	if f.heldNames() <= maxHeldNames {
		return nil
	}
	fd, err := unix.MemfdCreate("realmfs-listings", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	s := &shelf{fd: fd}
	s.own()
	for _, l := range f.dirs.all() {
		if err := l.shelve(s); err != nil {
			return err
		}
	}
	return nil
}

// own may be called on nil.
func (s *shelf) own() {
	if s != nil && s.file == nil {
		s.file = os.NewFile(uintptr(s.fd), "listings")
	}
}

func (l *listing) shelve(s *shelf) error {
	if !l.mu.TryLock() { // Its reader may be waiting for a server.
		return nil
	}
	defer l.mu.Unlock()
	at, err := s.file.Seek(0, io.SeekEnd)
	if err != nil || len(l.entries) == 0 {
		return err
	}
	if err := gob.NewEncoder(s.file).Encode(l.saveLocked()); err != nil {
		return err
	}
	l.names, l.entries, l.page, l.shelf, l.shelvedAt = nil, nil, nil, s, at
	return nil
}

// unshelve needs the listing's lock.
func (l *listing) unshelve() error {
	var saved listingState
	if err := gob.NewDecoder(bufio.NewReader(io.NewSectionReader(l.shelf.file, l.shelvedAt, math.MaxInt64))).Decode(&saved); err != nil {
		return err
	}
	back := saved.restore()
	l.names, l.entries, l.shelf = back.names, back.entries, nil
	return nil
}

func (s saver) saveListings() (err error) {
	if s.heldNames() > maxHeldNames {
		return errCallsUnderWay
	}
	kept := map[*shelf]int{}
	for handle, l := range s.dirs.all() {
		l.mu.Lock()
		saved, on := l.saveLocked(), l.shelf
		l.mu.Unlock()
		if on != nil && kept[on] == 0 {
			if kept[on], err = s.state.Descriptors.Keep(on.fd); err != nil {
				return err
			}
		}
		saved.Shelf = kept[on]
		s.state.Dirs[handle] = saved
	}
	return nil
}

func (r restorer) restoreListings() {
	shelves := map[int]*shelf{}
	for handle, saved := range r.state.Dirs {
		if saved.Shelf != 0 && shelves[saved.Shelf] == nil {
			shelves[saved.Shelf] = &shelf{fd: saved.Shelf}
		}
		l := saved.restore()
		l.shelf, l.shelvedAt = shelves[saved.Shelf], saved.ShelvedAt
		r.dirs.restore(handle, l)
	}
}
