package farm

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// files is one client, through the library or a mount.
type files interface {
	bench.Node
	// load returns what a name leads to, and its contents if it is a file.
	load(name string, isDir bool) (history.Entry, []byte, error)
	counters() (client.Counters, error)
}

type libraryFiles struct {
	bench.Node
	ctx    context.Context
	client *client.Client
}

func newLibraryFiles(ctx context.Context, c *client.Client) libraryFiles {
	return libraryFiles{bench.Library(ctx, c, 0o077), ctx, c}
}

func (l libraryFiles) counters() (client.Counters, error) { return l.client.Counters(), nil }

func (l libraryFiles) load(name string, isDir bool) (history.Entry, []byte, error) {
	if isDir {
		attr, err := l.client.FS().Stat(l.ctx, name)
		return history.Entry{Mode: attr.Mode}, nil, err
	}
	file, err := l.client.FS().Open(l.ctx, name, os.O_RDONLY, 0)
	if err != nil {
		return history.Entry{}, nil, err
	}
	attr, err := file.Stat(l.ctx, client.Recent)
	data, n := make([]byte, attr.Size), 0
	if err == nil {
		n, err = file.ReadAt(l.ctx, data, 0)
	}
	return history.Entry{Mode: attr.Mode, Links: int(attr.Links)}, data[:n], errors.Join(err, file.Close(l.ctx))
}

// mountFiles relies on a umask of 077, for the modes that the judge expects.
type mountFiles struct{ bench.Mount }

func (m mountFiles) counters() (client.Counters, error) { return control.Counters(string(m.Mount)) }

func (m mountFiles) load(name string, isDir bool) (history.Entry, []byte, error) {
	file, err := os.Open(path.Join(string(m.Mount), name))
	if err != nil {
		return history.Entry{}, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return history.Entry{}, nil, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	if isDir {
		return history.Entry{Mode: stat.Mode}, nil, nil
	}
	data := make([]byte, stat.Size)
	n, err := file.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return history.Entry{Mode: stat.Mode, Links: int(stat.Nlink)}, data[:n], err
}

// scan reads the tree at dir, and describes it as if it were at as.
func scan(from files, dir, as string, into map[string]history.Entry) error {
	entries, err := from.List(dir)
	if err != nil {
		return err
	}
	for _, listed := range entries {
		name, known := path.Join(dir, listed.Name), path.Join(as, listed.Name)
		entry, data, err := from.load(name, listed.IsDir)
		if err == nil && listed.IsDir {
			err = scan(from, name, known, into)
		}
		if err != nil {
			return err
		}
		entry.Data = history.Describe(data, history.Owner(known))
		into[known] = entry
	}
	return nil
}
