package copier

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// Action is what a copy would do to one name.
type Action string

// A directory is added or removed with all that is below it.
const (
	Add     Action = "add"
	Replace Action = "replace"
	Change  Action = "change" // Only attributes.
	Remove  Action = "remove"
	Leave   Action = "leave" // Only the destination has it.
)

// preview is a walk that only reads, one name at a time, in order.
type preview struct {
	*Copier
	tell func(action Action, path string)
}

// Preview tells what Copy would do. It leaves out directories that would only get another time.
// The Copier must have been opened with Options.DryRun.
func (c *Copier) Preview(ctx context.Context, tell func(action Action, path string)) error {
	if c.destination == nil {
		tell(Add, ".")
		return nil
	}
	p := preview{c, tell}
	p.fail(".", p.compareDirs(ctx, &directory{path: ".", source: c.source, destination: c.destination}))
	return ctx.Err()
}

func (p preview) compareDirs(ctx context.Context, dir *directory) error {
	if err := errors.Join(p.VolumeOf.keepOut(dir.source, p.destination), p.VolumeOf.keepOut(dir.destination, p.source)); err != nil {
		return err
	}
	names, present, err := dir.list()
	if err != nil {
		return err
	}
	if !hasSameRights(dir.source, dir.destination) {
		p.tell(Change, dir.path)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, present)))) {
		switch place := path.Join(dir.path, name); {
		case ctx.Err() != nil:
			return ctx.Err()
		case !has(present, name):
			p.tell(Add, place)
		case has(names, name):
			p.fail(place, p.compare(ctx, dir, name))
		case p.mayRemove(place):
			p.tell(Remove, place)
		default:
			p.tell(Leave, place)
		}
	}
	return nil
}

// compare is for a name that both directories have.
func (p preview) compare(ctx context.Context, dir *directory, name string) (err error) {
	p.checked.Add(1)
	e := &entry{path: path.Join(dir.path, name)}
	if e.source, err = dir.source.child(name); err != nil {
		return err
	}
	defer e.source.close()
	if e.old, err = dir.destination.child(name); err != nil {
		return err
	}
	defer e.old.close()
	switch {
	case e.source.isDir() && e.old.isDir():
		return p.compareDirs(ctx, &directory{path: e.path, source: e.source, destination: e.old})
	case e.old.isDir() && !p.mayRemove(e.path):
		return errDirInTheWay
	case e.old.kind() != e.source.kind():
		p.tell(Replace, e.path)
		return nil
	}
	same, err := p.sameContents(ctx, e)
	switch {
	case err != nil:
	case !same:
		p.tell(Replace, e.path)
	case !e.looksSame():
		p.tell(Change, e.path)
	}
	return err
}

// openForPreview returns nil for a destination that is yet to be made.
func openForPreview(destination string) (*node, error) {
	top, err := openTop(destination, unix.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // See above.
	}
	return top, err
}
