package users

import (
	"os"
	"testing"
	"testing/synctest"
)

func TestAUserWhomOnlyGetentKnowsHasAName(t *testing.T) {
	dir := t.TempDir()
	script := "#!/bin/sh\n[ \"$*\" = 'passwd 4000123' ] && echo 'ann:*:4000123:100::/home/ann:/bin/sh'\n"
	if err := os.WriteFile(dir+"/getent", []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir)
	synctest.Test(t, func(t *testing.T) { // So that a slow machine cannot use up the time limit.
		for uid, want := range map[uint32]string{0: "root", 4000123: "ann", 4000124: "4000124"} {
			if got := (Names{}).Of(uid); got != want {
				t.Errorf("user %d is %q, want %q", uid, got, want)
			}
		}
	})
}
