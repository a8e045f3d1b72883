package local

import (
	"os/exec"
	"runtime"
	"testing"
)

func TestOnlyServersGetTimerSlack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	childsSlack := func() string {
		slack, err := exec.Command("cat", "/proc/self/timerslack_ns").Output()
		if err != nil {
			t.Fatal(err)
		}
		return string(slack)
	}
	usual, done := childsSlack(), lendTimerSlack()
	lent := childsSlack()
	done()
	if after := childsSlack(); lent != "250000\n" || after != usual {
		t.Errorf("children had a slack of %q, then %q, and then %q", usual, lent, after)
	}
}
