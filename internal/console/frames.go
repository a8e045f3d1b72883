package console

import (
	"context"
	"errors"
	"io"
	"path"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// maxSurveyed is as many names as a page can show.
const maxSurveyed = 200_000

func survey(ctx context.Context, s subject) (any, error) {
	tree := snapshotTree{ctx, s, map[string]client.Node{".": {Snapshot: s.Sequence, Ino: s.Dir}}, map[string]client.Node{}}
	return frames.Survey(tree, frames.Options{GoOn: func(names uint64) error {
		if names > maxSurveyed {
			return frames.ErrEnough
		}
		return ctx.Err()
	}})
}

// snapshotTree is a frames.Tree for the duration of one call.
type snapshotTree struct {
	ctx      context.Context
	snapshot subject
	// The directories and symbolic links that List has come across, by path.
	dirs, links map[string]client.Node
}

func (t snapshotTree) List(dir, after string) (entries []frames.Entry, more bool, err error) {
	listed, err := t.snapshot.List(t.ctx, t.dirs[dir], after, 0, true)
	for _, e := range listed.Entries {
		isDir := e.Node.IsDir()
		if e.Attr == nil {
			return nil, false, syscall.ESTALE
		} else if isDir {
			t.dirs[path.Join(dir, e.Name)] = e.Node
		} else if e.Type == syscall.S_IFLNK {
			t.links[path.Join(dir, e.Name)] = e.Node
		}
		entries = append(entries, frames.Entry{
			Name: e.Name, Dir: isDir, Empty: e.Attr.Size == 0, Writing: e.Attr.Writing, Special: !isDir && e.Type != syscall.S_IFREG,
		})
	}
	return entries, listed.More, err
}

func (t snapshotTree) Declared(dir string) (string, error) {
	if dir == "." {
		value, err := t.snapshot.InheritedXattr(t.ctx, t.snapshot.dir, t.snapshot.Snapshot, frames.RangeAttribute)
		return string(value), err
	}
	value, err := t.snapshot.GetXattr(t.ctx, t.dirs[dir], frames.RangeAttribute, client.Recent)
	if errors.Is(err, syscall.ENODATA) {
		return "", nil
	}
	return string(value), err
}

func (t snapshotTree) Target(p string) (string, error) {
	link, ok := t.links[p]
	if !ok {
		return "", nil
	}
	return t.snapshot.Readlink(t.ctx, link)
}

func (t snapshotTree) Read(p string, use func(io.ReaderAt, int64) error) error {
	var size int64
	noteSize := func(_ *client.File, attr client.Attr) error { size = int64(attr.Size); return nil }
	file, err := t.snapshot.Open(t.ctx, client.Place{Dir: t.dirs[path.Dir(p)], Name: path.Base(p)}, client.OpenOptions{Check: noteSize})
	if err != nil {
		return err
	}
	defer func() { _ = file.Close(t.ctx) }() // Nothing was written.
	if givenUp, err := file.GivenUp(t.ctx); err != nil {
		return err
	} else if givenUp {
		return frames.ErrGivenUp
	}
	return use(fileReader{t.ctx, file}, size)
}

// fileReader makes a file an io.ReaderAt.
type fileReader struct {
	ctx  context.Context
	file *client.File
}

func (r fileReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(r.ctx, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
