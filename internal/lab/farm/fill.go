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

const (
	filesPerDir = 1000
	// fillWidth is how many files a client has under way. They share its commits.
	fillWidth = 125
)

// FillConfig describes files that are made only to be counted.
type FillConfig struct {
	Metas      []string
	Credential string
	Root       string
	Files      int
	Size       int64
	Clients    int // Each fills a directory of its own below the root.
}

// Fill makes files with the names and in the numbers of a shot's frames.
func Fill(ctx context.Context, config FillConfig) error {
	if config.Files < 0 || config.Clients < 1 || config.Size < 0 || config.Size > 1<<30 {
		return errors.New("a fill needs a client, and files of at most 1 GiB")
	}
	var next atomic.Int64
	clients, ctx := errgroup.WithContext(ctx)
	for k := range config.Clients {
		clients.Go(func() error {
			c, err := client.Connect(ctx, client.Config{Metas: config.Metas, Credential: config.Credential, Name: fmt.Sprint("fill.", k), ReadLeases: true})
			if err != nil {
				return err
			}
			for err == nil {
				first := int(next.Add(filesPerDir)) - filesPerDir
				if first >= config.Files {
					break
				}
				dir := path.Join(config.Root, fmt.Sprint("sq", k), fmt.Sprint("shot", first/filesPerDir))
				err = fillDir(ctx, c, dir, min(filesPerDir, config.Files-first), config.Size)
			}
			return errors.Join(err, c.Close(ctx))
		})
	}
	return clients.Wait()
}

func fillDir(ctx context.Context, c *client.Client, name string, count int, size int64) error {
	if err := c.FS().MkdirAll(ctx, name, 0o755); err != nil {
		return err
	}
	dir, err := c.FS().Resolve(ctx, name)
	if err != nil {
		return err
	}
	lanes, ctx := errgroup.WithContext(ctx)
	for lane := range fillWidth {
		lanes.Go(func() (err error) {
			for frame := lane; frame < count && err == nil; frame += fillWidth {
				err = fillFile(ctx, c, client.Place{Dir: dir, Name: fmt.Sprintf("beauty_v003.%04d.exr", 1001+frame)}, size)
			}
			return err
		})
	}
	return lanes.Wait()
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
