package take

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// A comp reads the frames of other takes. If those have not all been delivered, it is told so as early as can be:
// when it begins if its input is plainly for those frames, and otherwise when a task reads or misses one.

// Awaited is some frames of another take that an input lacks.
type Awaited struct {
	Take    string `json:"take"`
	ID      uint64 `json:"id,string"`
	Shot    string `json:"shot"` // From the reader's.
	Pattern string `json:"pattern"`
	Frames  string `json:"frames"`
	// HasMissing says that some are not there at all, so that a listing lacks them.
	HasMissing bool `json:"has_missing,omitempty"`
}

// noteSources fills in an input's Takes and Awaited, from the shots at and above it. It fails if a take is not safe there,
// unless the input is a take's snapshot or has some of the new take's own outputs, as a scene's directory may.
func (b *beginning) noteSources(ctx context.Context, input *Input, r Request) error {
	dir := path.Join(b.shot.path, input.Path)
	var snapshot client.Snapshot
	if input.Snapshot != "" {
		var err error
		if snapshot, err = r.FindSnapshot(control.Subject{Dir: dir}, input.Snapshot); err != nil {
			return err
		}
	}
	subject, release, err := Mounted(dir, snapshot)
	if err != nil {
		return err
	}
	defer release()
	j := newJudgement(subject, Wish{})
	if err := j.loadAncestors(ctx, true); err != nil {
		return err
	} else if _, err := j.load(j.dir); err != nil {
		return err
	}
	all := j.takes()
	mayLack := all.Named(input.Snapshot) != nil || slices.ContainsFunc(b.Outputs, func(o Output) bool {
		return strings.HasPrefix(path.Join(b.shot.path, o.Pattern), dir+"/")
	})
	for _, job := range all.jobs() {
		source, parts := job.newest, within(job.parts, j.dir)
		shot, err := filepath.Rel(b.shot.path, path.Join(j.name, source.home))
		if err != nil {
			return err
		} else if len(parts) == 0 || shot == "." && b.sharesSequenceWith(parts) {
			continue
		}
		var awaited []Awaited
		if mayLack {
			awaited, err = j.awaited(ctx, parts, shot)
		} else {
			err = j.checkSafe(ctx, source, parts)
		}
		if err != nil {
			return err
		}
		if input.Awaited = append(input.Awaited, awaited...); shot == "." {
			input.Takes = append(input.Takes, source.Name)
		}
	}
	return nil
}

// sharesSequenceWith takes parts of the same shot, whatever tree they were found in.
func (t *Take) sharesSequenceWith(parts []part) bool {
	own := t.parts()
	return slices.ContainsFunc(parts, func(p part) bool { return shareSequence(own, []part{{t, p.Output, p.frames}}) })
}

func (t *tree) checkSafe(ctx context.Context, source *Take, parts []part) error {
	status, err := t.status(ctx, source, parts, Records)
	if err == nil && !status.Safe {
		return fmt.Errorf("it has frames of take %q, which is not safe there: begin after 'realmfs take wait', or name a take's snapshot, as DIR@TAKE", source.Name)
	}
	return err
}

// awaited returns those of some frames that their takes have not accepted.
func (t *tree) awaited(ctx context.Context, parts []part, shot string) (all []Awaited, _ error) {
	for _, p := range parts {
		files, err := t.lookAtAll(ctx, []part{p})
		if err != nil {
			return nil, err
		}
		var lacking []int64
		hasMissing := false
		for _, f := range files {
			if !f.isAccepted() {
				lacking, hasMissing = append(lacking, f.frame), hasMissing || f.Ino == 0
			}
		}
		if slices.Sort(lacking); len(lacking) > 0 {
			all = append(all, Awaited{p.take.Name, p.take.ID, shot, p.Pattern, formatFrames(lacking), hasMissing})
		}
	}
	return all, nil
}

// awaitedFrom returns the name of the take that had yet to deliver a file which a task has opened, or missed by its name or in a listing, or "".
func (t *Take) awaitedFrom(way string, f control.Opened) string {
	for _, input := range t.Inputs {
		for _, a := range input.Awaited {
			if f.IsListing {
				if a.HasMissing && way == path.Join(a.Shot, (Output{Pattern: a.Pattern}).dir()) {
					return a.Take
				}
			} else if local, has := a.has(way, f.IsMissing); has && f.Receipt != (&Take{ID: a.ID}).receipt(local) {
				return a.Take
			}
		}
	}
	return ""
}

// has also returns the path from the other take's shot. What is missing may be a frame's own directory.
func (a Awaited) has(way string, isMissing bool) (local string, _ bool) {
	depth := strings.Count(way, "/") + 1
	names := strings.Split(path.Join(a.Shot, a.Pattern), "/")
	if len(names) < depth || len(names) > depth && !isMissing {
		return "", false
	}
	frame, found := frames.Output(path.Join(names[:depth]...)).Frame(way)
	if !found {
		return "", false
	}
	lacking, err := frames.ParseSet(a.Frames)
	all := strings.Split(way, "/")
	return path.Join(all[max(0, depth-1-strings.Count(a.Pattern, "/")):]...), err == nil && lacking.Runs().Has(frame)
}
