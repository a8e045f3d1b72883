package editions

import (
	"context"
	"fmt"
	"strings"
	"testing"
)

// idleHost counts the tasks, and runs none.
type idleHost struct {
	Host
	tasks int
}

func (h *idleHost) Go(func(context.Context)) { h.tasks++ }

func TestAskingAheadIsBounded(t *testing.T) {
	host, e := &idleHost{}, &edition{}
	r, sequence := New(host), uint64(0)
	for dir := range uint64(2 * maxHistories) {
		for range 2 {
			sequence++
			r.NotePin(dir, sequence)
			r.noteQuestion(sequence, 1, e, strings.Repeat("x", maxRememberedBytes+1))
			for i := range 2 * maxRemembered {
				r.noteQuestion(sequence, 1, e, fmt.Sprint(i))
			}
		}
	}
	if len(r.histories) != maxHistories || host.tasks != maxAhead {
		t.Fatalf("there are %d histories and %d calls", len(r.histories), host.tasks)
	}
	for _, h := range r.histories {
		if asked := h.asked[1]; len(asked) != maxRemembered || asked[0] != "0" {
			t.Fatalf("a history has %d questions, of which the first is %q", len(asked), asked[0])
		}
	}
}

func TestAPointerServesOnlyItsOwnEdition(t *testing.T) {
	r, first, second := New(&idleHost{}), &edition{}, &edition{}
	r.NotePin(7, 1)
	for _, question := range []string{"a", "b", "c", "d"} {
		r.noteQuestion(1, 1, first, question)
	}
	r.NotePin(7, 2)
	r.noteQuestion(2, 1, first, "a")
	if r.noteQuestion(2, 1, first, "b") == nil {
		t.Error("a question has not been asked ahead")
	}
	if r.noteQuestion(2, 1, second, "c") != nil || r.noteQuestion(1, 1, first, "d") != nil || r.noteQuestion(2, 2, first, "d") != nil {
		t.Error("a pointer has served another edition, snapshot or shard")
	}
}
