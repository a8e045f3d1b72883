package mount

import (
	"math/rand/v2"
	"testing"
)

func TestSpansAgreeWithABitmap(t *testing.T) {
	const size = 40
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() span {
		start := random.Uint64N(size)
		return span{start, min(start+1+random.Uint64N(8), size)}
	}
	var set spans
	var want [size]bool
	for step := range 5000 {
		s, adding := draw(), random.IntN(2) == 0
		if adding {
			set.add(s)
		} else {
			set.remove(s)
		}
		for i := s.start; i < s.end; i++ {
			want[i] = adding
		}
		var free [size]bool
		asked := draw()
		for _, gap := range set.gaps(asked) {
			for i := gap.start; i < gap.end; i++ {
				free[i] = true
			}
		}
		for i := range uint64(size) {
			if free[i] != (asked.start <= i && i < asked.end && !want[i]) {
				t.Fatalf("step %d: %v has gaps %v in %v", step, set, set.gaps(asked), asked)
			}
		}
	}
}
