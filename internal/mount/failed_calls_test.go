package mount

import (
	"testing"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

func TestOnlyACallThatIsSentBackTwiceHasFailed(t *testing.T) {
	var s sentBack
	open, stat := caller.SystemCall{Number: 1}, caller.SystemCall{Number: 2}
	want := func(what string, thread uint32, call caller.SystemCall, isSecond bool) {
		t.Helper()
		if got := s.isSecond(thread, call); got != isSecond {
			t.Errorf("%s gives %v", what, got)
		}
	}
	want("the first try", 1, open, false)
	want("another thread's", 2, open, false)
	s.forget(1)
	want("the same call after a success", 1, open, false)
	want("another call", 1, stat, false)
	want("its second try", 1, stat, true)
}
