package client

import (
	"cmp"
	"context"
	"math"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Size is what is below a directory, at any depth. A file with several links there counts once.
type Size struct {
	Bytes       uint64 `json:"bytes"`        // The sizes of regular files. It stops at math.MaxInt64.
	StoredBytes uint64 `json:"stored_bytes"` // The same without holes, for one copy.
	Files       uint64 `json:"files"`        // All but directories.
	Dirs        uint64 `json:"directories"`
}

// SubdirSize is the size of a directory that has this name in another.
type SubdirSize struct {
	Name string `json:"name"`
	Size
}

// LargestFirst orders subdirectories by the space that they take.
func LargestFirst(a, b SubdirSize) int {
	return cmp.Or(cmp.Compare(b.StoredBytes, a.StoredBytes), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
}

// SizesPage has the size of a directory, and those of some of its subdirectories.
type SizesPage struct {
	Total   Size
	Subdirs []SubdirSize
	Next    string // The name after which the next page begins. It is empty on the last.
}

// SizeOf returns the size of a live directory, with all that was committed before the call.
// It walks nothing. It waits for shards that are away, or are counting the files of an earlier release.
func (c *Client) SizeOf(ctx context.Context, dir Node) (Size, error) {
	page, err := c.Sizes(ctx, dir, "", 0)
	return page.Total, err
}

// Sizes is SizeOf for a directory and for its subdirectories after a name, in byte order.
// It may return fewer of those than the limit. To find them it lists the directory.
func (c *Client) Sizes(ctx context.Context, dir Node, after string, limit int) (SizesPage, error) {
	if err := c.checkLiveDir(ctx, dir); err != nil {
		return SizesPage{}, err
	}
	subdirs, next, err := c.subdirsAfter(ctx, dir, after, min(limit, wire.MaxDirSizes-1))
	if err != nil {
		return SizesPage{}, err
	}
	dirs := []uint64{dir.Ino}
	for _, entry := range subdirs {
		dirs = append(dirs, entry.Node.Ino)
	}
	sizes, err := c.askSizes(ctx, dirs)
	if err != nil {
		return SizesPage{}, err
	}
	page := SizesPage{Total: sizes[0], Next: next}
	for i, entry := range subdirs {
		page.Subdirs = append(page.Subdirs, SubdirSize{entry.Name, sizes[i+1]})
	}
	return page, nil
}

func (c *Client) checkLiveDir(ctx context.Context, dir Node) error {
	if !dir.IsDir() {
		return syscall.ENOTDIR
	}
	if err := c.checkLive(dir); err != nil {
		return err
	}
	return c.checkTag(ctx, dir)
}

func (c *Client) subdirsAfter(ctx context.Context, dir Node, after string, limit int) (subdirs []Entry, next string, _ error) {
	const linksWithoutSubdirs = 2
	for more := limit > 0; more; {
		page, err := c.ListNames(ctx, dir, after, 0, false)
		if err != nil {
			return nil, "", err
		}
		for _, entry := range page.Entries {
			if entry.Type == syscall.S_IFDIR {
				if len(subdirs) == limit {
					return subdirs, after, nil
				}
				subdirs = append(subdirs, entry)
			}
			after = entry.Name
		}
		more = page.More && page.Dir.Links != linksWithoutSubdirs
	}
	return subdirs, "", nil
}

// askSizes takes a directory, and then others that are below it. The timeline's answer has its
// position, so each shard first applies all the moves of directories up to the call (R3).
func (c *Client) askSizes(ctx context.Context, dirs []uint64) ([]Size, error) {
	spread, err := ask(ctx, c, wire.Spread, realm.Timeline, &pb.Place{Dir: dirs[0]})
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var shards errgroup.Group
	sizes := make([]Size, len(dirs))
	for _, number := range spread.Shards {
		shards.Go(func() error {
			shard := realm.Shard(number)
			reply, err := ask(ctx, c, wire.DirSizes, shard, &pb.DirSizesRequest{Header: c.conn.Header(shard), Dirs: dirs})
			mu.Lock()
			defer mu.Unlock()
			for i, part := range reply.GetSizes()[:min(len(reply.GetSizes()), len(dirs))] {
				s := sizes[i]
				sizes[i] = Size{min(s.Bytes+part.Bytes, math.MaxInt64), s.StoredBytes + part.Stored, s.Files + part.Files, s.Dirs + part.Dirs}
			}
			return err
		})
	}
	return sizes, shards.Wait()
}
