package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory's forerunner is one that had its path, and was removed from there: alone, or with an ancestor.
// The inode that takes a removed directory's name lists it. So a forerunner follows its successor's moves, and
// a directory that was renamed or rolled back is none. Each bears only on the snapshots since it was succeeded.

// forerunnerPrefix and SEQUENCE-INODE are a name in .snap, which no listing has, for a forerunner in that snapshot.
// Without the inode it is the first.
const forerunnerPrefix = "_forerunner-"

// EntryName returns the name in .snap that leads to what the snapshot has of the directory, or of its Forerunner.
func (s Snapshot) EntryName() string {
	switch {
	case s.Forerunner != 0:
		return forerunnerPrefix + strconv.FormatUint(s.Sequence, 10) + "-" + strconv.FormatUint(s.Forerunner, 10)
	case s.Draft:
		return describeDraft(s.Sequence, s.Dir).Name
	}
	return s.Name
}

// succession says that a live directory has taken the name of a removed one.
type succession struct {
	dir     Node
	removed uint64
	way     []string   // From there to the directory whose forerunners are sought.
	span    realm.Span // Has the snapshots of that one on which it bears.
}

// successions returns those of a directory, and then those of so many of its ancestors.
func (c *Client) successions(ctx context.Context, dir Node, ancestors int) (all []succession, _ error) {
	var way []string
	var arrived uint64
	for dir = dir.Live(); len(way) <= ancestors; {
		var record *pb.Inode
		if err := c.inspect(ctx, dir, Latest, func(n *inode) { record = n.Record() }); err != nil {
			return all, unlessAbsent(err)
		}
		for _, f := range record.Forerunners {
			first := strings.FieldsFunc(string(f.Way), func(r rune) bool { return r == '/' })
			span := realm.Span{Born: realm.Position(max(f.Since, arrived)), Died: cmp.Or(realm.Position(f.Until), realm.Forever)}
			all = append(all, succession{dir, f.Ino, append(first, way...), span})
		}
		if arrived = max(arrived, record.MovedAt); len(record.Parents) == 0 {
			break
		}
		dir, way = Node{Ino: record.Parents[0]}, slices.Concat([]string{string(record.Name)}, way)
	}
	return all, nil
}

type searcherKey struct{}

// SearchingIf keeps the search for forerunners to the directories that pass a test. One that may lie below another counts as Withheld.
func SearchingIf(ctx context.Context, maySearch func(Attr) bool) context.Context {
	return context.WithValue(ctx, searcherKey{}, maySearch)
}

// forerunnerIn returns 0 if the snapshot has no directory at the end of the way.
func (c *Client) forerunnerIn(ctx context.Context, s succession, snapshot Snapshot) (uint64, error) {
	dir := Node{Snapshot: snapshot.Sequence, Ino: s.removed}
	for i, name := range s.way {
		attr, err := c.Stat(ctx, dir, Recent)
		if err == nil && attr.Links == 2 { // It has no subdirectory, and so no name to hide.
			return 0, nil
		}
		if maySearch, limited := ctx.Value(searcherKey{}).(func(Attr) bool); err == nil && limited {
			var guards []Attr
			if i == 0 {
				guards, err = c.Guards(ctx, s.dir, Snapshot{Sequence: snapshot.Sequence, Dir: snapshot.Dir, Forerunner: s.removed})
			}
			if slices.ContainsFunc(append(guards, attr), func(guard Attr) bool { return !maySearch(guard) }) {
				return 0, syscall.EACCES
			}
		}
		if err == nil {
			attr, err = c.Lookup(ctx, Place{dir, name})
		}
		if snapshot.Remains && errors.Is(err, syscall.EIO) {
			return 0, nil
		} else if dir = attr.Node; err != nil || !dir.IsDir() {
			return 0, unlessAbsent(err)
		}
	}
	return dir.Ino, nil
}

// askForerunners is askSnapshots for those that have a forerunner. It also returns the sequence up to which it has looked.
func (c *Client) askForerunners(ctx context.Context, s succession, request *pb.SnapshotsRequest) (found []Snapshot, through uint64, _ error) {
	request.Forerunner = s.removed
	page, more, err := c.askSnapshots(ctx, s.dir, request)
	for _, snapshot := range page {
		if !snapshot.Withheld {
			if snapshot.Forerunner, err = c.forerunnerIn(ctx, s, snapshot); errors.Is(err, syscall.EACCES) {
				snapshot, err = Snapshot{Sequence: snapshot.Sequence, Withheld: true}, nil
			} else if err != nil {
				return nil, 0, err
			}
		}
		if snapshot.Withheld || snapshot.Forerunner != 0 {
			found = append(found, snapshot)
		}
	}
	return found, endOfPage(page, more), err
}

