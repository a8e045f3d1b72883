package take

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// atOnce is how many files or listings are worked on at a time. Each mostly waits for a server.
const atOnce = 16

// file is a declared one, as a listing has shown it. Its Ino is 0 if it is missing.
type file struct {
	control.File
	*part
	frame   int64
	path    string
	isTwice bool // It is a negative frame, and exists under both its names.
}

// look returns the files of a part, in no order.
func (s Reader) look(p *part) ([]file, error) {
	files := make([]file, len(p.frames))
	for i, frame := range p.frames {
		files[i] = file{part: p, frame: frame, path: p.path(frame)}
	}
	if err := s.fill(files); err != nil || len(files) == 0 || p.frames[0] >= 0 {
		return files, err
	}
	return files, s.lookAtOtherNames(p, files)
}

// lookAtOtherNames gives each negative frame the one of its two names that exists.
func (s Reader) lookAtOtherNames(p *part, files []file) error {
	var others []file
	byFrame := map[int64]*file{}
	for i, f := range files {
		if other := p.take.home + frames.Output(p.Pattern).OtherPath(f.frame); other != f.path {
			others, byFrame[f.frame] = append(others, file{part: p, frame: f.frame, path: other}), &files[i]
		}
	}
	err := s.fill(others)
	for _, other := range others {
		if f := byFrame[other.frame]; f.Ino != 0 {
			f.isTwice = other.Ino != 0
		} else if other.Ino != 0 {
			*f = other
		}
	}
	return err
}

// fill sorts some files by their paths, which must differ, and lists them.
func (s Reader) fill(files []file) error {
	slices.SortFunc(files, func(a, b file) int { return strings.Compare(a.path, b.path) })
	for rest := files; len(rest) > 0; {
		dir, _ := path.Split(rest[0].path)
		var names []string
		for _, f := range rest {
			in, name := path.Split(f.path)
			if in != dir {
				break
			}
			names = append(names, name)
		}
		found, err := s.source.Files(dir, names)
		if err != nil && !isAbsent(err) {
			return err
		}
		for i := range found {
			rest[i].File = found[i]
		}
		rest = rest[len(names):]
	}
	return nil
}

func (s *Shot) inDir(way string, use func(*os.File) error) error {
	dir, err := s.open(path.Clean(way), unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(dir)
}

// lookAtAll returns the files of some parts.
func (s Reader) lookAtAll(ctx context.Context, parts []part) ([]file, error) {
	found := make([][]file, len(parts))
	err := each(ctx, len(parts), func(i int) (err error) {
		found[i], err = s.look(&parts[i])
		return err
	})
	return slices.Concat(found...), err
}

// each runs some jobs side by side, and starts none after an error.
func each(ctx context.Context, count int, do func(i int) error) error {
	jobs, running := errgroup.WithContext(ctx)
	jobs.SetLimit(atOnce)
	for i := 0; i < count && running.Err() == nil; i++ {
		jobs.Go(func() error { return do(i) })
	}
	return errors.Join(jobs.Wait(), ctx.Err())
}

// Fault is why a file does not count for its take.
type Fault string

// These follow from a file's record.
const (
	Missing     Fault = "missing"
	NotAFile    Fault = "not a regular file"
	Twice       Fault = "there twice, with the minus counted as a digit and without"
	Empty       Fault = "empty"
	Unfinished  Fault = "being written, and not accepted"
	Outside     Fault = "written outside any take"
	OtherTake   Fault = "written by another take"
	Spoilt      Fault = "written by a task that had missed an input, or after its end"
	Mixed       Fault = "partly written by somebody else"
	Moved       Fault = "accepted under another name, or for another take"
	OtherStep   Fault = "last written by another step"
	NotAccepted Fault = "not accepted"
	OtherShape  Fault = "of another size or with other channels than the rest"
	UsualShape  Fault = "of the commonest size and channels, which may be the wrong ones"
)

// These take a look at its contents, or at what a task has done.
const (
	Cut       Fault = "cut short or damaged"
	Lost      Fault = "given up for lost"
	Unchecked Fault = "left by a task or a process that did not succeed, in a format that cannot be checked"
	Rival     Fault = "written by another task meanwhile"
	Linked    Fault = "a hard link to another frame"
	Outdated  Fault = "outdated"
)

func (f file) isAccepted() bool {
	return f.IsRegular && !f.Dirty && !f.isTwice && f.Acceptance.Receipt == f.receipt()
}

// written returns its mtime, from before any touch.
func (f file) written() int64 { return cmp.Or(f.Written, f.Mtime) }

// receipt returns the one that it has once its take has accepted it.
func (f file) receipt() uint64 { return f.take.receipt(f.path[len(f.take.home):]) }

// faultOfKind returns why nobody could accept the file, or "".
func (f file) faultOfKind() Fault {
	switch {
	case f.Ino == 0:
		return Missing
	case f.isTwice:
		return Twice
	case !f.IsRegular:
		return NotAFile
	case f.Dirty || f.Unfinished && !f.Abandoned:
		return Unfinished
	case f.Size == 0:
		return Empty
	}
	return ""
}

// faultOfOrigin returns why the file can be accepted only by hand, or "".
func (f file) faultOfOrigin() Fault {
	switch stamp := f.Stamp; {
	case stamp.Take == 0:
		return Outside
	case stamp.Take != f.take.ID:
		return OtherTake
	case stamp.Spoilt:
		return Spoilt
	case stamp.Mixed:
		return Mixed
	case f.Acceptance.Receipt != 0:
		return Moved
	case stamp.Step != stepID(f.Step):
		return OtherStep
	}
	return ""
}

func (f file) failure(err error) error { return fmt.Errorf("%q: %w", f.path, err) }
