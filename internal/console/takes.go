package console

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
)

// stepper is called before each listing, and before the reading of each frame. It may wait, or end the work.
type stepper func(reading bool) error

func unpaced(bool) error { return nil }

// upTo returns a frames.Options.GoOn that ends a survey beyond some number of names.
func upTo(limit uint64, goOn stepper) func(uint64) error {
	return func(names uint64) error {
		if names > limit {
			return frames.ErrEnough
		}
		return goOn(false)
	}
}

// takeSource is a take.Source.
type takeSource struct {
	snapshotTree
	goOn stepper
}

// takesOf reads the live directory if the subject has the zero snapshot.
func takesOf(ctx context.Context, s subject, goOn stepper) take.Reader {
	return take.NewReader(".", takeSource{newSnapshotTree(ctx, s), goOn})
}

// reviewTakes gives the verdict of "realmfs snapshot frames" on a shot with takes, or nil. With the snapshot's name
// it leaves out the takes of other outputs, if that is a take's.
func reviewTakes(ctx context.Context, s subject, name string, limit uint64, goOn stepper) (*take.Review, error) {
	declared := func() (string, error) { return newSnapshotTree(ctx, s).Attribute(".", frames.RangeAttribute) }
	survey := func(options frames.Options) (*frames.Report, error) {
		return frames.Survey(newSnapshotTree(ctx, s), options)
	}
	return takesOf(ctx, s, goOn).Review(ctx, take.Wish{Options: frames.Options{GoOn: upTo(limit, goOn)}, Snapshot: name, ShotRange: declared, Survey: survey})
}

// verdictOnTakes returns nil if the shot has none in the snapshot.
func verdictOnTakes(ctx context.Context, s subject, goOn stepper) (*verdict, error) {
	review, err := reviewTakes(ctx, s, s.Name, maxChecked, goOn)
	switch {
	case err != nil || review == nil:
		return nil, err
	case !review.Safe:
		return &verdict{s.Sequence, unsafe, review.FirstFault()}, nil
	case len(review.LeftOut) > 0: // The row stands for the whole shot.
		if review, err = reviewTakes(ctx, s, "", maxChecked, goOn); err != nil {
			return nil, err
		} else if !review.Safe {
			return &verdict{s.Sequence, partlySafe, fmt.Sprintf("Take %s is safe, but %s", s.OwnName(), review.FirstFault())}, nil
		}
	}
	return &verdict{Sequence: s.Sequence, Kind: safe}, nil
}

// liveTakes gives the progress of a live shot's newest takes.
func liveTakes(ctx context.Context, l *link, r *http.Request) (any, error) {
	dir, err := l.dirOf(ctx, r)
	if err != nil {
		return nil, err
	}
	states, err := takesOf(ctx, subject{link: l, dir: dir}, unpaced).Progress(ctx)
	return map[string]any{"takes": states}, err
}

// each visits a directory's entries after a name, for as long as visit says.
func (t takeSource) each(dir, after string, visit func(client.Entry) bool) error {
	node, err := t.dir(path.Clean(dir))
	if err != nil {
		return err
	}
	for more := true; more; {
		if err := t.goOn(false); err != nil {
			return err
		}
		page, err := t.snapshot.List(t.ctx, node, after, 0, true)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if entry.Attr == nil && node.Snapshot != 0 { // The snapshot has been deleted.
				return syscall.ESTALE
			} else if !visit(entry) {
				return nil
			}
			after = entry.Name
		}
		more = page.More
	}
	return nil
}

func (t takeSource) Names(dir string) (names []string, err error) {
	err = t.each(dir, "", func(entry client.Entry) bool {
		names = append(names, entry.Name)
		return true
	})
	return names, err
}

func (t takeSource) ReadFile(p string, use func(io.Reader) error) error {
	return t.Read(p, func(file frames.File) error { return use(io.NewSectionReader(file, 0, file.Size)) })
}

func (t takeSource) Files(dir string, names []string) ([]control.File, error) {
	found := make([]control.File, len(names))
	first, last := names[0], names[len(names)-1]
	err := t.each(dir, first[:len(first)-1], func(entry client.Entry) bool {
		if i, wanted := slices.BinarySearch(names, entry.Name); wanted {
			found[i] = control.FileOf(entry)
		}
		return entry.Name < last
	})
	return found, err
}

func (t takeSource) HasLosses(shards []realm.Shard) (bool, error) {
	for _, shard := range shards {
		if has, err := t.snapshot.HasLosses(t.ctx, shard); has || err != nil {
			return has, err
		}
	}
	return false, nil
}

func (t takeSource) Tree() frames.Tree { return t }

func (t takeSource) Probe(p string, offset uint64) error {
	if offset == 0 {
		if err := t.goOn(true); err != nil {
			return err
		}
	}
	return t.snapshotTree.Probe(p, offset)
}

// isDeclaration reports whether a path is that of a take's, whatever its name ends in.
func isDeclaration(p string) bool { return strings.Contains("/"+p, "/"+take.Declarations+"/") }
