package console

import (
	"cmp"
	"context"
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
type stepper func() error

func unpaced() error { return nil }

// upTo returns a frames.Options.GoOn that ends a survey beyond some number of names.
func upTo(limit uint64, goOn stepper) func(uint64) error {
	return func(names uint64) error {
		if names > limit {
			return frames.ErrEnough
		}
		return goOn()
	}
}

// takeSource is a take.Source.
type takeSource struct {
	snapshotTree
	goOn stepper
}

// sourceOf shows the live directory if the subject has the zero snapshot.
func sourceOf(ctx context.Context, s subject, goOn stepper) takeSource {
	return takeSource{newSnapshotTree(ctx, s), goOn}
}

// judged returns the subject as take.Judge needs it, which gives the verdict of "realmfs snapshot frames".
func judged(ctx context.Context, s subject, goOn stepper) (take.Subject, error) {
	whole := take.Subject{Name: ".", Ino: s.dir.Ino, Snapshot: s.Snapshot, Source: sourceOf(ctx, s, goOn)}
	whole.Survey = func(options frames.Options) (*frames.Report, error) {
		return frames.Survey(newSnapshotTree(ctx, s), options)
	}
	for below := s; below.dir != client.Root && len(whole.Above) < realm.MaxDepth; {
		_, at, err := s.StatPlace(ctx, below.dir, client.Recent)
		if err != nil || at.Name == "" {
			return whole, cmp.Or(err, error(syscall.ESTALE))
		}
		attr, err := s.Stat(ctx, at.Dir, client.Recent)
		if err != nil {
			return whole, err
		}
		above, ancestor := subject{link: s.link, dir: at.Dir}, take.Ancestor{Child: at.Name, IsSticky: attr.Mode&syscall.S_ISVTX != 0}
		if below.Sequence != 0 && below.dir.Ino != s.Dir {
			if above.Snapshot, err = s.SnapshotBySequence(ctx, at.Dir, s.Sequence); unlessRemoved(err) != nil {
				return whole, err
			}
		}
		if ancestor.IsHeld = above.Sequence != 0; ancestor.IsHeld {
			then, err := s.Lookup(ctx, client.Place{Dir: client.Node{Snapshot: s.Sequence, Ino: at.Dir.Ino}, Name: at.Name})
			if ancestor.HasOther = then.Node.Ino != below.dir.Ino; unlessRemoved(err) != nil {
				return whole, err
			}
		}
		ancestor.Source = sourceOf(ctx, above, goOn)
		whole.Above, below = append(whole.Above, ancestor), above
	}
	return whole, nil
}

// liveTakes gives the progress of a live shot's newest takes.
func liveTakes(ctx context.Context, l *link, r *http.Request) (any, error) {
	dir, err := l.dirOf(ctx, r)
	if err != nil {
		return nil, err
	}
	states, err := take.NewReader(".", sourceOf(ctx, subject{link: l, dir: dir}, unpaced)).Progress(ctx)
	return map[string]any{"takes": states}, err
}

// each visits a directory's entries after a name, for as long as visit says.
func (t takeSource) each(dir, after string, visit func(client.Entry) bool) error {
	node, err := t.dir(path.Clean(dir))
	if err != nil {
		return err
	} else if !node.IsDir() {
		return syscall.ENOTDIR
	}
	for more := true; more; {
		if err := t.goOn(); err != nil {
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
		if err := t.goOn(); err != nil {
			return err
		}
	}
	return t.snapshotTree.Probe(p, offset)
}

// isDeclaration reports whether a path is that of a take's, whatever its name ends in.
func isDeclaration(p string) bool { return strings.Contains("/"+p, "/"+take.Declarations+"/") }
