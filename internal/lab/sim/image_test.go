package sim

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// image is what a tree shows, by path. The top's path is "".
type image map[string]sight

type sight struct {
	id, mode, gid, links, sum uint32
	size                      int
	atime                     int64
	target, xattrs            string
	snapshots                 string // The workers' own, in a live directory's .snap.

	// The model can't know these, but in a snapshot they must not change.
	stamps [3]int64
}

const (
	// An atime below this was set by a worker. Others are not compared.
	chosenTimes = 1 << 20
	// ownPrefix starts the names of the snapshots that workers take.
	ownPrefix = "own"
)

func (t tree) image(top id) image {
	seen := image{}
	t.walk(top, "", func(i id, path string) {
		n := t[i]
		s := sight{id: n.uid, mode: n.mode, gid: n.gid, sum: n.sum, size: len(n.data), atime: n.atime, target: n.target, xattrs: fmt.Sprint(n.xattrs)}
		if !n.isDir() {
			s.links = n.links
		}
		seen[path] = s
	})
	return seen
}

// liveImage adds what each .snap shows.
func (m *model) liveImage(top id) image {
	seen := m.nodes.image(top)
	m.nodes.walk(top, "", func(i id, path string) {
		if s := seen[path]; m.nodes[i].isDir() {
			for _, holder := range m.holders(i) {
				s.snapshots += fmt.Sprint(holder.name, holder.dir == i, " ")
			}
			seen[path] = s
		}
	})
	return seen
}

// below returns the part under a path.
func (im image) below(top string) image {
	part := image{}
	for path, s := range im {
		if path == top || strings.HasPrefix(path, top+"/") {
			part[path[len(top):]] = s
		}
	}
	return part
}

// differ describes the first difference, or returns nil.
func (im image) differ(want image, stamps bool) error {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(im)), maps.Keys(want))
	slices.Sort(paths)
	for _, path := range paths {
		a, found := im[path]
		b, wanted := want[path]
		if !stamps {
			a.stamps = b.stamps
		}
		switch {
		case !found:
			return fmt.Errorf("%q is missing", path)
		case !wanted:
			return fmt.Errorf("%q should not exist", path)
		case a != b:
			return fmt.Errorf("%q is\n%+v, not\n%+v", path, a, b)
		}
	}
	return nil
}

// reader takes images through a client.
type reader struct {
	client *client.Client
	seen   image
	// journal is the bytes of the file that all renderers append to.
	journal []byte
}

func read(ctx context.Context, c *client.Client, top client.Node) (*reader, error) {
	r := &reader{client: c, seen: image{}}
	attr, err := c.Stat(ctx, top, client.Latest)
	if err != nil {
		return nil, fmt.Errorf("stat of %+v: %w", top, err)
	}
	return r, r.visit(ctx, "", attr)
}

func (r *reader) visit(ctx context.Context, path string, attr client.Attr) error {
	s, err := r.see(ctx, path, attr)
	if err != nil {
		return fmt.Errorf("reading %q, %+v: %w", path, attr.Node, err)
	}
	r.seen[path] = s
	for after, more := "", attr.IsDir(); more; {
		page, err := r.client.List(ctx, attr.Node, after, 4, true)
		if err != nil {
			return fmt.Errorf("listing %q, %+v: %w", path, attr.Node, err)
		}
		for _, entry := range page.Entries {
			if entry.Attr == nil || entry.Type != entry.Attr.Mode&syscall.S_IFMT || entry.Name <= after {
				return fmt.Errorf("%q lists %+v after %q", path, entry, after)
			}
			if err := r.visit(ctx, path+"/"+entry.Name, *entry.Attr); err != nil {
				return err
			}
			after = entry.Name
		}
		more = page.More
	}
	return nil
}

func (r *reader) see(ctx context.Context, path string, attr client.Attr) (s sight, err error) {
	ref := attr.Node
	s = sight{id: attr.UID, mode: attr.Mode, gid: attr.GID, links: attr.Links, stamps: [3]int64{int64(attr.Node.Ino), attr.Mtime, attr.Ctime}}
	if attr.Atime < chosenTimes {
		s.atime = attr.Atime
	}
	switch attr.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		s.links = 0
		s.snapshots, err = r.ownSnapshots(ctx, ref)
	case syscall.S_IFLNK:
		s.target, err = r.client.Readlink(ctx, ref)
	case syscall.S_IFREG:
		var data []byte
		data, err = r.contents(ctx, ref, attr.Size)
		s.size, s.sum = len(data), crc32.ChecksumIEEE(data)
		if strings.HasSuffix(path, "/journal") {
			r.journal = data
		}
	}
	if err != nil {
		return s, err
	}
	xattrs := map[string]string{}
	names, err := r.client.ListXattrs(ctx, ref, client.Latest)
	for _, name := range names {
		value, err := r.client.GetXattr(ctx, ref, name, client.Latest)
		if err != nil {
			return s, err
		}
		xattrs[name] = string(value)
	}
	s.xattrs = fmt.Sprint(xattrs)
	return s, err
}

func (r *reader) ownSnapshots(ctx context.Context, dir client.Node) (list string, err error) {
	if dir.ReadOnly() {
		return "", nil
	}
	holders, err := r.client.Snapshots(ctx, dir)
	for _, holder := range holders {
		name := strings.TrimSuffix(strings.TrimPrefix(holder.Name, "_"), fmt.Sprint("_", holder.Dir))
		if strings.HasPrefix(name, ownPrefix) {
			list += fmt.Sprint(name, name == holder.Name, " ")
		}
	}
	return list, err
}

func (r *reader) contents(ctx context.Context, ref client.Node, size uint64) ([]byte, error) {
	file, err := r.client.OpenNode(ctx, ref, client.OpenOptions{Flags: os.O_RDONLY})
	if err != nil {
		return nil, err
	}
	data := make([]byte, size+1)
	n, err := file.ReadAt(ctx, data, 0)
	if closing := file.Close(ctx); err == nil {
		err = closing
	}
	if err == nil && uint64(n) != size {
		err = fmt.Errorf("a file of %d bytes gave %d", size, n)
	}
	return data[:n], err
}
