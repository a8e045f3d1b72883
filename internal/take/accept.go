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
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
	"github.com/realmfs/realmfs/internal/wire"
)

// A file that has just been closed is listed as open for a moment, so such files are looked at again for a while.
const (
	closePatience = 3 * time.Second
	closePoll     = 10 * time.Millisecond
)

// Undelivered says which files could not be accepted. None of the others was.
type Undelivered struct{ Problems []Problem }

func (u *Undelivered) Error() string {
	const shown = 8
	lines := []string{"nothing was accepted, since not every file was delivered:"}
	for _, p := range u.Problems[:min(len(u.Problems), shown)] {
		lines = append(lines, fmt.Sprintf("  %s %s: %s", p.Output, p.Frames, p.Fault))
	}
	if len(u.Problems) > shown {
		lines = append(lines, "  and more")
	}
	if slices.ContainsFunc(u.Problems, func(p Problem) bool { return p.Fault != Missing }) {
		lines = append(lines, "If the renderer skips the files that exist, remove these before it runs again.")
	}
	return strings.Join(lines, "\n")
}

// acceptor accepts some files, on the word of a task that has succeeded or of a person.
type acceptor struct {
	shot   *Shot
	parts  []part
	byHand bool
	// These are set for a task: its id, and its files as they were when it began.
	task         uint64
	before       map[string]control.File
	hasLeftovers bool // Some of its processes still run.
}

// candidate is a file that is not accepted yet.
type candidate struct {
	file
	fault Fault
	shape uint32
}

// check returns the files that are not accepted yet, if all of them can be.
func (a *acceptor) check(ctx context.Context) ([]candidate, error) {
	files, err := a.awaitCloses(ctx)
	if err != nil {
		return nil, err
	}
	var candidates []candidate
	names := map[uint64]int{}
	for _, f := range files {
		if names[f.Ino]++; !f.isAccepted() {
			candidates = append(candidates, candidate{file: f})
		}
	}
	err = a.inBatches(ctx, candidates, func(dir *os.File, batch []candidate) error {
		for i := range batch {
			c := &batch[i]
			if c.fault = a.faultOfRecord(c.file); c.fault == "" && names[c.Ino] > 1 { // An inode has room for one name's acceptance.
				c.fault = Linked
			}
			if err := cmp.Or(a.mayAccept(dir, c), a.read(dir, c)); err != nil {
				return c.failure(err)
			}
		}
		return nil
	})
	var found problems
	for _, c := range candidates {
		found.add(c.file, c.fault)
	}
	if list := found.list(); err == nil && len(list) > 0 {
		return nil, &Undelivered{list}
	}
	return candidates, err
}

func (a *acceptor) awaitCloses(ctx context.Context) ([]file, error) {
	isOpen := func(f file) bool { return f.faultOfKind() == Unfinished && !f.isAccepted() }
	for deadline, pause := time.Now().Add(closePatience), closePoll; ; pause *= 2 {
		isLast := time.Now().After(deadline)
		files, err := a.shot.lookAtAll(ctx, a.parts)
		for i, f := range files {
			// A duplicate may hang with the file open. If that ever writes again, it clears the acceptance.
			files[i].Unfinished = f.Unfinished && (a.task == 0 || a.isOthers(f) || a.hasLeftovers)
		}
		if err != nil || isLast || !slices.ContainsFunc(files, isOpen) {
			return files, err
		}
		_ = wire.Sleep(ctx, min(pause, time.Until(deadline))) // The next look notices that ctx has ended.
	}
}

func (a *acceptor) faultOfRecord(f file) Fault {
	if a.byHand {
		return f.faultOfKind()
	}
	fault, was := cmp.Or(f.faultOfKind(), f.faultOfOrigin()), a.before[f.path]
	// A task vouches for what it has written, and for what it has found and kept. It cannot for a duplicate's checkpoint.
	if fault == "" && a.isOthers(f) && (was.Ino != f.Ino || was.Generation != f.Generation) {
		return Rival
	}
	return fault
}

func (a *acceptor) isOthers(f file) bool { return a.task != 0 && f.Stamp.Task != a.task }

// inBatches visits runs of files that are in one directory, side by side. That is nil if it is missing.
func (a *acceptor) inBatches(ctx context.Context, candidates []candidate, visit func(dir *os.File, batch []candidate) error) error {
	var batches [][]candidate
	for len(candidates) > 0 {
		n := 1
		for n < min(len(candidates), control.MaxSeen) && path.Dir(candidates[n].path) == path.Dir(candidates[0].path) {
			n++
		}
		batches, candidates = append(batches, candidates[:n]), candidates[n:]
	}
	return each(ctx, len(batches), func(i int) error {
		if !slices.ContainsFunc(batches[i], func(c candidate) bool { return c.Ino != 0 }) {
			return visit(nil, batches[i])
		}
		return a.shot.inDir(path.Dir(batches[i][0].path), func(dir *os.File) error { return visit(dir, batches[i]) })
	})
}

