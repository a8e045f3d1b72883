package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/tree"
)

// maxWalks bounds how often a call starts again.
const maxWalks = 32

// FS offers a client's files by path, much as package os does. Paths start at the
// root, with or without a slash, and are cleaned lexically. Symbolic links are not
// followed. Every call sees the latest state, and .snap works as in a mount. New
// files belong to root. Errors are of type *fs.PathError.
type FS struct {
	client *Client
	root   Node
}

// FS returns the client's files by path.
func (c *Client) FS() *FS { return c.FSAt(Root) }

// FSAt returns the files below a directory, such as one that Pin has returned. Their paths start there.
func (c *Client) FSAt(root Node) *FS { return &FS{c, root} }

// walk looks up all but the last name of a path. The root has no name.
func (f *FS) walk(ctx context.Context, p string) (Place, error) {
	names := strings.Split(path.Clean("/" + p)[1:], "/")
	if walk := tree.WalkIn(ctx); walk != nil {
		f.client.expectWay(walk, f.root, names[:len(names)-1])
		defer func(skips bool) { walk.SkipsTimes = skips }(walk.SkipsTimes)
		walk.SkipsTimes = true
	}
	at := Place{Dir: f.root, Name: names[0]}
	for _, next := range names[1:] {
		attr, err := f.client.Lookup(ctx, at)
		if err != nil {
			return Place{}, err
		}
		if !attr.IsDir() {
			return Place{}, syscall.ENOTDIR
		}
		at = Place{Dir: attr.Node, Name: next}
	}
	return at, nil
}

// forChange returns the context in which to find what is to be changed. That goes by no
// read lease's term, so a client whose clocks have stopped changes nothing through an old name.
func (f *FS) forChange(ctx context.Context) context.Context {
	if !f.client.TrustsClocks() {
		return ctx
	}
	return new(f.client.BeginWalk(f.root)).Context(ctx)
}

// forPath returns the context of one try at a path. Without it, a client that relies on no clock would take a round trip for each step.
func (f *FS) forPath(ctx context.Context) context.Context {
	if f.client.TrustsClocks() || tree.WalkIn(ctx) != nil {
		return ctx
	}
	return new(f.client.BeginWalk(f.root)).Context(ctx)
}

// retry walks a path again if what it led to was removed before the operation ran.
func retry(op, p string, try func() error) error {
	err := try()
	for walks := 1; errors.Is(err, syscall.ESTALE) && walks < maxWalks; walks++ {
		err = try()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: p, Err: err}
	}
	return nil
}

// at runs an operation on the place of a path, and gives it the context for any further steps. For the root it gives an errno.
func (f *FS) at(ctx context.Context, op, p string, root syscall.Errno, do func(context.Context, Place) error) error {
	return retry(op, p, func() error {
		steps := f.forPath(ctx)
		at, err := f.place(steps, p, root)
		if err != nil {
			return err
		}
		return do(steps, at)
	})
}

func (f *FS) place(ctx context.Context, p string, root syscall.Errno) (Place, error) {
	at, err := f.walk(ctx, p)
	if err == nil && at.Name == "" {
		err = root
	}
	return at, err
}

// on runs an operation on what a path leads to.
func (f *FS) on(ctx context.Context, op, p string, do func(Attr) error) error {
	return retry(op, p, func() error {
		attr, err := f.resolve(ctx, p)
		if err != nil {
			return err
		}
		return do(attr)
	})
}

func (f *FS) resolve(ctx context.Context, p string) (Attr, error) {
	ctx = f.forPath(ctx)
	at, err := f.walk(ctx, p)
	if err != nil {
		return Attr{}, err
	}
	if at.Name == "" {
		return f.client.Stat(ctx, f.root, Latest)
	}
	return f.client.Lookup(ctx, at)
}

// Resolve returns what a path leads to, for the calls of Client. Unlike Stat it relies on no clock, since a change may follow.
func (f *FS) Resolve(ctx context.Context, p string) (Node, error) {
	attr, err := f.Stat(f.forChange(ctx), p)
	return attr.Node, err
}