func endOfPage(page []Snapshot, more bool) uint64 {
	if more {
		return page[len(page)-1].Sequence
	}
	return math.MaxUint64
}

// PastAfter is SnapshotsAfter for a caller that must miss none. It also gives those that are Withheld, the drafts, and
// those that have a Forerunner which bears on the checked snapshot, or on the live tree if that is 0. One that has several
// of these directories comes once for each, last for the directory itself, and on one page, whatever the limit.
// A caller who knows the past of the parent names its inode, and is spared what lay there.
func (c *Client) PastAfter(ctx context.Context, dir Node, checked, parent, after uint64, limit int) (page []Snapshot, more bool, err error) {
	ancestors := realm.MaxDepth
	if parent != 0 {
		ancestors = 0
	}
	successions, err := c.successions(ctx, dir, ancestors)
	at := cmp.Or(realm.Position(checked), realm.Forever)
	successions = slices.DeleteFunc(successions, func(s succession) bool { return at <= s.span.Born || at > s.span.Died })
	for more = true; err == nil && more && len(page) == 0; more = after != math.MaxUint64 {
		page, after, err = c.pastPage(ctx, dir, successions, parent, after, limit)
	}
	return page, more, err
}

// pastPage also returns the sequence up to which it has looked.
func (c *Client) pastPage(ctx context.Context, dir Node, successions []succession, parent, after uint64, limit int) (page []Snapshot, through uint64, _ error) {
	request := &pb.SnapshotsRequest{WithWithheld: true, BesidesIn: parent, After: after, Limit: uint32(limit)}
	own, more, err := c.askSnapshots(ctx, dir, request)
	if err != nil {
		return nil, 0, err
	}
	through = endOfPage(own, more)
	for _, s := range successions {
		found, end, err := c.askForerunners(ctx, s, request)
		if err != nil {
			return nil, 0, err
		}
		page, through = append(page, found...), min(through, end)
	}
	bySequence := func(a, b Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) }
	byDir := func(a, b Snapshot) int { return cmp.Or(bySequence(a, b), cmp.Compare(a.Forerunner, b.Forerunner)) }
	slices.SortFunc(page, byDir)
	page = append(slices.CompactFunc(page, func(a, b Snapshot) bool { return byDir(a, b) == 0 }), own...)
	if slices.SortStableFunc(page, bySequence); limit > 0 && len(page) > limit {
		through = min(through, max(page[limit].Sequence-1, page[0].Sequence))
	}
	return slices.DeleteFunc(page, func(s Snapshot) bool { return s.Sequence > through }), through, nil
}

// Forerunner returns a snapshot if it has that one of a live directory, or any if ino is 0, and otherwise gives ENOENT.
func (c *Client) Forerunner(ctx context.Context, dir Node, sequence, ino uint64) (Snapshot, error) {
	successions, err := c.successions(ctx, dir, realm.MaxDepth)
	if err != nil {
		return Snapshot{}, err
	}
	for _, s := range successions {
		if found, _, err := c.askForerunners(ctx, s, &pb.SnapshotsRequest{WithWithheld: true, Sequence: sequence, Limit: 1}); err != nil {
			return Snapshot{}, err
		} else if len(found) > 0 && found[0].Sequence == sequence && !found[0].Withheld && (ino == 0 || found[0].Forerunner == ino) {
			return found[0], nil
		}
	}
	return Snapshot{}, syscall.ENOENT
}

// EntryAt is SnapshotAt for any Snapshot.EntryName. Only the Sequence, the Dir and the Forerunner of its result are sure to be set.
func (c *Client) EntryAt(ctx context.Context, at Place) (snapshot Snapshot, err error) {
	if number, found := strings.CutPrefix(at.Name, forerunnerPrefix); found && !at.Dir.ByTime {
		number, which, _ := strings.Cut(number, "-")
		ino, malformed := strconv.ParseUint(cmp.Or(which, "0"), 10, 64)
		if sequence, err := strconv.ParseUint(number, 10, 64); err == nil && malformed == nil {
			return c.Forerunner(ctx, at.Dir, sequence, ino)
		}
	}
	if sequence := draftNamed(at.Name); sequence != 0 && !at.Dir.ByTime { // It may be another's, and may have got its name by now.
		found, _, err := c.askSnapshots(ctx, at.Dir, &pb.SnapshotsRequest{WithWithheld: true, Sequence: sequence, Limit: 1})
		if len(found) == 0 || found[0].Withheld {
			return Snapshot{}, cmp.Or[error](err, syscall.ENOENT)
		}
		return found[0], nil
	}
	snapshot.Sequence, snapshot.Dir, err = c.SnapshotAt(ctx, at)
	return snapshot, err
}