// mayAccept finds out before the audit records an acceptance by hand that the mount would refuse it.
func (a *acceptor) mayAccept(dir *os.File, c *candidate) error {
	if !a.byHand || c.fault != "" {
		return nil
	}
	var stat unix.Stat_t
	if err := unix.Fstatat(int(dir.Fd()), c.Name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil || int(stat.Uid) == os.Geteuid() {
		return err
	}
	return unix.Faccessat(int(dir.Fd()), c.Name, unix.W_OK, unix.AT_EACCESS)
}

// read checks the contents of a file that has no fault so far. If they have changed since the look, accepting it will fail.
func (a *acceptor) read(dir *os.File, c *candidate) error {
	if c.fault != "" {
		return nil
	}
	contents, err := checkContents(dir, c.File)
	switch {
	case err != nil:
		return err
	case contents.Cut:
		c.fault = Cut
	case !contents.Checked && !a.byHand && (c.Abandoned || a.isOthers(c.file)):
		c.fault = Unchecked
	case contents.Shape != images.Shape{}:
		c.shape = uint32(digest(fmt.Sprint(contents.Shape.Width, "x", contents.Shape.Height, " ", contents.Shape.Channels)))
	}
	return nil
}

func checkContents(dir *os.File, f control.File) (frames.Contents, error) {
	opened, err := openBelow(dir, f.Name, unix.O_NONBLOCK)
	if err != nil {
		return frames.Contents{}, err
	}
	defer opened.Close()
	// Reading ahead would fetch pixels. The advice only saves time, so its failure does not matter.
	_ = unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_RANDOM)
	hole, err := opened.Seek(0, unix.SEEK_HOLE)
	if err != nil && !errors.Is(err, syscall.ENXIO) { // That is the answer for a file that has just been emptied.
		return frames.Contents{}, err
	}
	return frames.CheckFile(f.Name, frames.File{ReaderAt: opened, Size: int64(f.Size), FirstHole: hole})
}

func (a *acceptor) accept(ctx context.Context, candidates []candidate) error {
	return a.inBatches(ctx, candidates, func(dir *os.File, batch []candidate) error {
		var files []control.Seen
		for _, c := range batch {
			acceptance := client.Acceptance{Receipt: c.receipt(), ByHand: a.byHand, Shape: c.shape}
			files = append(files, c.With(client.Provenance{Acceptance: acceptance}))
		}
		err := control.Accept(dir, files)
		if errors.Is(err, syscall.EAGAIN) {
			err = errors.New("a file was changed while it was being checked")
		}
		if err != nil {
			return fmt.Errorf("cannot accept the files from %q on: %w", batch[0].path, explain(err))
		}
		return nil
	})
}

// Selection is some files of a take.
type Selection struct {
	Take, Frames string
	Step         *string // Nil for all the outputs.
}

// choose returns the take as it is now, and the selected files, unless it no longer answers for them.
func (s *Shot) choose(chosen Selection) (*Take, []part, error) {
	t, all, err := s.Find(chosen.Take)
	if err != nil {
		return nil, nil, err
	}
	wanted, err := ParseFrames(chosen.Frames)
	if err != nil {
		return nil, nil, err
	} else if _, beyond := split(wanted, t.frames); len(beyond) > 0 {
		return nil, nil, fmt.Errorf("take %q has the frames %s, and not %s", t.Name, t.Frames, formatFrames(beyond))
	}
	parts := t.partsOf(wanted, func(o Output) bool { return chosen.Step == nil || o.Step == *chosen.Step })
	if chosen.Step == nil || *chosen.Step == "" { // That step may also write the outputs of the later ones.
		return t, parts, all.checkCurrent(t.partsOf(wanted, anyOutput))
	} else if len(parts) == 0 {
		return nil, nil, fmt.Errorf("take %q has no output of a step %q", t.Name, *chosen.Step)
	}
	return t, parts, all.checkCurrent(parts)
}

// Accept is for a caller who knows that a task has succeeded, or else has looked at the files and accepts them by hand,
// whoever has written them. It returns how many were not accepted before.
func (s *Shot) Accept(ctx context.Context, chosen Selection, byHand bool) (*Take, int, error) {
	t, parts, err := s.choose(chosen)
	if err != nil {
		return nil, 0, err
	}
	a := &acceptor{shot: s, parts: parts, byHand: byHand}
	candidates, err := a.check(ctx)
	if err == nil && byHand && len(candidates) > 0 {
		err = explain(control.ChangeTake(s.dir, client.AcceptByHand, client.Take{ID: t.ID, Name: t.Name}))
	}
	if err != nil {
		return nil, 0, err
	}
	return t, len(candidates), a.accept(ctx, candidates)
}