// Stat returns the attributes of what a path leads to.
func (f *FS) Stat(ctx context.Context, p string) (attr Attr, err error) {
	err = f.on(ctx, "stat", p, func(found Attr) error { attr = found; return nil })
	return attr, err
}

// Open opens a regular file, with the flags of OpenOptions.
func (f *FS) Open(ctx context.Context, p string, flags int, perm uint32) (file *File, err error) {
	ctx = f.forChange(ctx) // Even a reader can take a lock, or change the file's node.
	err = f.at(ctx, "open", p, syscall.EISDIR, func(steps context.Context, at Place) (err error) {
		file, err = f.client.Open(steps, at, OpenOptions{Flags: flags, Mode: perm})
		return err
	})
	return file, err
}

// ReadFile returns the contents of a file as they were at one moment.
func (f *FS) ReadFile(ctx context.Context, p string) (data []byte, err error) {
	err = f.at(ctx, "read", p, syscall.EISDIR, func(steps context.Context, at Place) error {
		var size uint64
		file, err := f.client.Open(steps, at, OpenOptions{Check: func(_ *File, attr Attr) error { size = attr.Size; return nil }})
		if err != nil {
			return err
		}
		data, err = file.readAll(ctx, size)
		return file.closeAfter(ctx, err)
	})
	return data, err
}

func (f *File) readAll(ctx context.Context, size uint64) ([]byte, error) {
	if size == 0 {
		return []byte{}, nil
	}
	// One byte more shows whether the file has grown since it was opened.
	for size++; size <= maxRead; size *= 2 {
		data := make([]byte, size)
		if n, err := f.ReadAt(ctx, data, 0); n < len(data) {
			return data[:n], err
		}
	}
	return nil, syscall.EFBIG
}

// WriteFile creates or truncates a file, writes it and closes it.
func (f *FS) WriteFile(ctx context.Context, p string, data []byte) error {
	ctx = f.forChange(ctx)
	return f.at(ctx, "write", p, syscall.EISDIR, func(steps context.Context, at Place) error {
		file, err := f.client.Open(steps, at, OpenOptions{Flags: os.O_WRONLY | os.O_CREATE | os.O_TRUNC, Mode: 0o644})
		if err != nil {
			return err
		}
		_, err = file.WriteAt(ctx, data, 0)
		return file.closeAfter(ctx, err)
	})
}

// ReadDir returns all of a directory's entries, in byte order, without attributes.
func (f *FS) ReadDir(ctx context.Context, p string) (entries []Entry, err error) {
	err = f.on(ctx, "readdir", p, func(dir Attr) error {
		entries = nil
		var rolledBack uint64
		for after := ""; ; after = entries[len(entries)-1].Name {
			page, err := f.client.ListNames(ctx, dir.Node, after, 0, false)
			if err == nil && after != "" && page.RolledBack != rolledBack {
				return syscall.ESTALE // Start again.
			}
			rolledBack = page.RolledBack
			if entries = append(entries, page.Entries...); err != nil || !page.More || len(page.Entries) == 0 {
				return err
			}
		}
	})
	return entries, err
}

func (f *FS) make(ctx context.Context, op, p string, spec Spec) error {
	ctx = f.forChange(ctx)
	return f.at(ctx, op, p, syscall.EEXIST, func(_ context.Context, at Place) error {
		_, err := f.client.Make(ctx, at, spec)
		return err
	})
}

// Mkdir makes a directory or, in a .snap, a snapshot.
func (f *FS) Mkdir(ctx context.Context, p string, perm uint32) error {
	return f.make(ctx, "mkdir", p, Spec{Mode: syscall.S_IFDIR | perm&^syscall.S_IFMT})
}

// MkdirAll makes a directory and its ancestors, unless they exist.
func (f *FS) MkdirAll(ctx context.Context, p string, perm uint32) error {
	p = path.Clean("/" + p)
	err := f.Mkdir(ctx, p, perm)
	if errors.Is(err, syscall.ENOENT) {
		if err = f.MkdirAll(ctx, path.Dir(p), perm); err == nil {
			err = f.Mkdir(ctx, p, perm)
		}
	}
	if exists := errors.Is(err, syscall.EEXIST); exists || isForbidden(err) {
		if attr, failure := f.Stat(ctx, p); failure == nil && attr.IsDir() || failure != nil && exists {
			return failure
		}
	}
	return err
}

