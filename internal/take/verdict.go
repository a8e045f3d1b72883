package take

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Subject is a directory to be judged: a shot, or one above or below shots, or one that has nothing to do with takes.
type Subject struct {
	Name     string // For errors.
	Ino      uint64
	Snapshot client.Snapshot // Zero for the live tree.
	Source   Source
	Above    []Ancestor // The parent comes first.
	Survey   func(frames.Options) (*frames.Report, error)
}

// Ancestor is a directory above a Subject, as its live path has them.
type Ancestor struct {
	Child  string // The next name on the way down.
	Source Source
	// IsHeld says that the Source shows it in the Subject's snapshot. Otherwise that shows it live.
	IsHeld bool
	// HasOther says that in the snapshot, Child does not lead to the directory that it leads to now.
	HasOther bool
	// IsSticky says that some who may declare takes there have no power over what lies below.
	IsSticky bool
}

// Wish is what a verdict must find.
type Wish struct {
	// Options are those of the survey. Besides, each output must have their Range, and each take must have begun after their Since.
	frames.Options

	// Whole judges all the takes, also in one take's own snapshot.
	Whole bool
}

// Verdict is that on a Subject.
type Verdict struct {
	// Review is set if takes decide: if the directory is a shot, or if a take keeps it from being complete.
	Review *Review
	// Report is the survey. Of a shot it has only the files that no take declares.
	Report *frames.Report
	IsShot bool
	// IsTakesOwn says that the snapshot was judged as one take's: without the takes of other outputs, and without the shot's range.
	IsTakesOwn bool
}

// Ready reports whether it is safe to review, or else complete.
func (v *Verdict) Ready() bool {
	if v.Review != nil {
		return v.Review.Safe
	}
	return v.Report.Ready
}

// judgement is one call of Judge.
type judgement struct {
	*tree
	Wish

	subject Subject
	dir     string                 // The subject's prefix.
	ranges  map[string]*frames.Set // Has each shot that the survey has come across.
	faults  []string
}

// Judge gives the verdict on a directory. A shot with takes can be safe: all the takes' files in it must be, and the rest
// must be complete. Any other directory can be complete, and only if the takes' files in it are safe, whichever shot declares them.
// It reads every byte before it calls anything ready, unless the wish is for names or ends only.
func Judge(ctx context.Context, subject Subject, wish Wish) (*Verdict, error) {
	j := newJudgement(subject, wish)
	own, err := j.load(j.dir)
	if err != nil {
		return nil, err
	} else if err := j.loadAncestors(ctx, len(own.jobs()) > 0); err != nil {
		return nil, err
	}
	v := &Verdict{IsShot: len(own.jobs()) > 0, IsTakesOwn: j.ownTake() != nil}
	if v.Report, err = subject.Survey(j.surveyOptions(ctx, v.IsShot)); err != nil {
		return nil, err
	}
	review, err := j.review(ctx)
	if err != nil {
		return nil, err
	}
	if v.IsShot && review.Safe {
		review.addRest(v.Report, wish.Mixed)
	}
	// A survey that finds a fault says more than the takes below would.
	if isOwn := len(own) > 0; v.IsShot || !review.Safe && (isOwn || v.Report.Ready) {
		v.Review = review
	}
	return v, nil
}

