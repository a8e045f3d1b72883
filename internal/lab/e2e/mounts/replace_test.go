package mounts

import (
	"fmt"
	"os"
	"syscall"
	"testing"
)

// testSavesByRename has B rename new files onto names about which its kernel is wrong.
func testSavesByRename(t *testing.T, d dirs) {
	save := func(name string) error {
		write(t, d.b+"/temp", "new")
		return syscall.Rename(d.b+"/temp", d.b+"/"+name)
	}
	wantLinks := func(path string, want int) {
		t.Helper()
		var stat syscall.Stat_t
		if check(t, syscall.Stat(path, &stat)); int(stat.Nlink) != want {
			t.Fatalf("%s has %d links, want %d", path, stat.Nlink, want)
		}
	}
	for _, name := range []string{"moved", "now-dir", "open"} {
		write(t, d.a+"/"+name, "old")
		wantFile(t, d.b+"/"+name, "old")
	}
	write(t, d.a+"/unseen", "old")
	check(t, os.Rename(d.a+"/moved", d.a+"/elsewhere"))
	check(t, os.Remove(d.a+"/now-dir"))
	check(t, os.Mkdir(d.a+"/now-dir", 0o755))
	held := open(t, d.b+"/open", os.O_RDONLY)
	for _, name := range []string{"fresh", "unseen", "moved", "open"} {
		check(t, save(name))
		wantFile(t, d.a+"/"+name, "new")
		wantFile(t, d.b+"/"+name, "new")
	}
	wantErrno(t, save("now-dir"), syscall.EISDIR)
	wantLinks(d.b+"/elsewhere", 1)
	wantLinks(fmt.Sprint("/proc/self/fd/", held.Fd()), 0)

	check(t, os.MkdirAll(d.a+"/x/x", 0o755))
	check(t, os.Symlink("x/x", d.a+"/link"))
	write(t, d.b+"/link/temp", "deep")
	check(t, syscall.Rename(d.b+"/link/temp", d.b+"/link/x")) // The way leads through two more of that name.
	wantFile(t, d.a+"/x/x/x", "deep")

	check(t, os.Link(d.a+"/elsewhere", d.a+"/second"))
	wantLinks(d.b+"/elsewhere", 2)
	check(t, save("second"))
	wantLinks(d.b+"/elsewhere", 1)
}
