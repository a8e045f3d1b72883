// Package compare finds what differs between a snapshot of a tree and a later one,
// or the live tree. It reads what has changed and the directories above that, and
// nothing else. It asks the shards, and stores nothing.
//
// A directory that both sides hold is the same directory, wherever it has moved,
// so nothing below it differs for that reason. Between two snapshots, everything
// is visited in the same order each time, which a rollback needs in order to resume.
package compare

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxCalls bounds the calls that one comparison has in flight.
const maxCalls = 8

// Comparison is the difference between two states of a directory, or of one name.
type Comparison struct {
	Old, New *Tree
	// Rewritten has the inodes of the old tree whose records differ in the new.
	Rewritten map[uint64]*pb.ChangedInodes_Pair
	// Dirs lists those of them that are directories in both trees, in order.
	Dirs []uint64
	// CountWriters makes a file count as altered if it has a void lease or a mark in the new
	// tree. A rollback must replace such a file, because it may still be written.
	CountWriters bool
	// countRecords makes a file count as altered if it is unfinished in only one of the trees, or has another history.
	countRecords bool

	gone, came []Edge // In the directories that both have.
	named      *Edge  // The one name that is compared, if it leads to the same file.
}

// Open compares a directory, or one name in it, in two snapshots that both hold the
// directory. The later may be 0, for the live tree. The error is ENOENT if one of
// them is deleted meanwhile.
func Open(ctx context.Context, router *wire.Router, place *pb.Place, from, to uint64) (*Comparison, error) {
	spread, err := wire.Spread.Ask(ctx, router, realm.Timeline, &pb.Place{Dir: place.Dir})
	if err != nil {
		return nil, err
	}
	c := &Comparison{
		Old: NewTree(router, spread.Position, from), New: NewTree(router, spread.Position, to),
		Rewritten: map[uint64]*pb.ChangedInodes_Pair{},
	}
	if len(place.Name) > 0 {
		return c, c.compareName(ctx, place)
	}
	c.Old.top, c.New.top = place.Dir, place.Dir
	if err := c.findInodes(ctx, spread.Shards); err != nil {
		return nil, err
	}
	return c, c.findEntries(ctx)
}

// compareName takes a directory that it finds for all new, whatever is in it.
func (c *Comparison) compareName(ctx context.Context, place *pb.Place) error {
	was, err := c.Old.Find(ctx, place.Dir, place.Name)
	if err != nil {
		return err
	}
	now, err := c.New.Find(ctx, place.Dir, place.Name)
	if err != nil {
		return err
	}
	if was.Ino != now.Ino || was.IsDir() {
		free := func(e Edge) bool { return e.Ino == 0 }
		c.gone, c.came = slices.DeleteFunc([]Edge{was}, free), slices.DeleteFunc([]Edge{now}, free)
		return nil
	}
	if was.Ino == 0 {
		return nil
	}
	pair := &pb.ChangedInodes_Pair{}
	if pair.Was, err = c.Old.Target(ctx, was); err == nil {
		pair.Now, err = c.New.Target(ctx, now)
	}
	c.named, c.Rewritten[was.Ino] = &was, pair
	return err
}

// each runs a few calls at a time.
func each[T any](ctx context.Context, all []T, do func(context.Context, T) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCalls)
	for _, one := range all {
		calls.Go(func() error { return do(ctx, one) })
	}
	return calls.Wait()
}

func (c *Comparison) request(shard realm.Shard, dir uint64) *pb.ChangesRequest {
	header := &pb.Header{Shard: uint32(shard), Position: c.Old.position}
	return &pb.ChangesRequest{Header: header, Dir: dir, From: c.Old.snapshot, To: c.New.snapshot}
}

func (c *Comparison) findInodes(ctx context.Context, shards []uint32) error {
	var mu sync.Mutex
	return each(ctx, shards, func(ctx context.Context, shard uint32) error {
		for request := c.request(realm.Shard(shard), c.Old.top); ; {
			page, err := wire.ChangedInodes.Ask(ctx, c.Old.router, realm.Shard(shard), request)
			if err == nil {
				err = reserveReply(ctx, page, 2*len(page.Pairs))
			}
			if err != nil {
				return err
			}
			mu.Lock()
			for _, pair := range page.Pairs {
				c.Rewritten[pair.Was.GetIno()] = pair
				c.Old.learn(pair.Was.GetIno(), pair.Was)
				c.New.learn(pair.Was.GetIno(), pair.Now)
			}
			mu.Unlock()
			if request.Resume = page.Resume; len(page.Resume) == 0 {
				return nil
			}
		}
	})
}

// findEntries also fetches the directories above each changed file, side by side.
func (c *Comparison) findEntries(ctx context.Context) error {
	var dirs []uint64
	for ino, pair := range c.Rewritten {
		if realm.Ino(ino).IsDir() {
			dirs = append(dirs, ino)
		} else {
			dirs = append(dirs, pair.Was.Parents...)
		}
	}
	slices.Sort(dirs)
	var mu sync.Mutex
	err := each(ctx, slices.Compact(dirs), func(ctx context.Context, dir uint64) error {
		was, now, shared, err := c.locate(ctx, dir)
		if !shared || c.Rewritten[dir] == nil {
			return err
		}
		pairs, err := c.changedEntries(ctx, dir)
		mu.Lock()
		defer mu.Unlock()
		c.Dirs = append(c.Dirs, dir)
		for _, pair := range pairs {
			if err := reserve(ctx, len(was)+len(now)); err != nil {
				return err
			}
			if pair.Was != nil {
				c.gone = append(c.gone, newEdge(dir, was, pair.Was))
			}
			if pair.Now != nil {
				e := newEdge(dir, now, pair.Now)
				e.Alone = pair.Alone
				c.came = append(c.came, e)
			}
		}
		return err
	})
	slices.Sort(c.Dirs)
	slices.SortFunc(c.gone, byPlace)
	slices.SortFunc(c.came, byPlace)
	return err
}

