// Command library makes calls of the Go library for the black-box check. It reads one request a line, and answers each.
//
//	library METAS [CREDENTIAL]
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

type request struct {
	Call, Path, To, Tag string
	Flags               int
	Offset, Size        int64
}

type answer struct {
	Error string             `json:"error,omitempty"`
	Files map[string][2]uint `json:"files"` // The size and the checksum.
}

func main() {
	ctx, config := context.Background(), client.Config{Metas: strings.Split(os.Args[1], ",")}
	if len(os.Args) > 2 {
		config.Credential = os.Args[2]
	}
	c, err := client.Connect(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	open, in, out := map[string]*client.File{}, json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for r := (request{}); in.Decode(&r) == nil; r = (request{}) {
		a := answer{Files: map[string][2]uint{}}
		if err := call(ctx, c, open, r, a.Files); err != nil {
			a.Error = err.Error()
		}
		if err := out.Encode(a); err != nil {
			log.Fatal(err)
		}
	}
	_ = c.Close(ctx) // Nothing counts on it.
}

func call(ctx context.Context, c *client.Client, open map[string]*client.File, r request, found map[string][2]uint) (err error) {
	fs := c.FS()
	switch r.Call {
	case "open":
		open[r.Path], err = fs.Open(ctx, r.Path, r.Flags, 0o644)
	case "write":
		_, err = open[r.Path].WriteAt(ctx, bytes.Repeat([]byte(r.Tag), int(r.Size)/len(r.Tag)+1)[:r.Size], r.Offset)
	case "truncate":
		err = open[r.Path].Truncate(ctx, uint64(r.Size))
	case "sync":
		err = open[r.Path].Sync(ctx)
	case "close":
		err = open[r.Path].Close(ctx)
		delete(open, r.Path)
	case "mkdir":
		err = fs.Mkdir(ctx, r.Path, 0o755)
	case "rename":
		err = fs.Rename(ctx, r.Path, r.To, 0)
	case "unlink":
		err = fs.Unlink(ctx, r.Path)
	case "walk":
		err = walk(ctx, fs, r.Path, "", found)
	case "pin":
		err = walkPinned(ctx, c, r.Path, found)
	default:
		err = fmt.Errorf("there is no call %q", r.Call)
	}
	return err
}

func walkPinned(ctx context.Context, c *client.Client, top string, found map[string][2]uint) error {
	dir, err := c.FS().Resolve(ctx, top)
	if err != nil {
		return err
	}
	pinned, release, err := c.Pin(ctx, dir)
	if err != nil {
		return err
	}
	defer release()
	return walk(ctx, c.FSAt(pinned), "/", "", found)
}

func walk(ctx context.Context, fs *client.FS, top, dir string, found map[string][2]uint) error {
	entries, err := fs.ReadDir(ctx, path.Join(top, dir))
	for _, e := range entries {
		name := path.Join(dir, e.Name)
		if e.Type == syscall.S_IFDIR {
			err = walk(ctx, fs, top, name, found)
		} else {
			var data []byte
			data, err = fs.ReadFile(ctx, path.Join(top, name))
			found[name] = [2]uint{uint(len(data)), uint(crc32.ChecksumIEEE(data))}
		}
		if err != nil {
			break
		}
	}
	return err
}
