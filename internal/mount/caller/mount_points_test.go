package caller

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A pipe stands for a table whose reading waits for the kernel's lock.
func TestASlowTableOfMountsHoldsUpNoCaller(t *testing.T) {
	file := filepath.Join(t.TempDir(), "mountinfo")
	failure := unix.Mkfifo(file, 0o600)
	kernel, err := os.OpenFile(file, os.O_RDWR, 0)
	if err = errors.Join(failure, err); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(time.Minute, func() { kernel.Close() }).Stop()

	var all MountTables
	var first any
	for range 3 {
		if all.of(mountView{}, file) != nil {
			t.Fatal("a caller waited for the table, or got it unread")
		}
		if reading, _ := all.byView.Load(mountView{}); first == nil {
			first = reading
		} else if reading != first {
			t.Fatal("a later caller began another reading")
		}
	}

	_, err = kernel.WriteString("1 1 0:1 / /prod rw - fuse.realmfs none rw\n2 1 0:2 / /prod/covered rw - tmpfs none rw\n")
	if err = errors.Join(err, kernel.Close()); err != nil {
		t.Fatal(err)
	}
	table := first.(*MountTable)
	if <-table.read; table.await() != table || !table.names["covered"] {
		t.Errorf("the table that came late has %v", table.names)
	}
}

func TestANestedTasksThreadHasBoundBothViews(t *testing.T) {
	dir, table := t.TempDir(), "1 0 8:1 / / rw\n2 1 0:50 /.gate-0/OUTER/render/.gate-0/INNER /mnt/show/render rw\n"
	if err := os.WriteFile(dir+"/mountinfo", []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	for view, want := range map[string]bool{"OUTER": true, "INNER": true, "OTHER": false} {
		if got := Thread(dir).MayHaveBound([]string{view}); got != want {
			t.Errorf("%s is bound: %v", view, got)
		}
	}
}
