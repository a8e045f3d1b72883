package farm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
)

// FillConfig describes files that are made only to be counted. studio.go gives their paths.
type FillConfig struct {
	Metas      []string
	Credential string
	Root       string
	First      int // The number of the first file.
	Files      int
	Size       int64
	Every      int // One directory in so many has files of that size. The others' are empty.
	Clients    int // Each fills one shot at a time.
}

// Fill makes files with the names and in the numbers of a studio's frames.
func Fill(ctx context.Context, config FillConfig) error {
	if config.First < 0 || config.Files < 0 || config.Clients < 1 || config.Every < 1 || config.Size < 0 || config.Size > 1<<30 {
		return errors.New("a fill needs a client, numbers that are not negative, and files of at most 1 GiB")
	}
	end := config.First + config.Files
	var shots atomic.Int64
	shots.Store(int64(config.First / filesPerShot))
	clients, ctx := errgroup.WithContext(ctx)
	for k := range config.Clients {
		clients.Go(func() error {
			c, err := client.Connect(ctx, client.Config{Metas: config.Metas, Credential: config.Credential, Name: fmt.Sprint("fill.", k)})
			if err != nil {
				return err
			}
			for err == nil {
				first := int(shots.Add(1)-1) * filesPerShot
				if first >= end {
					break
				}
				for from := first; from < first+filesPerShot && err == nil; from += filesPerDir {
					err = config.fillDir(ctx, c, max(from, config.First), min(from+filesPerDir, end))
				}
			}
			return errors.Join(err, c.Close(ctx))
		})
	}
	return clients.Wait()
}

// fillDir makes the files with numbers in [from, to), which share a directory. They are
// all under way at once, and so share the client's commits.
func (config FillConfig) fillDir(ctx context.Context, c *client.Client, from, to int) error {
	if from >= to {
		return nil
	}
	frames := framesOf(from)
	name := path.Join(config.Root, frames.dir)
	if err := c.FS().MkdirAll(ctx, name, 0o755); err != nil {
		return err
	}
	dir, err := c.FS().Resolve(ctx, name)
	if err != nil {
		return err
	}
	size := config.Size
	if from/filesPerDir%config.Every != 0 {
		size = 0
	}
	files, ctx := errgroup.WithContext(ctx)
	for file := from; file < to; file++ {
		files.Go(func() error { return fillFile(ctx, c, client.Place{Dir: dir, Name: frames.name(file)}, size) })
	}
	return files.Wait()
}

func fillFile(ctx context.Context, c *client.Client, at client.Place, size int64) error {
	if size == 0 {
		_, err := c.Make(ctx, at, client.Spec{Mode: syscall.S_IFREG | 0o644})
		return err
	}
	file, err := c.Open(ctx, at, client.OpenOptions{Flags: os.O_WRONLY | os.O_CREATE | os.O_EXCL, Mode: 0o644})
	if err != nil {
		return err
	}
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	_, err = file.WriteAt(ctx, data, 0)
	return errors.Join(err, file.Close(ctx))
}
