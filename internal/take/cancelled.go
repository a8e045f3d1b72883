package take

import (
	"context"
	"fmt"
	"slices"
)

// reviewCancelled is Review for a shot that has no take but cancelled ones. It returns nil, so that the shot is judged
// as any other, unless one of them has left a file that it never accepted. That may be a whole checkpoint.
func (s Reader) reviewCancelled(ctx context.Context, all Takes) (*Review, error) {
	for _, t := range all {
		files, err := s.lookAtAll(ctx, t.partsOf(t.frames, anyOutput))
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(files, func(f file) bool { return f.Stamp.Take == t.ID && !f.isAccepted() }); i >= 0 {
			fault := fmt.Sprintf("it has left files that no task has accepted, such as %q", files[i].path)
			status, err := s.Judge(ctx, t, Records)
			return &Review{Verdict: "unsafe", Takes: []*Status{status}, Faults: []string{fault}}, err
		}
	}
	return nil, nil
}
