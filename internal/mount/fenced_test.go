package mount

import (
	"fmt"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

func TestOnlyTheFirstPieceOfACallIsSureToDeliverItsError(t *testing.T) {
	const size, direct, cached = 4096, fuse.WRITE_LOCKOWNER, 0
	call := func(number, count int) string {
		return fmt.Sprintf("%d 0x3 0xc000 %#x 0x0 0x0 0x0 0x7ffd 0x7f12\n", number, count)
	}
	for name, c := range map[string]struct {
		procfs           string
		flags            uint32
		afterFull, first bool
	}{
		"a whole write":                  {call(unix.SYS_WRITE, size), cached, true, true},
		"a long write after a short one": {call(unix.SYS_PWRITE64, 1<<20), direct, false, true},
		"the rest of a long write":       {call(unix.SYS_WRITE, 1<<20), direct, true, false},
		"a part of a cached write":       {call(unix.SYS_WRITE, 2*size), cached, false, false},
		"a few buffers":                  {call(unix.SYS_WRITEV, 2), direct, false, true},
		"many buffers":                   {call(unix.SYS_WRITEV, 1024), direct, false, false},
		"another call":                   {call(unix.SYS_SENDFILE, size), direct, false, false},
		"no call":                        {"-1 0x7ffd 0x7f12\n", direct, false, false},
		"a worker of io_uring":           {fmt.Sprintf("%d 0x3 0xc000 %#x 0x0 0x0 0x0 0x0 0x0\n", unix.SYS_WRITE, size), direct, false, false},
		"an untraced caller":             {"", direct, false, false},
	} {
		in := &fuse.WriteIn{Size: size, WriteFlags: c.flags}
		if got := beginsWrite(caller.ParseSystemCall(c.procfs), in, &piece{full: c.afterFull}); got != c.first {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestASecondErrorIsSureToArriveUnlessTheCallSplices(t *testing.T) {
	for number, want := range map[int]bool{
		unix.SYS_WRITE: true, caller.Unknown.Number: true, unix.SYS_SPLICE: false, unix.SYS_SENDFILE: false, unix.SYS_COPY_FILE_RANGE: false,
	} {
		var a audience
		a.accept(&fuse.WriteIn{Size: 4096})
		next, look := &fuse.WriteIn{Offset: 4096, Size: 4096}, func() caller.SystemCall { return caller.SystemCall{Number: number, Count: 1 << 20} }
		if first, second := a.hearsFailure(next, look), a.hearsFailure(next, look); first || second != want {
			t.Errorf("in call %d, the first error counts: %v, and the second: %v", number, first, second)
		}
	}
}
