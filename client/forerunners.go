package client

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
)

// Forerunner is a directory that a snapshot has at a live one's path, and that has been removed since.
type Forerunner struct {
	Snapshot Snapshot // As Above names it.
	Above    Node     // The nearest ancestor of both.
	Path     string   // From there.
}

// Forerunners returns the oldest of a live directory in the snapshots after a sequence, up to a limit.
// It misses any that the credential's subtrees hide.
func (c *Client) Forerunners(ctx context.Context, dir Node, after uint64, limit int) (all []Forerunner, _ error) {
	found, way := map[uint64]Forerunner{}, ""
	for range realm.MaxDepth { // The live tree is not read at one instant, so it may seem to have a loop.
		_, at, err := c.StatDir(ctx, dir, Latest)
		var snapshots []Snapshot
		if err == nil && at.Name != "" {
			snapshots, err = c.Snapshots(ctx, at.Dir)
		}
		if err != nil && !isOutOfSight(err) {
			return nil, err
		} else if err != nil || at.Name == "" {
			break
		}
		way = path.Join(at.Name, way)
		search := forerunnerSearch{c, at, dir.Ino, way, limit, map[uint64]occupant{}, map[uint64]Forerunner{}}
		if err := search.among(ctx, slices.DeleteFunc(snapshots, func(s Snapshot) bool { return s.Sequence <= after })); err != nil {
			return nil, err
		}
		maps.Copy(search.found, found) // The nearer ancestor decides.
		found, dir = search.found, at.Dir
	}
	for _, sequence := range slices.Sorted(maps.Keys(found)) {
		all = append(all, found[sequence])
	}
	return all[:min(len(all), limit)], nil
}

func isOutOfSight(err error) bool {
	return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.EACCES)
}

// forerunnerSearch looks for the snapshots in which another directory had the place of one on the way.
type forerunnerSearch struct {
	client  *Client
	at      Place
	present uint64 // The inode that has the place now.
	way     string // It begins with the place's name.
	limit   int
	seen    map[uint64]occupant
	found   map[uint64]Forerunner // Both are by sequence.
}

// occupant is what a snapshot has at the place: an inode, or else a parent with that ctime. It is zero if that is unknown.
type occupant struct {
	ino   uint64
	ctime int64
}

// among bisects. It skips the snapshots between two that have the present directory, or the same parent without any.
func (s forerunnerSearch) among(ctx context.Context, snapshots []Snapshot) error {
	if len(snapshots) == 0 || s.hasEnoughBefore(snapshots[0].Sequence) {
		return nil
	}
	var ends [2]occupant
	for i, end := range []Snapshot{snapshots[0], snapshots[len(snapshots)-1]} {
		if _, done := s.seen[end.Sequence]; !done {
			var err error
			s.seen[end.Sequence], err = s.in(ctx, end)
			if lost := end.Remains && errors.Is(err, syscall.EIO); err != nil && !isOutOfSight(err) && !lost {
				return err
			}
		}
		ends[i] = s.seen[end.Sequence]
	}
	if len(snapshots) <= 2 || ends[0] == ends[1] && (ends[0].ino == s.present || ends[0].ctime != 0) {
		return nil
	}
	middle := len(snapshots) / 2
	if err := s.among(ctx, snapshots[:middle+1]); err != nil {
		return err
	}
	return s.among(ctx, snapshots[middle:])
}

func (s forerunnerSearch) hasEnoughBefore(sequence uint64) bool {
	count := 0
	for other := range s.found {
		if other < sequence {
			count++
		}
	}
	return count >= s.limit
}

// in follows the way in one snapshot. A directory on it that lives on elsewhere has taken its past along.
func (s forerunnerSearch) in(ctx context.Context, snapshot Snapshot) (first occupant, _ error) {
	dir := Node{Snapshot: snapshot.Sequence, Ino: s.at.Dir.Ino}
	for name := range strings.SplitSeq(s.way, "/") {
		then, err := s.client.Lookup(ctx, Place{dir, name})
		if first.ino == 0 && errors.Is(err, syscall.ENOENT) {
			parent, err := s.client.Stat(ctx, dir, Recent)
			return occupant{ctime: parent.Ctime}, err
		} else if err != nil {
			return first, err
		}
		if dir = then.Node; first.ino == 0 {
			first.ino = dir.Ino
		}
		if !dir.IsDir() || dir.Ino == s.present {
			return first, nil
		}
		if now, err := s.client.Stat(ctx, Node{Ino: dir.Ino}, Latest); now.Links > 0 || err != nil && !isOutOfSight(err) {
			return first, err
		}
	}
	s.found[snapshot.Sequence] = Forerunner{snapshot, s.at.Dir, s.way}
	return first, nil
}
