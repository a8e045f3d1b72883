package caller

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAStrangerIsNotForgottenDuringItsOpen(t *testing.T) {
	procfs, file := t.TempDir(), t.TempDir()
	var stat unix.Stat_t
	if err := unix.Stat(file, &stat); err != nil {
		t.Fatal(err)
	}
	family := FamilyOf(stat.Dev, stat.Ino)
	meet := func(id int, function string) Thread {
		dir := fmt.Sprint(procfs, "/", id)
		thread := fmt.Sprint(dir, "/task/", id)
		if err := errors.Join(os.MkdirAll(thread, 0o755), os.Mkdir(dir+"/fd", 0o755), os.WriteFile(thread+"/wchan", []byte(function), 0o644),
			os.WriteFile(dir+"/status", fmt.Appendf(nil, "\nTgid:\t%d\nPPid:\t0\n", id), 0o644)); err != nil {
			t.Fatal(err)
		}
		if family.Has(Thread(dir)) {
			t.Fatalf("%d is taken for a member at first sight", id)
		}
		return Thread(dir)
	}
	openers := []Thread{meet(1, "request_wait_answer"), meet(2, "0")} // The second has its answer, and awaits a processor.
	for i := range 3 * maxStrangers {
		meet(3+i, "do_wait")
	}
	if kept := len(family.strangers); kept > maxStrangers+len(openers) {
		t.Errorf("%d strangers are remembered", kept)
	}
	for _, opener := range openers {
		if err := os.Symlink(file, string(opener)+"/fd/3"); err != nil {
			t.Fatal(err)
		}
		if family.Has(opener) {
			t.Errorf("%s is taken to have inherited the file that it has opened", opener)
		}
	}
}