// Declares reports whether a take, of whichever shot, declares any of some paths from the subject.
func (s Subject) Declares(paths []string) (bool, error) {
	j := newJudgement(s, Wish{})
	for _, p := range paths {
		if declarers, err := j.declarersOf(j.dir + p); err != nil || len(declarers) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

func newJudgement(subject Subject, wish Wish) *judgement {
	j := &judgement{Wish: wish, subject: subject, ranges: map[string]*frames.Set{}}
	sources := grafted{Source: subject.Source}
	for _, above := range slices.Backward(subject.Above) {
		sources.grafts = append(sources.grafts, graft{j.dir, above.Source})
		j.dir += above.Child + "/"
	}
	sources.grafts = append(sources.grafts, graft{j.dir, subject.Source})
	slices.Reverse(sources.grafts)
	j.tree = NewReader(path.Join(subject.Name, strings.Repeat("../", len(subject.Above))), sources).tree()
	held := 0
	for held < len(subject.Above) && subject.Above[held].IsHeld {
		held++
	}
	j.held, j.moment = sources.grafts[held].prefix, subject.Snapshot.Created
	return j
}

// loadAncestors notes a fault for each whose takes may concern the subject, and cannot be judged. It passes over those
// if the subject can do without them. Their unaccepted frames are then unchecked all the same.
func (j *judgement) loadAncestors(ctx context.Context, canDoWithout bool) error {
	prefix, isMoved := j.dir, false
	for _, above := range j.subject.Above {
		prefix, isMoved = strings.TrimSuffix(prefix, above.Child+"/"), isMoved || above.HasOther
		all, err := j.load(prefix)
		if err == nil && above.IsSticky {
			all, err = j.unlessStrangers(ctx, all)
			j.shots[prefix] = all
		}
		switch {
		case isUnreadable(err) && (canDoWithout || above.IsSticky):
			j.shots[prefix] = nil
		case isUnreadable(err):
			j.shots[prefix], j.faults = nil, append(j.faults, fmt.Sprint("it is unchecked, since the takes of a shot above it cannot be read: ", err))
		case err != nil:
			return err
		case isMoved && len(all) > 0 && !canDoWithout:
			j.faults = append(j.faults, "it is unchecked, since it has been moved within a shot that has takes: check that shot, or take a new snapshot")
		}
		concerns := func(t *Take) bool { return len(within(t.own(), j.dir)) > 0 }
		if j.subject.Snapshot.Sequence == 0 && slices.ContainsFunc(all, concerns) { // All of a live shot can be seen.
			j.held = prefix
		}
	}
	return nil
}

// unlessStrangers returns an ancestor's takes only if any of them has written or accepted a file in the subject, which takes the right to.
func (j *judgement) unlessStrangers(ctx context.Context, all Takes) (Takes, error) {
	for _, t := range all {
		files, err := j.lookAtAll(ctx, within(t.own(), j.dir))
		if err != nil || slices.ContainsFunc(files, func(f file) bool { return all.makerOf(f) != nil }) {
			return all, err
		}
	}
	return nil, nil
}

// surveyOptions load each shot that the survey comes across. That of a shot leaves the declared files to the takes.
func (j *judgement) surveyOptions(ctx context.Context, isShot bool) frames.Options {
	options := j.Options
	var declared uint64
	if j.GoOn != nil { // A limit on names is not for those that the takes have.
		options.GoOn = func(names uint64) error { return j.GoOn(names - min(names, declared)) }
	}
	options.Unaccepted = j.unaccepted
	options.Takes = func(dir string, wanted *frames.Set) (*frames.Declared, error) {
		prefix := prefixOf(path.Join(j.dir, dir))
		all, err := j.load(prefix)
		if j.ranges[prefix] = wanted; err != nil || !isShot {
			return nil, err
		}
		for _, job := range all.jobs() {
			for _, p := range job.parts {
				declared += uint64(len(p.frames))
			}
		}
		if dir == "." {
			all = j.takes()
		}
		return j.declared(ctx, all, prefix)
	}
	return options
}

// unaccepted is frames.Options.Unaccepted.
func (j *judgement) unaccepted(paths []string) (found []string, _ error) {
	files := make([]file, len(paths))
	for i, p := range paths {
		files[i].path = j.dir + p
	}
	all, err := j.takes(), j.fill(files)
	for _, f := range files {
		if f.Stamp.Take != 0 && f.Acceptance.Receipt == 0 && all.withID(f.Stamp.Take) == nil {
			found = append(found, f.path[len(j.dir):])
		}
	}
	return found, err
}

// declared returns the paths in a directory that some takes answer for, or have given up. It is nil if all are cancelled.
func (j *judgement) declared(ctx context.Context, all Takes, prefix string) (*frames.Declared, error) {
	var standing []part
	for _, job := range all.jobs() {
		standing = append(standing, within(job.parts, prefix)...)
	}
	if len(standing) == 0 {
		return nil, nil
	}
	givenUp, err := j.givenUp(ctx, all, prefix)
	declared := &frames.Declared{Has: func(file string, mtime int64) bool {
		since, isGivenUp := givenUp[prefix+file]
		return isGivenUp && mtime >= since || slices.ContainsFunc(standing, func(p part) bool { return p.has(prefix + file) })
	}}
	for _, p := range standing {
		declared.Outputs = append(declared.Outputs, frames.Output(strings.TrimPrefix(p.take.home+p.Pattern, prefix)))
	}
	return declared, err
}

// givenUp returns the files that only cancelled takes declare, unless their take's output has frames from elsewhere. Each has the
// mtime from which on it is left out: what had a missing file's name before its take began is no more given up than any other pass.
func (j *judgement) givenUp(ctx context.Context, all Takes, prefix string) (map[string]int64, error) {
	const always = -1 << 63
	isOthers := func(f file) bool {
		maker := all.makerOf(f)
		return f.Ino != 0 && (maker == nil || !maker.Cancelled)
	}
	paths := map[string]int64{}
	for _, t := range slices.Backward(all) {
		if !t.Cancelled {
			continue
		}
		for _, p := range within(t.own(), prefix) {
			for _, other := range all {
				if !other.Cancelled {
					_, p.frames = p.splitBy(other)
				}
			}
			files, err := j.lookAtAll(ctx, []part{p})
			if err != nil {
				return nil, err
			} else if slices.ContainsFunc(files, isOthers) {
				continue
			}
			for _, f := range files {
				if paths[f.path] = always; f.Ino == 0 {
					paths[f.path] = t.Begun.UnixNano()
				}
			}
		}
	}
	return paths, nil
}
