package compare

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Edge is a name in a directory, and what it leads to.
type Edge struct {
	Dir   uint64
	Name  string
	Ino   uint64
	Type  uint32 // The S_IFMT bits.
	Path  string // From the top of the comparison.
	Alone bool   // It is known to be its inode's only link.

	inode *pb.Inode // If it came with the listing.
}

// IsDir reports whether the edge leads to a directory.
func (e Edge) IsDir() bool { return realm.Ino(e.Ino).IsDir() }

// Tree reads one side of a comparison from the shards.
type Tree struct {
	router   *wire.Router
	position uint64 // That the shards must have reached.
	snapshot uint64 // 0 for the live tree.
	top      uint64 // 0 if no directory counts as inside.

	mu   sync.Mutex
	dirs map[uint64]*pb.Inode // Nil for those that it does not have.
}

// NewTree returns a snapshot to read from, or the live tree for 0.
func NewTree(router *wire.Router, position, snapshot uint64) *Tree {
	return &Tree{router: router, position: position, snapshot: snapshot, dirs: map[uint64]*pb.Inode{}}
}

func (t *Tree) header(ino uint64) (realm.Shard, *pb.Header) {
	shard := realm.Ino(ino).Shard()
	return shard, &pb.Header{Shard: uint32(shard), Position: t.position}
}

// Inode returns nil if there is none. A snapshot may also know an inode that it
// does not hold, but only as it truly was then.
func (t *Tree) Inode(ctx context.Context, ino uint64) (*pb.Inode, error) {
	t.mu.Lock()
	inode, known := t.dirs[ino]
	t.mu.Unlock()
	if known {
		return inode, nil
	}
	shard, header := t.header(ino)
	reply, err := wire.Stat.Ask(ctx, t.router, shard, &pb.StatRequest{Header: header, Snapshot: t.snapshot, Ino: ino})
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	if err := reserveReply(ctx, reply, 1); err != nil {
		return nil, err
	}
	t.learn(ino, reply.GetInode())
	return reply.GetInode(), nil
}

func (t *Tree) learn(ino uint64, inode *pb.Inode) {
	if realm.Ino(ino).IsDir() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.dirs[ino] = inode
	}
}

// Target returns the inode that an edge leads to.
func (t *Tree) Target(ctx context.Context, e Edge) (*pb.Inode, error) {
	if e.inode != nil {
		return e.inode, nil
	}
	return t.Inode(ctx, e.Ino)
}

// Find returns the edge at a place. Its Ino is 0 if the name is free.
func (t *Tree) Find(ctx context.Context, dir uint64, name []byte) (Edge, error) {
	shard, header := t.header(dir)
	reply, err := wire.Lookup.Ask(ctx, t.router, shard, &pb.LookupRequest{Header: header, Snapshot: t.snapshot, Place: &pb.Place{Dir: dir, Name: name}})
	entry := reply.GetEntry()
	return Edge{Dir: dir, Name: string(name), Ino: entry.GetIno(), Type: entry.GetType(), Path: string(name), inode: reply.GetInode()}, err
}

// Locate returns a directory's path, if it is at or below the top. The top's is "".
func (t *Tree) Locate(ctx context.Context, dir uint64) (at string, inside bool, err error) {
	// The live tree is not read at one instant, so it may seem to have a loop.
	var names []string
	for seen := map[uint64]bool{}; dir != t.top; {
		if t.top == 0 || seen[dir] {
			return "", false, nil
		}
		inode, err := t.Inode(ctx, dir)
		if len(inode.GetParents()) == 0 {
			return "", false, err
		}
		seen[dir], names, dir = true, append(names, string(inode.Name)), inode.Parents[0]
	}
	slices.Reverse(names)
	return path.Join(names...), true, nil
}

// Holds reports whether a file, which may be nil, has a name inside.
func (t *Tree) Holds(ctx context.Context, file *pb.Inode) (bool, error) {
	for _, dir := range file.GetParents() {
		if _, inside, err := t.Locate(ctx, dir); inside || err != nil {
			return inside, err
		}
	}
	return false, nil
}

// listing reads a directory's entries in order, a page at a time.
type listing struct {
	tree    *Tree
	path    string
	request *pb.ListRequest
	page    *pb.ListReply // What is left of it.
}

func (t *Tree) list(dir uint64, at string, inodes bool) *listing {
	_, header := t.header(dir)
	return &listing{t, at, &pb.ListRequest{Header: header, Snapshot: t.snapshot, Dir: dir, Inodes: inodes}, &pb.ListReply{More: true}}
}

