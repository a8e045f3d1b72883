package take

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// A comp reads the frames of other takes of its shot. It is only as good as those were, and is outdated with them.

// takesIn returns Input.Takes. It fails if one of them is not safe in the state that the input shows.
// An input that has the whole shot in it says nothing of what the tasks read, and has none.
func (b *beginning) takesIn(ctx context.Context, input Input, r Request) (names []string, _ error) {
	if input.Path == "." || !filepath.IsLocal(input.Path) {
		return nil, nil
	}
	shot := b.shot
	if input.Snapshot != "" {
		snapshot, err := r.FindSnapshot(control.Subject{Dir: shot.path}, input.Snapshot)
		if errors.Is(err, syscall.ENOENT) { // It does not hold the declarations.
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if shot, err = shot.In(snapshot); err != nil {
			return nil, err
		}
		defer shot.Close()
	}
	all, err := shot.Takes()
	if err != nil || all.Named(input.Snapshot) != nil {
		return nil, err
	}
	for _, source := range all.newest() {
		if !source.writesIn(input.Path+"/") || source.sharesOutputWith(b.Take) {
			continue
		}
		status, err := shot.Judge(ctx, source, Records)
		if err != nil {
			return nil, err
		} else if !status.Safe {
			return nil, fmt.Errorf("it has frames of take %q, which is not safe there: begin after 'realmfs take wait', or name a take's snapshot, as DIR@TAKE", source.Name)
		}
		names = append(names, source.Name)
	}
	return names, nil
}

// writesIn reports whether the pattern of any output has a prefix.
func (t *Take) writesIn(prefix string) bool {
	return slices.ContainsFunc(t.parts(), func(p part) bool { return strings.HasPrefix(p.Pattern, prefix) })
}

// outdated tells of the shot's takes that a take has read, where those are no longer the newest.
func (all Takes) outdated(t *Take) (faults []string) {
	newest := all.newest()
	for _, each := range t.history() {
		for _, input := range each.Inputs {
			for _, name := range append([]string{input.Snapshot}, input.Takes...) {
				source := all.Named(name)
				if source != nil && !strings.HasPrefix(input.Path, "..") && !slices.Contains(newest, source) && !source.sharesOutputWith(t) {
					faults = append(faults, fmt.Sprintf("take %q is outdated: it has read take %q, which is no longer the newest", each.Name, source.Name))
				}
			}
		}
	}
	return faults
}
