package take

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Review is the verdict on a shot in a snapshot.
type Review struct {
	Safe    bool      `json:"ready"`
	Verdict string    `json:"verdict"` // "safe" or "unsafe".
	Takes   []*Status `json:"takes"`
	// Faults are further reasons why it is not safe.
	Faults []string `json:"faults,omitempty"`
	// LeftOut has the names of the newest takes of other outputs.
	LeftOut []string `json:"left_out,omitempty"`

	outdated Takes
}

// Wish is what a Review must find beyond safe takes.
type Wish struct {
	// Options are those of the survey. Besides, each output must have their Range, and each take must have begun after their Since.
	frames.Options

	Snapshot string // Its name in the shot's .snap. If that is a take's, the takes that share no output with that one are left out.
	// ShotRange, if set, returns the frames.RangeAttribute that applies to the snapshot, or "". It stands in for Range, unless the snapshot is a take's.
	ShotRange func() (string, error)
	// Survey looks at the shot in the snapshot. It is nil only if the caller has had the files surveyed already.
	Survey func(frames.Options) (*frames.Report, error)
}

// declaredRange returns nil if the shot has none.
func (w Wish) declaredRange() (*frames.Set, error) {
	if w.ShotRange == nil {
		return nil, nil
	}
	declared, err := w.ShotRange()
	if declared = strings.TrimSpace(declared); err != nil || declared == "" || strings.EqualFold(declared, frames.Ignore) {
		return nil, err
	}
	return frames.ParseSet(declared)
}

// newest returns the newest take of each output that is not cancelled, oldest first. A fix has the outputs of what it fixes too.
func (all Takes) newest() (newest Takes) {
	seen := map[string]bool{}
	for _, t := range slices.Backward(all) {
		if t.Cancelled {
			continue
		}
		known := len(seen)
		for _, p := range t.parts() {
			seen[p.Pattern] = true
		}
		if len(seen) > known {
			newest = append(newest, t)
		}
	}
	slices.Reverse(newest)
	return newest
}

func (t *Take) sharesOutputWith(other *Take) bool {
	theirs := other.parts()
	return slices.ContainsFunc(t.parts(), func(p part) bool {
		return slices.ContainsFunc(theirs, func(q part) bool { return p.isLike(q.Output) })
	})
}

// Review judges a shot in a snapshot by the newest take of each output, and then the rest of it. The result is nil if no take has a say.
func (s Reader) Review(ctx context.Context, wish Wish) (*Review, error) {
	all, err := s.Takes()
	if err != nil {
		return nil, err
	}
	r, err := s.reviewTakes(ctx, all, wish)
	if err != nil || r == nil || !r.Safe || wish.Survey == nil {
		return r, err
	}
	if err := s.reviewRest(ctx, r, all, wish); err != nil {
		return nil, err
	}
	r.conclude()
	return r, nil
}

func (s Reader) reviewTakes(ctx context.Context, all Takes, wish Wish) (_ *Review, err error) {
	judged, own := all.newest(), all.Named(wish.Snapshot)
	if len(judged) == 0 {
		return s.reviewCancelled(ctx, all)
	}
	r := &Review{Safe: true, Verdict: "safe"}
	if own != nil {
		judged, r.LeftOut = judged.around(own)
	} else if wish.Range == nil {
		if wish.Range, err = wish.declaredRange(); err != nil {
			return nil, err
		}
	}
	for _, t := range judged {
		status, err := s.Judge(ctx, t, Contents)
		if err != nil {
			return nil, err
		}
		r.Takes, r.Safe = append(r.Takes, status), r.Safe && status.Safe
		if r.Faults = append(r.Faults, t.lacking(wish.Range)...); !t.Begun.After(wish.Since) {
			r.Faults = append(r.Faults, fmt.Sprintf("take %q began before --since", t.Name))
		}
		if faults := all.outdated(t); own == nil && len(faults) > 0 {
			r.Faults, r.outdated = append(r.Faults, faults...), append(r.outdated, t)
		}
	}
	r.conclude()
	return r, nil
}

func (r *Review) conclude() {
	if !r.Safe || len(r.Faults) > 0 {
		r.Safe, r.Verdict = false, "unsafe"
	}
}

// FirstFault returns "" if it is safe.
func (r *Review) FirstFault() string {
	for _, status := range r.Takes {
		if status.Void != "" {
			return fmt.Sprintf("take %s: %s", status.Name, status.Void)
		}
		if len(status.Problems) > 0 {
			p := status.Problems[0]
			return fmt.Sprintf("take %s: %s %s: %s", p.Take, p.Output, p.Frames, p.Fault)
		}
	}
	return cmp.Or(r.Faults...)
}

// around returns a take with those that share an output with it, and the names of the rest.
func (all Takes) around(own *Take) (related Takes, others []string) {
	related = Takes{own}
	for _, t := range all {
		if !t.sharesOutputWith(own) {
			others = append(others, t.Name)
		} else if !slices.Contains(t.history(), own) {
			related = append(related, t)
		}
	}
	return related, others
}

// lacking tells of the first output that does not have all the wanted frames, as with a test of every tenth.
func (t *Take) lacking(wanted *frames.Set) []string {
	if wanted == nil {
		return nil
	}
	has := map[string]int64{}
	for _, p := range t.parts() {
		for _, frame := range p.frames {
			if wanted.Runs().Has(frame) {
				has[p.Pattern]++
			}
		}
	}
	var count int64
	for _, run := range wanted.Runs() {
		count += run[1] - run[0] + 1
	}
	for _, p := range t.parts() {
		if has[p.Pattern] != count {
			return []string{fmt.Sprintf("take %q does not have all of the frames %s for %s", t.Name, wanted, p.Pattern)}
		}
	}
	return nil
}

// HasProblemIn reports whether a take is void, or is outdated or lacks files in an output whose pattern has some prefix.
func (r *Review) HasProblemIn(prefix string) bool {
	return slices.ContainsFunc(r.outdated, func(t *Take) bool { return t.writesIn(prefix) }) || slices.ContainsFunc(r.Takes, func(s *Status) bool {
		return s.Void != "" || slices.ContainsFunc(s.Problems, func(p Problem) bool { return strings.HasPrefix(p.Output, prefix) })
	})
}
