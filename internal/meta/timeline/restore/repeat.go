package restore

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery repeats a rollback of which some shards have lost their part. The others still have
// theirs, and on top of it whatever was saved since, which must stay. So a repeat
//   - changes only the shards that lack their part, if no difference ties those to the others;
//   - otherwise changes all, if nothing has been saved since;
//   - otherwise is refused, and the recovery sets the target aside.

// repeat judges the differences between a repeat's snapshot and its undo snapshot.
type repeat struct {
	*pb.Repeat
	*compare.Comparison
	tied  bool // The shards that lack their part cannot be rolled back alone.
	saved bool // Something has been saved since on the other shards.

	dirs map[string]compare.Edge // Those that the repeat would bring back, by path.
}

// sparedBy returns the test for the directories that a rollback must leave as they are.
func sparedBy(ctx context.Context, job *pb.Restore, difference *compare.Comparison) (func(dir uint64) bool, error) {
	none := func(uint64) bool { return false }
	if job.Repeat == nil {
		return none, nil
	}
	r := &repeat{Repeat: job.Repeat, Comparison: difference, dirs: map[string]compare.Edge{}}
	if err := r.judge(ctx); err != nil {
		return nil, err
	}
	switch {
	case !r.tied:
		return func(dir uint64) bool { return r.partOf(dir) != nil }, nil
	case r.saved:
		return nil, refused{syscall.EBUSY}
	}
	return none, nil
}

// partOf returns the part that an inode's shard has, or nil.
func (r *repeat) partOf(ino uint64) *pb.Repeat_Part {
	i := slices.IndexFunc(r.Parts, func(part *pb.Repeat_Part) bool { return realm.Shard(part.Shard) == realm.Ino(ino).Shard() })
	if i < 0 {
		return nil
	}
	return r.Parts[i]
}

func (r *repeat) judge(ctx context.Context) error {
	for _, dir := range r.Dirs {
		was, now := r.Rewritten[dir].Was, r.Rewritten[dir].Now
		r.saved = r.saved || r.partOf(dir) != nil && !compare.SameAccess(was, now)
	}
	// Two repeats make different copies, so a name on a shard with one may have led to a shard that has the other.
	// That is no matter if both are whole, and the name is still there.
	named, came := map[string]bool{}, map[string]bool{}
	err := r.Came(ctx, func(e compare.Edge) error {
		if r.partOf(e.Ino) != nil {
			came[e.Path] = true
		}
		if ofDir, ofInode := r.partOf(e.Dir), r.partOf(e.Ino); ofDir != nil && ofInode != nil && ofDir.Restore != ofInode.Restore {
			named[e.Path] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = r.Gone(ctx, func(e compare.Edge) error {
		r.tied = r.tied || r.partOf(e.Dir).GetRestore() != r.partOf(e.Ino).GetRestore() && !named[e.Path]
		if e.IsDir() {
			r.dirs[e.Path] = e
		}
		if part := r.partOf(e.Dir); r.saved || came[e.Path] || part == nil || part.Restore != r.partOf(e.Ino).GetRestore() {
			return nil
		}
		// The rollback had brought this name back. If its directory is still there, somebody has removed it since.
		_, stays, err := r.New.Locate(ctx, e.Dir)
		r.saved = stays || came[e.Path[:max(0, strings.LastIndex(e.Path, "/"))]]
		return err
	})
	if err != nil {
		return err
	}
	present := func(e compare.Edge) error { return r.judgePresent(ctx, e) }
	if err := r.Came(ctx, present); err != nil {
		return err
	}
	return r.Stayed(ctx, present)
}

// judgePresent is for a name that the repeat would take away from its inode.
func (r *repeat) judgePresent(ctx context.Context, e compare.Edge) error {
	ofDir, ofInode := r.partOf(e.Dir), r.partOf(e.Ino)
	r.tied = r.tied || (ofDir == nil) != (ofInode == nil)
	if e.IsDir() && ofDir == nil {
		// To move a directory back while others stay where they were moved since might make a loop.
		if _, moves, err := r.Old.Locate(ctx, e.Ino); moves || err != nil {
			r.tied = true
			return err
		}
	}
	part, strayed := cmp.Or(ofInode, ofDir), slices.Contains(r.Strayed, uint32(realm.Ino(e.Ino).Shard()))
	if part == nil && !strayed {
		return nil
	}
	inode, err := r.New.Target(ctx, e)
	switch {
	case err != nil:
		return err
	case part != nil:
		isUntouchedCopy := realm.Ino(e.Ino).IsCopyOf(part.Restore) && (e.IsDir() || inode.GetCtime() == part.Began)
		if isUntouchedCopy && e.IsDir() { // Its entries have changed its times, so it is compared with its original.
			isUntouchedCopy, err = r.isAsItWas(ctx, e, inode)
		}
		r.saved = r.saved || !isUntouchedCopy
	case r.StrayedSince < inode.GetCtime() && inode.GetCtime() < r.StrayedUntil:
		r.tied, r.saved = true, true
	}
	return err
}

func (r *repeat) isAsItWas(ctx context.Context, dir compare.Edge, now *pb.Inode) (bool, error) {
	original, found := r.dirs[dir.Path]
	if !found {
		return false, nil
	}
	was, err := r.Old.Target(ctx, original)
	return compare.SameAccess(was, now), err
}
