package copier

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestANewFileWithAnOldNumberIsNoLinkOfTheOldFile(t *testing.T) {
	p := newTrees(t, `touch from/old; ln from/old from/link; sleep 0.05; touch from/new`)
	top, err := openTop(p.dir+"/from", unix.O_RDONLY)
	if err != nil {
		t.Fatal(err)
	}
	defer top.close()
	var met links
	for _, step := range []struct{ name, first string }{{"old", "old"}, {"new", "new"}, {"link", "old"}} {
		file, err := top.child(step.name)
		if err != nil {
			t.Fatal(err)
		}
		file.stat.Ino = 7 // As when a file system gives a number out again.
		if first, _ := met.meet(file, step.name); first.path != step.first {
			t.Errorf("%s is taken for a link of %s", step.name, first.path)
		}
		file.close()
	}
}
