package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// Watch lets scenarios ask a local realmfs cluster how it is, and restart its nodes.
func (t *Target) Watch(cluster *local.Cluster) {
	t.Status, t.Revive = cluster.Status, cluster.Up
	t.Extra = func(ctx context.Context, count int) ([]FS, func() error, error) {
		return connect(ctx, cluster.MetaAddresses(), cluster.Credential(), count)
	}
	t.Leader = func(ctx context.Context, group int) (string, error) {
		report, err := cluster.Status(ctx)
		if err != nil {
			return "", err
		}
		for _, node := range cluster.Nodes(local.Meta) {
			if group < len(report.Groups) && report.Groups[group].Leader == cluster.Address(node) {
				return node.String(), nil
			}
		}
		return "", fmt.Errorf("group %d does not exist, or has no leader", group)
	}
}

// Connect gives the target clients of the library, each with a session and
// connections of its own. They run in this process, and share its garbage collector.
func (t *Target) Connect(ctx context.Context, metas []string, credential string, count int) (disconnect func() error, err error) {
	t.Status = func(ctx context.Context) (*admin.Report, error) {
		network, err := transport.Open(credential)
		if err != nil {
			return nil, err
		}
		defer network.Close()
		return admin.Status(ctx, network, admin.Target{Metas: metas})
	}
	t.Clients, disconnect, err = connect(ctx, metas, credential, count)
	return disconnect, err
}

func connect(ctx context.Context, metas []string, credential string, count int) (all []FS, disconnect func() error, err error) {
	const patience = 10 * time.Second
	var clients []*client.Client
	disconnect = func() (err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		for _, c := range clients {
			err = errors.Join(err, c.Close(ctx))
		}
		return err
	}
	for k := range count {
		connecting, cancel := context.WithTimeout(ctx, patience)
		c, err := client.Connect(connecting, client.Config{Metas: metas, Credential: credential, Name: fmt.Sprint("bench.", k), ReadLeases: true})
		cancel()
		if err != nil {
			return nil, nil, errors.Join(err, disconnect())
		}
		// A run that is interrupted still has to remove its files.
		clients, all = append(clients, c), append(all, Library(context.WithoutCancel(ctx), c, 0))
	}
	return all, disconnect, nil
}

// Library returns a client as an FS. What it makes lacks the permissions in umask.
func Library(ctx context.Context, c *client.Client, umask uint32) Node {
	return library{ctx, c, c.FS(), client.Root, umask}
}

type library struct {
	ctx    context.Context
	client *client.Client
	fs     *client.FS
	top    client.Node // Of fs.
	umask  uint32
}

// walk returns a context in which the steps of one path share their round trips, as those of a system call do on a mount.
func (l library) walk() context.Context {
	walk := l.client.BeginWalk(l.top)
	return walk.Context(l.ctx)
}

func (l library) Mkdir(name string) error      { return l.fs.Mkdir(l.ctx, name, 0o755&^l.umask) }
func (l library) Rmdir(name string) error      { return l.fs.Rmdir(l.ctx, name) }
func (l library) Unlink(name string) error     { return l.fs.Unlink(l.ctx, name) }
func (l library) Rename(from, to string) error { return l.fs.Rename(l.ctx, from, to, 0) }
func (l library) Link(from, to string) error   { return l.fs.Link(l.ctx, from, to) }

func (l library) List(dir string) ([]Entry, error) {
	found, err := l.fs.ReadDir(l.ctx, dir)
	entries := make([]Entry, len(found))
	for i, entry := range found {
		entries[i] = Entry{entry.Name, entry.Node.IsDir()}
	}
	return entries, err
}

func (l library) Open(name string, flag int) (File, error) {
	ctx := l.ctx
	if flag == os.O_RDONLY {
		ctx = l.walk()
	}
	f, err := l.fs.Open(ctx, name, flag, 0o644&^l.umask)
	return libraryFile{l.ctx, f}, err
}

type libraryFile struct {
	ctx  context.Context
	file *client.File
}

func (f libraryFile) Sync() error  { return f.file.Sync(f.ctx) }
func (f libraryFile) Close() error { return f.file.Close(f.ctx) }

func (f libraryFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.file.WriteAt(f.ctx, p, offset)
}

func (f libraryFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(f.ctx, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
