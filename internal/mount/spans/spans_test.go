package spans

import (
	"math/rand/v2"
	"testing"
)

func TestSpansAgreeWithABitmap(t *testing.T) {
	const size = 40
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Span {
		start := random.Uint64N(size)
		return Span{start, min(start+1+random.Uint64N(8), size)}
	}
	var set Set
	var want [size]bool
	for step := range 5000 {
		s, adding := draw(), random.IntN(2) == 0
		if adding {
			set.Add(s)
		} else {
			set.Remove(s)
		}
		for i := s.Start; i < s.End; i++ {
			want[i] = adding
		}
		var free [size]bool
		asked := draw()
		for _, gap := range set.Gaps(asked) {
			for i := gap.Start; i < gap.End; i++ {
				free[i] = true
			}
		}
		for i := range uint64(size) {
			if free[i] != (asked.Start <= i && i < asked.End && !want[i]) {
				t.Fatalf("step %d: %v has gaps %v in %v", step, set, set.Gaps(asked), asked)
			}
		}
	}
}
