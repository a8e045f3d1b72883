package mounts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestATruncationFollowsMappedWritesToItsOwnFile(t *testing.T) {
	needProcfs(t)
	playAll(t, scenario{"by path", testTruncationByPath}, scenario{"by descriptor", testTruncationsBesideCommits})
}

func testTruncationByPath(t *testing.T, d dirs) {
	write(t, d.a+"/frame", string(make([]byte, 3*page)))
	memory := mapShared(t, open(t, d.a+"/frame", os.O_RDWR), page)
	for i, name := range []string{"x", "y"} {
		copy(memory, name)
		check(t, errors.Join(os.Truncate(d.a+"/frame", int64(2-i)*page), os.Mkdir(d.b+"/.snap/"+name, 0o755)))
		wantAt(t, open(t, d.b+"/.snap/"+name+"/frame", os.O_RDONLY), 0, name)
	}
}

// Each size is stored in the file before it is set.
func testTruncationsBesideCommits(t *testing.T, d dirs) {
	write(t, d.a+"/frame", "\x02\x00")
	file, theirs := open(t, d.a+"/frame", os.O_RDWR), open(t, d.b+"/frame", os.O_RDONLY)
	memory, found := mapShared(t, file, page), make([]byte, 1<<16)
	dir := open(t, d.a, os.O_RDONLY)
	beside(t, repeat(3*time.Second, func(i int) error {
		size := min(3+i, len(found)-1)
		binary.LittleEndian.PutUint16(memory, uint16(size))
		return file.Truncate(int64(size))
	}), dir.Sync, func() error {
		size, err := unix.Pread(int(theirs.Fd()), found, 0)
		if stored := int(binary.LittleEndian.Uint16(found)); err == nil && size > stored {
			return fmt.Errorf("the file has the size %d, and the last store is that of %d", size, stored)
		}
		return err
	})
}
