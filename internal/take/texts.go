package take

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// A task looks at its shot's declarations three times, and each open or read of a live file takes a round trip.
// So a Shot keeps their texts, and reads one again only if the latest listing shows other contents under its name.

// texts is safe for concurrent use. The zero value is ready.
type texts struct {
	mu     sync.Mutex
	byPath map[string]*text // Only the files of the latest listing.
}

// text never changes in place.
type text struct {
	ino, generation uint64
	bytes           []byte // Nil until the file has been read since a listing showed that generation.
}

// list takes all the entries of a directory, and forgets every other file.
func (t *texts) list(dir string, files []control.File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	listed := map[string]*text{}
	for _, f := range files {
		path := dir + "/" + f.Name
		if known := t.byPath[path]; f.IsRegular && !f.Dirty {
			if known == nil || known.ino != f.Ino || known.generation != f.Generation {
				known = &text{ino: f.Ino, generation: f.Generation}
			}
			listed[path] = known
		}
	}
	t.byPath = listed
}

// read returns a file's first maxText bytes, as they were at the latest listing or later.
func (t *texts) read(path string, open func() (*os.File, error)) ([]byte, error) {
	t.mu.Lock()
	listed := t.byPath[path]
	t.mu.Unlock()
	if listed != nil && listed.bytes != nil {
		return listed.bytes, nil
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	bytes, err := readOnce(file)
	var stat unix.Statx_t
	if err != nil || listed == nil || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) != nil {
		return bytes, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if stat.Ino == listed.ino && t.byPath[path] == listed {
		t.byPath[path] = &text{listed.ino, listed.generation, bytes}
	}
	return bytes, nil
}

// readOnce takes a short read for the end, as it is in a regular file. Asking again would cost a round trip.
func readOnce(file *os.File) ([]byte, error) {
	first := make([]byte, 64<<10)
	n, err := file.Read(first)
	if errors.Is(err, io.EOF) || err == nil && n < len(first) {
		return first[:n:n], nil
	} else if err != nil {
		return nil, err
	}
	rest, err := io.ReadAll(io.LimitReader(file, maxText-int64(n)))
	return append(first, rest...), err
}
