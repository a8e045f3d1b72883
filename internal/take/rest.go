package take

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Takes answer only for what they declare. The rest of a shot must be complete as one without takes, and the shots in it safe.

// reviewRest adds to the faults of a review that has none.
func (s Reader) reviewRest(ctx context.Context, r *Review, all Takes, wish Wish) error {
	options := wish.Options
	var accepted uint64
	count := func(review *Review) {
		for _, status := range review.Takes {
			accepted += uint64(status.Files)
		}
	}
	if count(r); wish.GoOn != nil { // A limit on names is not for those that the takes have.
		options.GoOn = func(names uint64) error { return wish.GoOn(names - min(names, accepted)) }
	}
	options.Takes = func(dir string, wanted *frames.Set) (frames.Declared, error) {
		if dir == "." {
			return s.declared(ctx, all)
		}
		inner := NewReader(path.Join(s.name, dir), within{s.source, dir})
		takes, err := inner.Takes()
		if err != nil {
			return nil, err
		}
		review, err := inner.reviewTakes(ctx, takes, Wish{Options: frames.Options{Range: wanted, Since: wish.Since}})
		if err != nil || review == nil {
			return nil, err
		} else if count(review); !review.Safe {
			r.Faults = append(r.Faults, fmt.Sprintf("the shot %q in it is not safe: %s", dir, review.FirstFault()))
		}
		return inner.declared(ctx, takes)
	}
	report, err := wish.Survey(options)
	if err != nil {
		return err
	}
	for _, lack := range report.Lacks(options.Mixed) {
		r.Faults = append(r.Faults, "no take declares "+lack)
	}
	if report.Partial {
		r.Faults = append(r.Faults, "too many of its files are in no take for all to be checked")
	}
	return nil
}

// declared returns the paths that the takes answer for, or have given up.
func (s Reader) declared(ctx context.Context, all Takes) (frames.Declared, error) {
	var standing []frames.Output
	for _, t := range all {
		for _, o := range t.Outputs {
			if !t.Cancelled && !slices.Contains(standing, frames.Output(o.Pattern)) {
				standing = append(standing, frames.Output(o.Pattern))
			}
		}
	}
	givenUp, err := s.givenUp(ctx, all, standing)
	return func(path string) bool {
		return givenUp[path] || slices.ContainsFunc(standing, func(o frames.Output) bool { return o.Has(path) })
	}, err
}

// givenUp returns the files that only cancelled takes declare, unless their take's output has frames from elsewhere.
func (s Reader) givenUp(ctx context.Context, all Takes, standing []frames.Output) (map[string]bool, error) {
	isOthers := func(f file) bool {
		writer := all.withID(f.Stamp.Take)
		return f.Ino != 0 && (writer == nil || !writer.Cancelled)
	}
	paths := map[string]bool{}
	for _, t := range all {
		for _, p := range t.partsOf(t.frames, func(o Output) bool { return !slices.Contains(standing, frames.Output(o.Pattern)) }) {
			files, err := s.lookAtAll(ctx, []part{p})
			if err != nil {
				return nil, err
			} else if slices.ContainsFunc(files, isOthers) {
				continue
			}
			for _, f := range files {
				paths[f.path] = true
			}
		}
	}
	return paths, nil
}

// within is the Source of a shot that lies in another.
type within struct {
	Source
	dir string
}

func (w within) Names(dir string) ([]string, error) { return w.Source.Names(path.Join(w.dir, dir)) }

func (w within) ReadFile(name string, use func(io.Reader) error) error {
	return w.Source.ReadFile(path.Join(w.dir, name), use)
}

func (w within) Files(dir string, names []string) ([]control.File, error) {
	return w.Source.Files(path.Join(w.dir, dir), names)
}

func (w within) Tree() frames.Tree { return treeWithin{w.Source.Tree(), w.dir} }

// treeWithin has only the methods that a Source needs.
type treeWithin struct {
	frames.Tree
	dir string
}

func (t treeWithin) Read(name string, use func(frames.File) error) error {
	return t.Tree.Read(path.Join(t.dir, name), use)
}

func (t treeWithin) Probe(name string, offset uint64) error {
	return t.Tree.Probe(path.Join(t.dir, name), offset)
}
