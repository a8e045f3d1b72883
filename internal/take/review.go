package take

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Review is what the takes say of a directory.
type Review struct {
	Safe    bool      `json:"ready"`
	Verdict string    `json:"verdict"` // "safe" or "unsafe".
	Takes   []*Status `json:"takes"`
	// Faults are further reasons why it is not safe.
	Faults []string `json:"faults,omitempty"`
	// LeftOut has the names of the newest takes of other outputs, in a take's own snapshot.
	LeftOut []string `json:"left_out,omitempty"`
}

func (r *Review) add(status *Status) {
	r.Takes = append(r.Takes, status)
	if !status.Safe {
		r.Safe, r.Verdict = false, "unsafe"
	}
	if !status.Safe && status.Shot != "" && filepath.IsLocal(status.Shot) {
		r.refuse("the shot %q in it is not safe: %s", status.Shot, status.FirstFault())
	}
}

func (r *Review) refuse(format string, args ...any) {
	r.Safe, r.Verdict, r.Faults = false, "unsafe", append(r.Faults, fmt.Sprintf(format, args...))
}

// addRest takes the survey of the files that no take declares.
func (r *Review) addRest(report *frames.Report, mayBeMixed bool) {
	for _, lack := range report.Lacks(mayBeMixed) {
		r.refuse("no take declares %s", lack)
	}
	if report.Partial {
		r.refuse("too many of its files are in no take for all to be checked")
	}
}

// HasUnsafeTake reports whether any take is not safe by itself.
func (r *Review) HasUnsafeTake() bool {
	return slices.ContainsFunc(r.Takes, func(s *Status) bool { return !s.Safe })
}

// FirstFault returns "" if it is safe.
func (r *Review) FirstFault() string {
	for _, status := range r.Takes {
		if status.Safe {
			continue
		} else if status.Shot == "" {
			return status.FirstFault()
		}
		return fmt.Sprintf("in %s, %s", status.Shot, status.FirstFault())
	}
	return cmp.Or(r.Faults...)
}

// review judges each job for those of its files that are in the subject.
func (j *judgement) review(ctx context.Context) (*Review, error) {
	r := &Review{Safe: true, Verdict: "safe", Takes: []*Status{}}
	for _, fault := range j.faults {
		r.refuse("%s", fault)
	}
	err := j.reviewJobs(ctx, r)
	if errors.Is(err, fs.ErrPermission) {
		r.refuse("it is unchecked: %v", err)
		return r, nil
	}
	return r, err
}

func (j *judgement) reviewJobs(ctx context.Context, r *Review) error {
	shots, all, own := slices.Sorted(maps.Keys(j.shots)), j.takes().jobs(), j.ownTake()
	if own != nil && !slices.ContainsFunc(all, func(job *job) bool { return job.newest.root() == own.root() }) {
		if err := j.addStatus(ctx, r, own, own.parts()); err != nil {
			return err
		}
	}
	var judged []part
	for _, job := range all {
		t, parts := job.newest, within(job.parts, j.dir)
		later := job.replacedInPartBy(all)
		if len(parts) == 0 || later != nil && isOutside(job.parts, j.ranges[t.home]) { // The shot has been shortened.
			continue
		} else if own != nil && t.home == j.dir && !shareSequence(slices.Concat(job.parts, t.parts()), own.parts()) {
			r.LeftOut = append(r.LeftOut, t.Name)
			continue
		}
		if err := j.addStatus(ctx, r, t, parts); err != nil {
			return err
		}
		if later != nil {
			r.refuse("take %q does not have all of the frames %s for %s, and is no fix of take %q: the two are mixed until you replace all of that one, or cancel it",
				later.Name, t.root().Frames, parts[0].Pattern, t.Name)
		}
		if judged = append(judged, parts...); !t.Begun.After(j.Since) {
			r.refuse("take %q began before --since", t.Name)
		}
	}
	for _, sequence := range sequences(judged) {
		j.reviewSequence(r, sequence, own != nil)
	}
	for _, prefix := range shots {
		if err := j.reviewCancelled(ctx, r, j.shots[prefix]); err != nil {
			return err
		}
	}
	return nil
}

// isOutside takes nil for an unknown range.
func isOutside(parts []part, wanted *frames.Set) bool {
	return wanted != nil && !slices.ContainsFunc(parts, func(p part) bool { return slices.ContainsFunc(p.frames, wanted.Runs().Has) })
}

// ownTake returns the one whose snapshot is judged, or nil.
func (j *judgement) ownTake() *Take {
	if s := j.subject.Snapshot; !j.Whole && s.Dir == j.subject.Ino {
		return j.shots[j.dir].Named(s.Name)
	}
	return nil
}

func (j *judgement) addStatus(ctx context.Context, r *Review, t *Take, parts []part) error {
	depth := Contents
	if j.NamesOnly || j.EndsOnly || !r.Safe {
		depth = Records
	}
	status, err := j.status(ctx, t, parts, depth)
	if err != nil {
		return err
	}
	if t.home != j.dir {
		status.Shot, err = filepath.Rel("/"+j.dir, "/"+t.home)
	}
	r.add(status)
	return err
}

// reviewSequence holds the jobs that share one against each other, and against the range. A take's own snapshot need not have the shot's.
func (j *judgement) reviewSequence(r *Review, parts []part, isTakesOwn bool) {
	last := parts[len(parts)-1]
	for _, p := range parts {
		if a, b := j.shapes[outputOf{p.take, p.Output}], j.shapes[outputOf{last.take, last.Output}]; a != 0 && b != 0 && a != b && p.take.root() != last.take.root() {
			r.refuse("the takes %q and %q differ in the size or the channels of %s", p.take.Name, last.take.Name, p.Pattern)
			break
		}
	}
	wanted := j.ranges[last.take.home]
	if wanted == nil || isTakesOwn && last.take.home == j.dir && j.Range == nil {
		return
	}
	var lacking int64
	for _, run := range wanted.Runs() {
		lacking += run[1] - run[0] + 1
	}
	for _, p := range parts {
		for _, frame := range p.frames {
			if wanted.Runs().Has(frame) {
				lacking--
			}
		}
	}
	if lacking != 0 {
		r.refuse("take %q does not have all of the frames %s for %s", last.take.Name, wanted, last.Pattern)
	}
}

// reviewCancelled lets a shot that has no take but cancelled ones be judged as any other,
// unless one of them has left a file that it never accepted. That may be a whole checkpoint.
func (j *judgement) reviewCancelled(ctx context.Context, r *Review, all Takes) error {
	if slices.ContainsFunc(all, func(t *Take) bool { return !t.Cancelled }) {
		return nil
	}
	for _, t := range all {
		files, err := j.lookAtAll(ctx, within(t.own(), j.dir))
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(files, func(f file) bool { return f.Stamp.Take == t.ID && !f.isAccepted() }); i >= 0 {
			r.refuse("take %q has left files that no task has accepted, such as %q", t.Name, files[i].path[len(t.home):])
			return j.addStatus(ctx, r, t, nil)
		}
	}
	return nil
}

// Progress returns the state of each job to which any of a shot's files belongs, oldest first. It reads no frame.
func (s Reader) Progress(ctx context.Context) (states []*Status, _ error) {
	t := s.tree()
	all, err := t.load("")
	if err != nil {
		return nil, err
	}
	for _, job := range all.jobs() {
		status, err := t.status(ctx, job.newest, job.parts, Records)
		if err != nil {
			return nil, err
		}
		states = append(states, status)
	}
	return states, nil
}
