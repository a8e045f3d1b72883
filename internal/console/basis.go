package console

import (
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// A snapshot never changes, but the verdict on it can: its rules may come from the live directories
// above it, a frame that was written again may show only by comparison with earlier snapshots, data may be given up for lost,
// and the directory may be moved to a path that another had.
// Every request works these out afresh, and gets a remembered verdict only if that had the same basis.

// basis is all that the verdict on a shot depends on.
type basis struct {
	dir       uint64
	path      string
	newest    uint64 // The highest sequence among the snapshots of the shot and of its ancestors,
	snapshots int    // and how many those are.
	rules     string // Which the ancestors are now, and what they declare.
	losses    losses
}

// losses changes when the cluster has lost data, or found it again.
type losses struct{ givenUp, era uint64 }

// losses goes by the latest status, which every open page asks for. A new one may take long.
func (c *console) losses() (l losses) {
	if report := c.latest.Load(); report != nil {
		if l.givenUp = report.GivenUp; report.Recovery != nil {
			l.era = report.Recovery.Era
		}
	}
	return l
}

// basesOf leaves out a shot whose ancestors cannot be read, as when one has just been moved.
func (c *console) basesOf(ctx context.Context, l *link, shots []*shot, above ancestry) map[*shot]basis {
	own := map[string][]snapshot{}
	for _, s := range shots {
		own[s.Path] = append(own[s.Path], s.Snapshots...)
	}
	bases := map[*shot]basis{}
	for _, s := range shots {
		b := basis{dir: s.Dir, path: s.Path, losses: c.losses()}
		for _, p := range upwards(s.Path) {
			if n := len(own[p]); n > 0 {
				b.newest, b.snapshots = max(b.newest, own[p][n-1].Sequence), b.snapshots+n
			}
		}
		if parent := above.of(ctx, l, path.Dir(s.Path)); parent.err == nil {
			b.rules = parent.rules
			bases[s] = b
		}
	}
	return bases
}

// upwards returns a path and those of its ancestors.
func upwards(p string) []string {
	paths := []string{p}
	for ; p != path.Dir(p); p = path.Dir(p) {
		paths = append(paths, path.Dir(p))
	}
	return paths
}

// ancestry has live directories by path, so that one request asks about each only once.
type ancestry map[string]ancestor

type ancestor struct {
	node  client.Node
	rules string // The numbers of it and of each directory above it, and what they declare.
	err   error
}

func (a ancestry) of(ctx context.Context, l *link, p string) ancestor {
	found, known := a[p]
	if known {
		return found
	}
	var attr client.Attr
	if p == path.Dir(p) {
		attr, found.err = l.Stat(ctx, client.Root, client.Latest)
	} else if found = a.of(ctx, l, path.Dir(p)); found.err == nil {
		attr, found.err = l.Lookup(ctx, client.Place{Dir: found.node, Name: path.Base(p)})
	}
	for _, name := range []string{frames.RangeAttribute, frames.IgnoreAttribute} {
		if found.err != nil {
			break
		}
		value, err := l.GetXattr(ctx, attr.Node, name, client.Recent) // The attributes have only just been fetched.
		if found.node, found.rules = attr.Node, fmt.Sprintf("%s%d%q", found.rules, attr.Node.Ino, value); !errors.Is(err, syscall.ENODATA) {
			found.err = err
		}
	}
	a[p] = found
	return found
}
