package engine

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scrubAll makes a pass with a new scrubber for each step, as if the store kept restarting.
func (r *rig) scrubAll(step int64) (suspects []ID) {
	for s := r.NewScrubber(r.BeginScrub()); !s.Done(); s = r.NewScrubber(s.ScrubPlace) {
		_, found, err := s.Step(step)
		must(r.t, err)
		for _, held := range found {
			suspects = append(suspects, held.ID)
		}
	}
	slices.SortFunc(suspects, func(a, b ID) int { return int(a.Number) - int(b.Number) })
	return suspects
}

func TestAScrubReadsManyVersionsAtOnce(t *testing.T) {
	reads := 0
	r := newRig(t, injecting(vfs.NewMem(), func(kind, _ string) error {
		if kind == "read segment" {
			reads++
		}
		return nil
	}), "", 0)
	for range 1024 {
		r.create(3000)
	}
	if suspects := r.scrubAll(1 << 20); reads != 4 || suspects != nil {
		t.Errorf("4 MiB took %d reads, and %v seem unsound", reads, suspects)
	}
}

func TestAScrubFindsEveryUserOfARottenBlob(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	var bases []ID
	for range 4 {
		bases = append(bases, r.create(3*blockSize))
		must(t, r.append(&appending{}))
	}
	patch := func(base ID) ID { return r.write(base, 3*blockSize, 3*blockSize, Range{0, blockSize}) }
	want := []ID{bases[0], bases[1], patch(bases[1]), patch(bases[2])}
	patch(bases[3])
	r.drop(bases[2], bases[3])
	for id := range segmentID(3) {
		r.flip(r.segmentPath(id+1), 2*blockSize+1000)
	}
	r.flip(r.segmentPath(4), 1000) // Nothing uses this block any more.
	if got := r.scrubAll(MaxScrubStep); !slices.Equal(got, want) {
		t.Errorf("the suspects are %v; want %v", got, want)
	}
}
