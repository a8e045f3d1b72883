package mounts

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALockBringsEveryOpenFileUpToDate(t *testing.T) {
	t.Parallel()
	d := withLeases(t, true)
	guard := int(open(t, d.a+"/lock", os.O_CREATE|os.O_RDONLY).Fd())
	lock := func(t *testing.T) { check(t, errors.Join(takeFlock(guard, true), unix.Flock(guard, unix.LOCK_UN))) }

	t.Run("the size of one that has no pages yet", func(t *testing.T) {
		write(t, d.a+"/data", "short")
		write(t, d.a+"/source", "short")
		file, source := open(t, d.a+"/data", os.O_RDWR), open(t, d.a+"/source", os.O_RDONLY)
		memory, long := mapShared(t, file, page), strings.Repeat("x", page)
		write(t, d.b+"/data", long)
		write(t, d.b+"/source", long)
		lock(t)
		memory[100] = 'y'
		copied, err := unix.Sendfile(int(open(t, t.TempDir()+"/copy", os.O_CREATE|os.O_WRONLY).Fd()), int(source.Fd()), nil, page)
		if check(t, errors.Join(err, file.Sync())); copied != page {
			t.Errorf("a copy ended after %d bytes", copied)
		}
		wantFile(t, d.b+"/data", long[:100]+"y"+long[101:])
	})

	t.Run("the attributes of one that this mount is writing", func(t *testing.T) {
		spool := open(t, d.a+"/spool", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
		writeAt(t, spool, 0, "the") // The first confirmation gives up the lease.
		writeAt(t, spool, 0, "job")
		check(t, errors.Join(os.Chmod(d.b+"/spool", 0o600), os.Remove(d.b+"/spool")))
		lock(t)
		var stat unix.Stat_t
		if check(t, unix.Fstat(int(spool.Fd()), &stat)); stat.Nlink != 0 || stat.Mode&0o777 != 0o600 {
			t.Errorf("it has %d links and the mode %o", stat.Nlink, stat.Mode)
		}
	})
}