func byPlace(a, b Edge) int { return cmp.Or(cmp.Compare(a.Dir, b.Dir), cmp.Compare(a.Name, b.Name)) }

// locate returns a directory's two paths, if it is in both trees.
func (c *Comparison) locate(ctx context.Context, dir uint64) (was, now string, shared bool, err error) {
	if was, shared, err = c.Old.Locate(ctx, dir); shared {
		now, shared, err = c.New.Locate(ctx, dir)
	}
	return was, now, shared, err
}

func (c *Comparison) changedEntries(ctx context.Context, dir uint64) (pairs []*pb.ChangedEntries_Pair, _ error) {
	shard := realm.Ino(dir).Shard()
	for request := c.request(shard, dir); ; {
		page, err := wire.ChangedEntries.Ask(ctx, c.Old.router, shard, request)
		if err == nil {
			err = reserveReply(ctx, page, len(page.Pairs))
		}
		if err != nil {
			return nil, err
		}
		if pairs, request.Resume = append(pairs, page.Pairs...), page.Resume; len(page.Resume) == 0 {
			return pairs, nil
		}
	}
}

// Gone visits the edges that only the old tree has. That of a directory which the
// new tree lacks comes before those in it.
func (c *Comparison) Gone(ctx context.Context, visit func(Edge) error) error {
	return walkAll(ctx, c.Old, c.New, c.gone, visit)
}

// Came is Gone for the new tree.
func (c *Comparison) Came(ctx context.Context, visit func(Edge) error) error {
	return walkAll(ctx, c.New, c.Old, c.came, visit)
}

func walkAll(ctx context.Context, tree, other *Tree, edges []Edge, visit func(Edge) error) error {
	for _, e := range edges {
		if err := tree.Walk(ctx, e, other, visit); err != nil {
			return err
		}
	}
	return nil
}

// Altered reports whether a file of the old tree has other contents or attributes
// in the new. Its names do not count, nor as a rule does its lease.
func (c *Comparison) Altered(ino uint64) bool {
	pair := c.Rewritten[ino]
	if c.CountWriters && (pair.GetNow().GetLeaseVoid() || len(pair.GetNow().GetOpenIn()) > 0) {
		return true
	}
	return pair != nil && (pair.Was.GetGeneration() != pair.Now.GetGeneration() || !sameAttributes(pair.Was, pair.Now) ||
		c.countRecords && !SameRecords(pair.Was, pair.Now))
}

// SameRecords reports whether two files have the same history, and are both finished or both not. Neither may be nil.
func SameRecords(a, b *pb.Inode) bool {
	return wire.Unfinished(a) == wire.Unfinished(b) && wire.HistoryOf(a) == wire.HistoryOf(b)
}

func sameAttributes(a, b *pb.Inode) bool {
	return SameAccess(a, b) && a.Size == b.Size && a.Mtime == b.Mtime && a.Atime == b.Atime &&
		a.Rdev == b.Rdev && string(a.Target) == string(b.Target) && equal(a.Stamp, b.Stamp) && equal(a.Acceptance, b.Acceptance)
}

// SameAccess reports whether two inodes, which may be nil, have the same owners, rights and extended attributes.
func SameAccess(a, b *pb.Inode) bool {
	return a != nil && b != nil && a.Mode == b.Mode && a.Uid == b.Uid && a.Gid == b.Gid &&
		slices.Equal(a.AccessAcl, b.AccessAcl) && slices.Equal(a.DefaultAcl, b.DefaultAcl) &&
		slices.EqualFunc(a.Xattrs, b.Xattrs, equal[*pb.Xattr])
}

func equal[M proto.Message](a, b M) bool { return proto.Equal(a, b) }

// Stayed visits the edges that both trees have and that lead to an altered file,
// with their paths in the new tree.
func (c *Comparison) Stayed(ctx context.Context, visit func(Edge) error) error {
	if c.named != nil && c.Altered(c.named.Ino) {
		return visit(*c.named)
	}
	// A file with one link knows its name. For the others, directories are searched.
	files := map[uint64][]*pb.Inode{}
	for _, ino := range slices.Sorted(maps.Keys(c.Rewritten)) {
		if pair := c.Rewritten[ino]; !realm.Ino(ino).IsDir() && c.Altered(ino) {
			for _, dir := range pair.Was.Parents {
				if slices.Contains(pair.Now.GetParents(), dir) {
					files[dir] = append(files[dir], pair.Was)
				}
			}
		}
	}
	stayed := func(e Edge) error {
		if _, gone := slices.BinarySearchFunc(c.gone, e, byPlace); gone || e.IsDir() || !c.Altered(e.Ino) {
			return nil
		}
		return visit(e)
	}
	for _, dir := range slices.Sorted(maps.Keys(files)) {
		_, at, shared, err := c.locate(ctx, dir)
		if shared {
			err = c.Old.name(ctx, dir, at, files[dir], stayed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
