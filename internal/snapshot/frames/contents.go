package frames

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// readers is how many frames are read at once. Each read mostly waits for a store.
const readers = 32

// contents is what reading a file has shown.
type contents struct {
	damaged   bool
	unwritten bool         // It has a hole, which a writer leaves that sets the size first and then dies.
	shape     images.Shape // It is zero unless the file is a whole picture.
}

// read fills in the contents of the pictures and caches that have no other fault.
func (s *survey) read(tree Tree, files []*member) error {
	var reading errgroup.Group
	reading.SetLimit(readers)
	for _, m := range files {
		if s.NamesOnly || !m.seemsFinished() || m.kind != cache && !images.CanCheck(m.extension) {
			continue
		}
		if err := s.GoOn(s.report.Names); err != nil {
			return cmp.Or(reading.Wait(), err)
		}
		reading.Go(func() error {
			err := tree.Read(m.path, m.check)
			if m.damaged = errors.Is(err, images.ErrDamaged); err != nil && !m.damaged {
				return fmt.Errorf("%q: %w", m.path, err)
			}
			return nil
		})
	}
	return reading.Wait()
}

func (m *member) check(file File) error {
	if m.kind == cache {
		m.unwritten = file.FirstHole < file.Size
		return images.CheckCache(file, file.Size)
	}
	image, err := images.Check(file, file.Size)
	m.shape, m.unwritten = image.Shape, file.FirstHole < image.End
	return err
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
