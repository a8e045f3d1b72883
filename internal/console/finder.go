package console

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxFound and maxLevels bound the search below the directories that have snapshots.
	maxFound  = 5000
	maxLevels = 5
	// maxListed is how many of a directory's names are searched for subdirectories.
	maxListed = 4000
	// manyPictures make a directory a shot. A few may be the posters of a show.
	manyPictures = 5
	// findRest is how many times as long the finder rests as it has worked.
	findRest = 9
)

// finder looks, in the background and only while a page asks, for the shots that have no
// snapshots of their own. It lists the directories below those that have, down to the shots.
type finder struct {
	wake  chan search
	found atomic.Pointer[[]shot]
}

// search is a request to look below some directories.
type search struct {
	*link
	owners map[uint64]string // Their paths.
}

// below returns what the last search has found, and whether that was cut short, and asks for another.
func (f *finder) below(l *link, owners []*shot) (shots []*shot, more bool) {
	s := search{l, map[uint64]string{}}
	for _, owner := range owners {
		s.owners[owner.Dir] = owner.Path
	}
	select {
	case f.wake <- s:
	default:
	}
	found := f.found.Load()
	if found == nil {
		return nil, false
	}
	for _, copied := range *found {
		if s.owners[copied.Dir] == "" {
			shots = append(shots, &copied)
		}
	}
	return shots, len(*found) >= maxFound
}

func (f *finder) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-f.wake:
			began := time.Now()
			if found, err := s.run(ctx); err == nil {
				f.found.Store(&found)
			}
			_ = wire.Sleep(ctx, min(findRest*time.Since(began), time.Minute)) // The select sees the end of the context.
		}
	}
}

// run goes level by level, so that its limit cuts off the deepest directories.
func (s search) run(ctx context.Context) (found []shot, _ error) {
	var level []shot
	for dir, p := range s.owners {
		level = append(level, shot{Dir: dir, Path: p})
	}
	slices.SortFunc(level, func(a, b shot) int { return strings.Compare(a.Path, b.Path) })
	for range maxLevels {
		start := len(found)
		for _, parent := range level {
			children, err := s.children(ctx, parent)
			if err != nil {
				return nil, err
			}
			if found = append(found, children...); len(found) >= maxFound {
				return found[:maxFound], nil
			}
		}
		level = found[start:]
	}
	return found, nil
}

// children returns the subdirectories that only an ancestor's snapshots hold, unless they are parts of a shot.
func (s search) children(ctx context.Context, parent shot) (children []shot, _ error) {
	listed, err := s.listDirs(ctx, client.Node{Ino: parent.Dir})
	if err != nil || listed.isShot() {
		return nil, unlessRemoved(err)
	}
	for _, sub := range listed.subdirs {
		if s.owners[sub.Node.Ino] != "" {
			continue
		}
		oldest, _, err := s.SnapshotsAfter(ctx, sub.Node, 0, 1)
		if unlessRemoved(err) != nil {
			return nil, err
		} else if len(oldest) > 0 {
			children = append(children, shot{Dir: sub.Node.Ino, Path: path.Join(parent.Path, sub.Name), Snapshots: []snapshot{}, FirstHeld: oldest[0].Sequence})
		}
	}
	return children, nil
}

func unlessRemoved(err error) error {
	if errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return err
}

// listing sums up a live directory, without its hidden names.
type listing struct {
	subdirs  []client.Entry
	pictures int
}

func (l *link) listDirs(ctx context.Context, dir client.Node) (listed listing, _ error) {
	for after, seen, more := "", 0, true; more && seen < maxListed; {
		page, err := l.List(ctx, dir, after, 0, false)
		if err != nil {
			return listed, err
		}
		for _, e := range page.Entries {
			switch after = e.Name; {
			case e.Name[0] == '.':
			case e.Node.IsDir():
				listed.subdirs = append(listed.subdirs, e)
			case images.CanCheck(strings.ToLower(strings.TrimPrefix(path.Ext(e.Name), "."))):
				listed.pictures++
			}
		}
		seen, more = seen+len(page.Entries), page.More
	}
	return listed, nil
}

// isShot only decides which rows the list has. The page can open any directory.
func (l listing) isShot() bool {
	return l.pictures >= manyPictures || slices.ContainsFunc(l.subdirs, func(e client.Entry) bool {
		return strings.EqualFold(e.Name, "render") || strings.EqualFold(e.Name, "renders")
	})
}
