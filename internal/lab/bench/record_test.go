package bench

import (
	"io"
	"slices"
	"testing"
)

func TestFailuresDoNotHideTheTextOfAWrongAnswer(t *testing.T) {
	var r recorder
	for range 2 * maxProblems {
		r.note(io.ErrUnexpectedEOF)
	}
	r.note(errWrong)
	if !slices.Equal(r.wrong.first, []string{errWrong.Error()}) || len(r.failed.first) != maxProblems || r.failed.count != 2*maxProblems {
		t.Errorf("wrong %v, failed %v", r.wrong, r.failed)
	}
}
