package copier

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Changes say all that differs between the destination, which is the old tree, and the
// source, which is the new one. The top is ".".
type Changes struct {
	Removed []string          // Paths in the old tree.
	Renamed map[string]string // From the path in the old tree to that in the new.
	// NewDirs has the directories of the new tree that were added or renamed.
	NewDirs map[string]bool
	// Visit lists what was added or changed, and each directory whose entries have changed.
	Visit []string
	// Patches has the regular files that were changed, each with the parts that differ, in order.
	Patches map[string][]Extent
	// Linked has another name of each file that has gained a hard link.
	Linked []string
}

// ErrNotApplied means that the destination did not allow the changes. Copy can still mend it.
var ErrNotApplied = errors.New("the destination could not be rearranged")

// Apply is Copy for a caller that knows the differences, and looks at nothing else.
func (c *Copier) Apply(ctx context.Context, changes Changes) error {
	if err := c.Rearrange(ctx, changes); err != nil {
		return err
	}
	// The names that a file already has come first, so that a new one becomes a link and not a copy.
	if len(changes.Linked) > 0 {
		(&walk{Copier: c, only: byDirectory(changes.Linked), patches: changes.Patches, leavesRecords: true}).run(ctx)
	}
	(&walk{Copier: c, only: byDirectory(slices.Concat(changes.Visit, changes.Linked)), patches: changes.Patches}).run(ctx)
	return c.finish(ctx)
}

// Rearrange carries out only the removals and the renames.
func (c *Copier) Rearrange(ctx context.Context, changes Changes) error {
	r := rearrangement{Copier: c, Changes: changes, staging: temporaryName(), staged: map[string]string{}, marked: map[identity]bool{}}
	if err := r.run(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNotApplied, err)
	}
	return nil
}

// byDirectory lists the names on the way to some paths.
func byDirectory(paths []string) map[string][]string {
	names, seen := map[string][]string{}, map[string]bool{".": true}
	for _, p := range paths {
		for ; !seen[p]; p = path.Dir(p) {
			seen[p] = true
			names[path.Dir(p)] = append(names[path.Dir(p)], path.Base(p))
		}
	}
	return names
}

// rearrangement carries out the removals and the renames. Renames can form chains and
// cycles, so everything first leaves its old place, from the bottom up, and then goes to
// its new one, from the top down. Each step therefore finds its path as the changes name it.
type rearrangement struct {
	*Copier
	Changes
	staging string            // Holds what is being renamed while its new name is not yet free.
	staged  map[string]string // Where things are for now, by their new paths.
	marked  map[identity]bool // See markWay.
}

func (r *rearrangement) run(ctx context.Context) error {
	if err := r.leaveOldPlaces(ctx); err != nil {
		return err
	}
	if len(r.staged) == 0 {
		return nil
	}
	for _, to := range slices.Sorted(maps.Keys(r.staged)) {
		if err := r.makeDirs(path.Dir(to)); err != nil {
			return err
		}
		if err := r.rename(r.staged[to], to); err != nil {
			return err
		}
	}
	return retry(func() error { return unix.Unlinkat(r.destination.fd(), r.staging, unix.AT_REMOVEDIR) })
}

func (r *rearrangement) leaveOldPlaces(ctx context.Context) error {
	removed := slices.Sorted(slices.Values(r.Removed))
	leaving := slices.AppendSeq(slices.Clone(removed), maps.Keys(r.Renamed))
	slices.Sort(leaving)
	for _, from := range slices.Backward(leaving) {
		to, renamed := r.Renamed[from]
		err := ctx.Err()
		switch {
		case err != nil:
		case renamed:
			err = r.move(from, to)
		case !has(removed, path.Dir(from)): // Otherwise it goes with its directory.
			err = r.inParent(from, func(dir *node, _ string) error { return r.remove(ctx, dir, from, Within{}) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// move goes straight to the new name if that is free, and is in a directory that stays where it is.
func (r *rearrangement) move(from, to string) error {
	r.renamed.Add(1)
	settled := true
	for dir := path.Dir(to); dir != "."; dir = path.Dir(dir) {
		settled = settled && !r.NewDirs[dir]
	}
	if settled && from != to {
		if err := r.rename(from, to); !errors.Is(err, unix.EEXIST) {
			return err
		}
	}
	if err := r.makeDirs(r.staging); err != nil {
		return err
	}
	r.staged[to] = path.Join(r.staging, strconv.Itoa(len(r.staged)))
	return r.rename(from, r.staged[to])
}

func (r *rearrangement) rename(from, to string) error {
	return r.inParent(from, func(oldDir *node, oldName string) error {
		return r.inParent(to, func(newDir *node, newName string) error {
			return retry(func() error { return unix.Renameat2(oldDir.fd(), oldName, newDir.fd(), newName, unix.RENAME_NOREPLACE) })
		})
	})
}

func (r *rearrangement) makeDirs(dir string) error {
	present, err := r.destination.find(dir)
	if !errors.Is(err, unix.ENOENT) {
		present.close()
		return err
	}
	if err := r.makeDirs(path.Dir(dir)); err != nil {
		return err
	}
	return r.inParent(dir, func(parent *node, name string) error {
		return retry(func() error { return unix.Mkdirat(parent.fd(), name, 0o700) })
	})
}

func (r *rearrangement) inParent(p string, act func(dir *node, name string) error) error {
	dir, err := r.destination.find(path.Dir(p))
	if err != nil {
		return err
	}
	defer dir.close()
	r.markWay(path.Dir(p))
	return act(dir, path.Base(p))
}
