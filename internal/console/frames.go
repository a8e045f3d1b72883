package console

import (
	"context"
	"errors"
	"io"
	"path"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/frames"
)

// maxSurveyed is as many names as a page can show.
const maxSurveyed = 200_000

// frameRef is what the page needs to ask for a frame's picture, and to tell whether two snapshots share the frame.
type frameRef struct {
	Number     uint64 `json:"number"`
	Ino        uint64 `json:"ino,string"`
	Generation uint64 `json:"generation,string"`
}

type surveyed struct {
	*frames.Report
	Files    [][]frameRef `json:"files"` // For each of the report's sequences.
	Range    string       `json:"range"` // As declared for the top directory.
	Pictures bool         `json:"pictures"`
}

func (c *console) survey(ctx context.Context, s subject) (any, error) {
	tree := newSnapshotTree(ctx, s)
	report, err := frames.Survey(tree, frames.Options{ListFiles: true, GoOn: stopAfter(ctx, maxSurveyed)})
	if err != nil {
		return nil, err
	}
	files := make([][]frameRef, len(report.Sequences))
	for i, sequence := range report.Sequences {
		files[i] = []frameRef{}
		for _, file := range sequence.Files {
			id := tree.files[file.Path]
			files[i] = append(files[i], frameRef{file.Number, id.ino, id.generation})
		}
	}
	return surveyed{report, files, tree.topRange, c.Tool != nil}, nil
}

func stopAfter(ctx context.Context, most uint64) func(uint64) error {
	return func(names uint64) error {
		if names > most {
			return frames.ErrEnough
		}
		return ctx.Err()
	}
}

// declaredRange is the one part of a snapshot's verdict that can change, since the range may come from above it.
func declaredRange(ctx context.Context, s subject) (any, error) {
	return newSnapshotTree(ctx, s).Declared(".")
}

// snapshotTree is a frames.Tree for the duration of one survey.
type snapshotTree struct {
	ctx      context.Context
	snapshot subject
	// These have what List has come across, by path.
	dirs     map[string]client.Node
	files    map[string]contents
	topRange string
}

func newSnapshotTree(ctx context.Context, s subject) *snapshotTree {
	top := client.Node{Snapshot: s.Sequence, Ino: s.dir.Ino}
	return &snapshotTree{ctx: ctx, snapshot: s, dirs: map[string]client.Node{".": top}, files: map[string]contents{}}
}

func (t *snapshotTree) List(dir, after string) (entries []frames.Entry, more bool, err error) {
	listed, err := t.snapshot.List(t.ctx, t.dirs[dir], after, 0, true)
	for _, e := range listed.Entries {
		isDir := e.Node.IsDir()
		switch {
		case e.Attr == nil:
			return nil, false, syscall.ESTALE
		case isDir:
			t.dirs[path.Join(dir, e.Name)] = e.Node
		default:
			t.files[path.Join(dir, e.Name)] = contentsOf(*e.Attr)
		}
		entries = append(entries, frames.Entry{
			Name: e.Name, Dir: isDir, Empty: e.Attr.Size == 0, Writing: e.Attr.Writing, Special: !isDir && e.Type != syscall.S_IFREG,
		})
	}
	return entries, listed.More, err
}

func (t *snapshotTree) Declared(dir string) (string, error) {
	if dir == "." {
		value, err := t.snapshot.InheritedXattr(t.ctx, t.snapshot.dir, t.snapshot.Snapshot, frames.RangeAttribute)
		t.topRange = string(value)
		return t.topRange, err
	}
	return t.snapshot.ownRange(t.ctx, t.dirs[dir])
}

// ownRange returns what a directory itself declares, or "".
func (l *link) ownRange(ctx context.Context, dir client.Node) (string, error) {
	value, err := l.GetXattr(ctx, dir, frames.RangeAttribute, client.Recent)
	if errors.Is(err, syscall.ENODATA) {
		return "", nil
	}
	return string(value), err
}

func (t *snapshotTree) Read(p string, use func(io.ReaderAt, int64) error) error {
	frame, err := t.snapshot.openFrame(t.ctx, client.Node{Snapshot: t.snapshot.Sequence, Ino: t.files[p].ino})
	if err != nil {
		return err
	}
	defer frame.close()
	return use(frame, int64(frame.attr.Size))
}

// frameFile is a file that is open for reading, as an io.ReaderAt.
type frameFile struct {
	ctx  context.Context
	file *client.File
	attr client.Attr
}

func (l *link) openFrame(ctx context.Context, node client.Node) (_ *frameFile, err error) {
	f := &frameFile{ctx: ctx}
	f.file, err = l.OpenNode(ctx, node, client.OpenOptions{Check: func(_ *client.File, attr client.Attr) error { f.attr = attr; return nil }})
	return f, err
}

func (f *frameFile) close() { _ = f.file.Close(f.ctx) } // Nothing was written.

func (f *frameFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(f.ctx, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
