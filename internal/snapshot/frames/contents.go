package frames

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// readers is how many frames are read at once. Each read mostly waits for a store.
const readers = 32

// contents is what reading a file has shown.
type contents struct {
	wasRead   bool
	damaged   bool
	unwritten bool         // It has a hole, which a writer leaves that sets the size first and then dies.
	strange   bool         // It has the name of a format that can be checked, and is in none.
	firstHole uint64       // In a whole file only padding follows it.
	shape     images.Shape // It is zero unless the file is a whole picture.
}

// isCheckable reports whether a check can tell that the file is whole.
func (m *member) isCheckable() bool {
	return images.CanCheck(m.extension) || m.extension == "vdb" && !m.strange
}

// read fills in the contents of the files that have no other fault.
func (s *survey) read(files []*member) error {
	files = slices.DeleteFunc(slices.Clone(files), func(m *member) bool { return s.NamesOnly || m.wasRead || !m.seemsFinished() })
	return s.forEach(files, func(m *member) error {
		err := s.tree.Read(m.path, m.check)
		m.damaged, m.strange = errors.Is(err, images.ErrDamaged), errors.Is(err, images.ErrUnknownFormat)
		if m.wasRead = err == nil || m.damaged || m.strange; m.wasRead {
			return nil
		}
		return err
	})
}

// readThrough fails unless the stores have every byte of the files. The check of a format reads only
// their ends, and the cluster need not know yet that it has lost something in between.
func (s *survey) readThrough(files []*member) error {
	return s.forEach(files, func(m *member) error {
		for offset := uint64(0); offset < min(m.Size, m.firstHole); offset += client.ProbeBytes {
			if err := s.tree.Probe(m.path, offset); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *survey) forEach(files []*member, do func(*member) error) error {
	var reading errgroup.Group
	reading.SetLimit(readers)
	for _, m := range files {
		if err := s.GoOn(s.report.Names); err != nil {
			return cmp.Or(reading.Wait(), err)
		}
		reading.Go(func() error {
			if err := do(m); err != nil {
				return fmt.Errorf("%q: %w", m.path, err)
			}
			return nil
		})
	}
	return reading.Wait()
}

func (m *member) check(file File) error {
	if m.firstHole = uint64(file.FirstHole); images.CanCheck(m.extension) {
		image, err := images.Check(file, file.Size)
		m.shape, m.unwritten = image.Shape, file.FirstHole < image.End
		return err
	}
	if m.unwritten = file.FirstHole < file.Size; m.isCheckable() {
		return images.CheckCache(file, file.Size)
	}
	return nil
}

// usualShape returns the shape that most of the frames have. Of equals it takes the one that gets there first.
func usualShape(frames []*member) (most images.Shape) {
	counts := map[images.Shape]int{}
	for _, m := range frames {
		if m.shape == (images.Shape{}) {
			continue
		}
		if counts[m.shape]++; counts[m.shape] > counts[most] {
			most = m.shape
		}
	}
	return most
}

func (c contents) differsFrom(shape images.Shape) bool {
	return c.shape != images.Shape{} && c.shape != shape
}