// Symlink makes a symbolic link.
func (f *FS) Symlink(ctx context.Context, target, p string) error {
	return f.make(ctx, "symlink", p, Spec{Mode: syscall.S_IFLNK | 0o777, Target: target})
}

// Readlink returns the target of a symbolic link.
func (f *FS) Readlink(ctx context.Context, p string) (target string, err error) {
	err = f.on(ctx, "readlink", p, func(found Attr) (err error) {
		target, err = f.client.Readlink(ctx, found.Node)
		return err
	})
	return target, err
}

// Unlink removes a name that is no directory.
func (f *FS) Unlink(ctx context.Context, p string) error {
	ctx = f.forChange(ctx)
	return f.at(ctx, "unlink", p, syscall.EISDIR, func(_ context.Context, at Place) error { return f.client.Remove(ctx, at, false) })
}

// Rmdir removes an empty directory or, in a .snap, a snapshot.
func (f *FS) Rmdir(ctx context.Context, p string) error {
	ctx = f.forChange(ctx)
	return f.at(ctx, "rmdir", p, syscall.EBUSY, func(_ context.Context, at Place) error { return f.client.Remove(ctx, at, true) })
}

// RemoveAll removes a tree, if there is one. It deletes no snapshots, and refuses the root, which an empty path also means.
func (f *FS) RemoveAll(ctx context.Context, p string) error {
	if path.Clean("/"+p) == "/" {
		return &fs.PathError{Op: "remove", Path: p, Err: syscall.EBUSY}
	}
	attr, err := f.Stat(f.forChange(ctx), p)
	if err == nil && attr.Node.ReadOnly() {
		return &fs.PathError{Op: "remove", Path: p, Err: syscall.EROFS}
	}
	if err == nil {
		err = f.removeTree(ctx, p, attr.IsDir())
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return err
}

func (f *FS) removeTree(ctx context.Context, p string, isDir bool) error {
	if !isDir {
		return f.Unlink(ctx, p)
	}
	entries, err := f.ReadDir(f.forChange(ctx), p)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := f.removeTree(ctx, path.Join(p, entry.Name), entry.Node.IsDir()); err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	return f.Rmdir(ctx, p)
}

// Rename moves a name.
func (f *FS) Rename(ctx context.Context, from, to string, flags RenameFlags) error {
	ctx = f.forChange(ctx)
	return f.at(ctx, "rename", from, syscall.EBUSY, func(steps context.Context, source Place) error {
		target, err := f.place(steps, to, syscall.EBUSY)
		if err != nil {
			return err
		}
		return f.client.Rename(ctx, source, target, flags)
	})
}

// Link gives a file another name.
func (f *FS) Link(ctx context.Context, existing, p string) error {
	ctx = f.forChange(ctx)
	return f.on(ctx, "link", existing, func(source Attr) error {
		at, err := f.place(f.forPath(ctx), p, syscall.EEXIST)
		if err == nil {
			_, err = f.client.Link(ctx, source.Node, at)
		}
		if errors.Is(err, syscall.ENOENT) {
			if now, failure := f.resolve(ctx, existing); failure == nil && now.Node != source.Node {
				return syscall.ESTALE // It was replaced meanwhile.
			}
		}
		return err
	})
}

// Truncate sets the size of a file.
func (f *FS) Truncate(ctx context.Context, p string, size uint64) error {
	return f.SetAttr(ctx, p, AttrChange{Size: &size})
}

// SetAttr changes attributes.
func (f *FS) SetAttr(ctx context.Context, p string, change AttrChange) error {
	ctx = f.forChange(ctx)
	return f.on(ctx, "setattr", p, func(found Attr) error {
		_, err := f.client.SetAttr(ctx, found.Node, change)
		return err
	})
}
