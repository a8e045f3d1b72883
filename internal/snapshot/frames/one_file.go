package frames

import (
	"errors"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// Contents is what the check of one frame has shown.
type Contents struct {
	Cut     bool         // It is damaged, or a part of it was never written.
	Checked bool         // Its format would have shown that it is cut short.
	Shape   images.Shape // It is zero unless the file is a whole picture.
}

// CheckFile checks a frame as a survey would. Its name tells its format.
func CheckFile(name string, file File) (Contents, error) {
	m := &member{}
	m.fileType = typeOf(name)
	err := m.check(file)
	damaged := errors.Is(err, images.ErrDamaged)
	if m.strange = errors.Is(err, images.ErrUnknownFormat); err != nil && !damaged && !m.strange {
		return Contents{}, err
	}
	return Contents{Cut: damaged || m.unwritten, Checked: m.isCheckable(), Shape: m.shape}, nil
}

// Runs returns the set's frames.
func (s *Set) Runs() Ranges { return s.runs }
