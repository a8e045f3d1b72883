package mounts

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// rest lets all that a kernel has cached expire.
func rest() { time.Sleep(client.MaxAge + 100*time.Millisecond) }

func testExpiredPath(t *testing.T, d dirs) {
	sub := swapped(t, d, false)
	rest()
	wantFile(t, sub+"/both", "new")
	check(t, os.Rename(d.a+"/shot/sub", d.a+"/shot/gone"))
	rest()
	wantErrno(t, syscall.Stat(sub+"/both", &syscall.Stat_t{}), syscall.ENOENT)
}

// testConfirmedAhead has B confirm directories at which its kernel never arrives.
func testConfirmedAhead(t *testing.T, d dirs) {
	calls := []struct {
		ahead string
		call  func(dir string)
	}{
		{"sub", func(dir string) { wantFile(t, dir+"/sub/file", "new") }},
		{"empty", func(dir string) { check(t, os.Mkdir(dir+"/empty", 0o755)) }},
		{"empty", func(dir string) { open(t, dir+"/empty", os.O_CREATE|os.O_EXCL|os.O_WRONLY) }},
	}
	for i := range calls {
		a, b := fmt.Sprint(d.a, "/", i), fmt.Sprint(d.b, "/", i)
		for _, name := range []string{"/sub", "/next", "/empty"} {
			check(t, os.MkdirAll(a+name, 0o755))
		}
		write(t, a+"/sub/file", "old")
		write(t, a+"/next/file", "new")
		wantFile(t, b+"/sub/file", "old")
		check(t, lists(b+"/empty", "[]"))
	}
	rest()
	for i, c := range calls {
		a, b := fmt.Sprint(d.a, "/", i), fmt.Sprint(d.b, "/", i)
		wantErrno(t, syscall.Stat(b+"/missing/../"+c.ahead+"/file", &syscall.Stat_t{}), syscall.ENOENT)
		check(t, os.Rename(a+"/sub", a+"/retired"))
		check(t, os.Rename(a+"/next", a+"/sub"))
		check(t, os.Remove(a+"/empty"))
		c.call(b)
	}
}