// next returns false at the end, and with an error.
func (l *listing) next(ctx context.Context) (e Edge, ok bool, err error) {
	for len(l.page.Entries) == 0 {
		if !l.page.More {
			return e, false, nil
		}
		page, err := wire.List.Ask(ctx, l.tree.router, realm.Shard(l.request.Header.Shard), l.request)
		if errors.Is(err, syscall.ESTALE) && l.tree.snapshot == 0 {
			return e, false, nil // It has just been removed.
		} else if err != nil {
			return e, false, err
		}
		if err := reserveReply(ctx, page, len(page.Inodes)); err != nil {
			return e, false, err
		}
		l.page = page
	}
	entry := l.page.Entries[0]
	l.page.Entries, l.request.After = l.page.Entries[1:], entry.Name
	e = newEdge(l.request.Dir, l.path, entry)
	if inodes := l.page.Inodes; len(inodes) > 0 && inodes[0].Ino == e.Ino {
		e.inode, l.page.Inodes = inodes[0], inodes[1:]
	}
	return e, true, nil
}

func newEdge(dir uint64, at string, entry *pb.Entry) Edge {
	return Edge{Dir: dir, Name: string(entry.Name), Ino: entry.Ino, Type: entry.Type, Path: path.Join(at, string(entry.Name))}
}

// Walk visits an edge and then all below it, parents first. It does not enter the
// directories that are inside another tree, which may be nil.
func (t *Tree) Walk(ctx context.Context, e Edge, other *Tree, visit func(Edge) error) error {
	var open []*listing // One for each directory from the first edge down.
	enter := func(e Edge) error {
		if err := visit(e); err != nil || !e.IsDir() {
			return err
		}
		if other != nil {
			if _, shared, err := other.Locate(ctx, e.Ino); shared || err != nil {
				return err
			}
		}
		open = append(open, t.list(e.Ino, e.Path, other != nil))
		return nil
	}
	err := enter(e)
	for err == nil && len(open) > 0 {
		var found bool
		e, found, err = open[len(open)-1].next(ctx)
		if found {
			err = enter(e)
		} else {
			open = open[:len(open)-1]
		}
	}
	return err
}

// objects returns one page of a file's object map, and where the next that may have any begins.
// It leaves out the labels, which may differ for one version.
func (t *Tree) objects(ctx context.Context, ino, first uint64) (page []*pb.Object, next uint64, _ error) {
	shard, header := t.header(ino)
	reply, err := wire.Stat.Ask(ctx, t.router, shard,
		&pb.StatRequest{Header: header, Snapshot: t.snapshot, Ino: ino, FirstObject: first, Objects: wire.MaxObjectsPerPage})
	for _, object := range reply.GetObjects() {
		object.Version = placement.Plain(object.Version)
	}
	return reply.GetObjects(), max(first+wire.MaxObjectsPerPage, reply.GetNextObject()), err
}

// sameObjects reports whether two files of one size name the same data.
func (t *Tree) sameObjects(ctx context.Context, file *pb.Inode, other *Tree, otherFile *pb.Inode) (bool, error) {
	// Allocated is only an upper bound while a cut hides some objects.
	if file.Allocated != otherFile.Allocated && len(file.Cuts)+len(otherFile.Cuts) == 0 {
		return false, nil
	}
	for first, left := uint64(0), max(file.Allocated, otherFile.Allocated); left > 0 && first*realm.ObjectSize < file.Size; {
		ours, next, err := t.objects(ctx, file.Ino, first)
		if err != nil {
			return false, err
		}
		theirs, otherNext, err := other.objects(ctx, otherFile.Ino, first)
		if err != nil || !slices.EqualFunc(ours, theirs, equal[*pb.Object]) {
			return false, err
		}
		for _, object := range ours {
			left -= uint64(object.Length)
		}
		first = min(next, otherNext)
	}
	return true, nil
}

// name visits the edges in a directory that lead to some files, and maybe others.
func (t *Tree) name(ctx context.Context, dir uint64, at string, files []*pb.Inode, visit func(Edge) error) error {
	if slices.ContainsFunc(files, func(file *pb.Inode) bool { return len(file.Parents) > 1 || len(file.Name) == 0 }) {
		return t.visitAll(ctx, dir, at, visit)
	}
	for _, file := range files {
		if realm.Ino(file.Ino).Shard() == realm.Ino(dir).Shard() {
			continue
		}
		// Earlier releases' recoveries have left stored inodes with names that their directories lack.
		if e, err := t.Find(ctx, dir, file.Name); err != nil {
			return err
		} else if e.Ino != file.Ino {
			return t.visitAll(ctx, dir, at, visit)
		}
	}
	for _, file := range files {
		if err := visit(newEdge(dir, at, &pb.Entry{Name: file.Name, Ino: file.Ino, Type: file.Mode & syscall.S_IFMT})); err != nil {
			return err
		}
	}
	return nil
}

// visitAll visits the edges in one directory.
func (t *Tree) visitAll(ctx context.Context, dir uint64, at string, visit func(Edge) error) error {
	for entries := t.list(dir, at, false); ; {
		e, found, err := entries.next(ctx)
		if !found {
			return err
		}
		if err := visit(e); err != nil {
			return err
		}
	}
}
