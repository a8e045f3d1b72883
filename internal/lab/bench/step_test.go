package bench

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"
)

// A spoiler changes every byte of a file before it opens it.
type spoiler struct{ Mount }

func (s spoiler) Open(name string, flag int) (File, error) {
	data, err := os.ReadFile(s.at(name))
	for i := range data {
		data[i]++
	}
	if err = errors.Join(err, os.WriteFile(s.at(name), data, 0o644)); err != nil {
		return nil, err
	}
	return s.Mount.Open(name, flag)
}

func TestEveryReadOfAStepIsCheckedOnTheOtherClient(t *testing.T) {
	for scenario, reads := range map[string]int{"saves": 12, "stream": 1, "texture": 5, "tar": 5, "rsync": 5} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			mount := Mount(t.TempDir())
			result, err := Run(t.Context(), Target{Clients: []FS{mount, spoiler{mount}}}, tiny(t, scenario))
			if err != nil || result.Wrong != reads {
				t.Errorf("error %v, or not %d wrong answers: %+v", err, reads, result)
			}
		})
	}
}

func TestListingsMustMatchExactly(t *testing.T) {
	for got, right := range map[string]bool{"b a": true, "a": false, "a a": false, "a b b": false, "a b c": false} {
		if err := sameLines(strings.Fields(got), []string{"a", "b"}); (err == nil) != right {
			t.Errorf("%q gives %v", got, err)
		}
	}
}

func TestAFailedStepHasNoTime(t *testing.T) {
	strangers := Target{Clients: []FS{Mount(t.TempDir()), Mount(t.TempDir())}}
	result, err := Run(t.Context(), strangers, tiny(t, "stream"))
	if err == nil || result.Failed != 1 || len(result.Phases) != 1 {
		t.Errorf("only the write should count: error %v, result %+v", err, result)
	}
}

func TestABurstMultipliesTheRate(t *testing.T) {
	start := time.Now()
	s := schedule{stream: stream{rate: 1000}, random: rand.New(rand.NewPCG(1, 1)), due: start,
		burst: 5, burstFrom: start.Add(time.Second), burstTo: start.Add(2 * time.Second)}
	var perSecond [3]int
	for _, due := s.next(); due.Sub(start) < 3*time.Second; _, due = s.next() {
		perSecond[due.Sub(start)/time.Second]++
	}
	for i, want := range []int{1000, 5000, 1000} {
		if got := perSecond[i]; got < want*9/10 || got > want*11/10 {
			t.Errorf("%d fell due in second %d, want about %d", got, i, want)
		}
	}
}
