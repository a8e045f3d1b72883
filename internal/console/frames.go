package console

import (
	"context"
	"errors"
	"io"
	"path"
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// maxSurveyed is as many names as a page can show.
const maxSurveyed = 200_000

func survey(ctx context.Context, s subject) (*frames.Report, error) {
	return frames.Survey(newSnapshotTree(ctx, s), frames.Options{GoOn: upTo(maxSurveyed, ctx.Err)})
}

// snapshotTree is a frames.Tree for the duration of one call.
type snapshotTree struct {
	ctx      context.Context
	snapshot subject
	// The directories and symbolic links that it has come across, by path. Concurrent reads add directories.
	dirs  *sync.Map
	links map[string]client.Node
}

func newSnapshotTree(ctx context.Context, s subject) snapshotTree {
	t := snapshotTree{ctx, s, &sync.Map{}, map[string]client.Node{}}
	t.dirs.Store(".", client.Node{Snapshot: s.Sequence, Ino: s.dir.Ino})
	return t
}

func (t snapshotTree) List(dir, after string) (frames.Page, error) {
	node, err := t.dir(dir)
	if err != nil {
		return frames.Page{}, err
	}
	listed, err := t.snapshot.List(t.ctx, node, after, 0, true)
	if err != nil {
		return frames.Page{}, err
	}
	for _, e := range listed.Entries {
		if e.Attr == nil { // The snapshot has been deleted.
			return frames.Page{}, syscall.ESTALE
		} else if e.Node.IsDir() {
			t.dirs.Store(path.Join(dir, e.Name), e.Node)
		} else if e.Type == syscall.S_IFLNK {
			t.links[path.Join(dir, e.Name)] = e.Node
		}
	}
	return frames.PageOf(listed), nil
}

// dir looks up a directory, unless List has come across it.
func (t snapshotTree) dir(p string) (client.Node, error) {
	if node, ok := t.dirs.Load(p); ok {
		return node.(client.Node), nil
	}
	parent, err := t.dir(path.Dir(p))
	if err != nil {
		return parent, err
	}
	attr, err := t.snapshot.Lookup(t.ctx, client.Place{Dir: parent, Name: path.Base(p)})
	if err == nil {
		t.dirs.Store(p, attr.Node)
	}
	return attr.Node, err
}

func (t snapshotTree) Earlier(dir string, ino, parent uint64) (earlier []frames.Snapshot, err error) {
	then := t.snapshot
	if dir != "." {
		then.dir = client.Node{Ino: ino}
	}
	for after, more := uint64(0), true; more; {
		var page []client.Snapshot
		if page, more, err = then.PastAfter(t.ctx, then.dir, t.snapshot.Sequence, parent, after, 0); dir != "." && (errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT)) {
			return nil, nil // It has been removed since, which a directory with snapshots cannot be.
		} else if err != nil {
			return nil, err
		}
		for _, s := range page {
			then := then
			if s.Forerunner != 0 {
				then.dir = client.Node{Ino: s.Forerunner}
			}
			if then.Snapshot, after = s, s.Sequence; s.Sequence < t.snapshot.Sequence {
				earlier = append(earlier, frames.Snapshot{Tree: newSnapshotTree(t.ctx, then), Snapshot: s})
			}
		}
	}
	return earlier, nil
}

func (t snapshotTree) KeptRange() (string, error) {
	value, err := t.snapshot.KeptXattr(t.ctx, t.snapshot.dir, t.snapshot.Snapshot, frames.RangeAttribute)
	return string(value), err
}

func (t snapshotTree) Attribute(dir, name string) (string, error) {
	if dir == "." {
		value, err := t.snapshot.InheritedXattr(t.ctx, t.snapshot.dir, t.snapshot.Snapshot, name)
		return string(value), err
	}
	node, err := t.dir(dir)
	if err != nil {
		return "", err
	}
	value, err := t.snapshot.GetXattr(t.ctx, node, name, client.Recent)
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

func (t snapshotTree) open(p string, options client.OpenOptions) (*client.File, error) {
	dir, err := t.dir(path.Dir(p))
	if err != nil {
		return nil, err
	}
	return t.snapshot.Open(t.ctx, client.Place{Dir: dir, Name: path.Base(p)}, options)
}

func (t snapshotTree) Read(p string, use func(frames.File) error) error {
	open := func(options client.OpenOptions) (*client.File, error) { return t.open(p, options) }
	return readFrame(t.ctx, open, func(file frames.File, _ client.Attr) error { return use(file) })
}

func (t snapshotTree) Probe(p string, offset uint64) error {
	file, err := t.open(p, client.OpenOptions{})
	if err != nil {
		return err
	}
	defer func() { _ = file.Close(t.ctx) }() // Nothing was written.
	return file.Probe(t.ctx, offset)
}

// readFrame has a file open for the duration of a call to use, unless a part of it has been given up for lost.
func readFrame(ctx context.Context, open func(client.OpenOptions) (*client.File, error), use func(frames.File, client.Attr) error) error {
	var attr client.Attr
	file, err := open(client.OpenOptions{Check: func(_ *client.File, opened client.Attr) error { attr = opened; return nil }})
	if err != nil {
		return err
	}
	defer func() { _ = file.Close(ctx) }() // Nothing was written.
	if givenUp, err := file.GivenUp(ctx); err != nil {
		return err
	} else if givenUp {
		return frames.ErrGivenUp
	}
	hole, err := file.Find(ctx, 0, true)
	if err != nil {
		return err
	}
	return use(frames.File{ReaderAt: fileReader{ctx, file}, Size: int64(attr.Size), FirstHole: int64(hole)}, attr)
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
