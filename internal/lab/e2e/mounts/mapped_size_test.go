package mounts

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// These run one at a time, since a program that another test starts would wait to close its copy of a file whose write has stalled.
func TestAWriteBackLosesNothingBeyondTheKernelsSize(t *testing.T) {
	playAll(t,
		scenario{"a store into another mount's append is saved", testStoreIntoAnAppend},
		scenario{"that append gets no zeros", testWriteBackBesideARise},
		scenario{"a write that has been copied is not cleared", copiedWrite(os.O_APPEND|syscall.O_DSYNC, 0)},
		scenario{"nor is one that is cached", copiedWrite(syscall.O_DSYNC, 0)},
		scenario{"nor an append that is cached", copiedWrite(syscall.O_DSYNC, unix.RWF_APPEND)},
	)
}

func TestAWriteBackClearsNoUntracedWrite(t *testing.T) {
	playUntraced(t, scenario{"O_DSYNC", copiedWrite(syscall.O_DSYNC, 0)})
}

func copiedWrite(flags, callFlags int) func(*testing.T, dirs) {
	return func(t *testing.T, d dirs) { testWriteBackBesideACopiedWrite(t, d, flags, callFlags) }
}

func appendTo(t *testing.T, path, text string) {
	file := open(t, path, os.O_WRONLY|os.O_APPEND)
	_, err := file.WriteString(text)
	check(t, errors.Join(err, file.Close()))
}

// Nothing but the page fault tells the kernel that the file has grown.
func testStoreIntoAnAppend(t *testing.T, d dirs) {
	write(t, d.a+"/f", "...")
	memory := mapShared(t, open(t, d.a+"/f", os.O_RDWR), page)
	appendTo(t, d.b+"/f", "bbb")
	check(t, errors.Join(<-beginStore(t, memory[4:], 'M'), unix.Msync(memory, unix.MS_SYNC)))
	wantFile(t, d.b+"/f", "...bMb")
}

// A stalled write has the inode's lock, so the stat drops the pages at once, and raises the size only later.
func testWriteBackBesideARise(t *testing.T, d dirs) {
	write(t, d.a+"/f", "....")
	file, synchronous := open(t, d.a+"/f", os.O_RDWR), open(t, d.a+"/f", os.O_WRONLY|syscall.O_DSYNC)
	memory := mapShared(t, file, page)
	wantLoad(t, memory, 0, '.')
	appendTo(t, d.b+"/f", "appended")
	source, play := stallingWrite(t)
	play(func() error {
		_, err := synchronous.WriteAt(source[len(source)/2:][:1], 0)
		return err
	}, func() error {
		asked := make(chan error, 1)
		go func() { asked <- syscall.Stat(d.a+"/f", new(syscall.Stat_t)) }()
		time.Sleep(250 * time.Millisecond) // If the pages have not been dropped by then, the test only shows less.
		return errors.Join(<-beginStore(t, memory[2:], 'M'), writeBack(file), <-asked, <-beginStore(t, memory[3:], 'M'), writeBack(file))
	})
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantFile(t, d.b+"/f", "\x00.MMappended")
}

// writeBack needs no lock of the inode, unlike msync.
func writeBack(file *os.File) error {
	return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// The write stalls when the kernel has copied its first bytes into the last page, and has sent no request yet.
func testWriteBackBesideACopiedWrite(t *testing.T, d dirs, flags, callFlags int) {
	const head = 100
	before := strings.Repeat(".", page-head)
	write(t, d.a+"/f", before)
	file, log := open(t, d.a+"/f", os.O_RDWR), open(t, d.a+"/f", os.O_WRONLY|flags)
	_, err := log.Seek(0, unix.SEEK_END)
	check(t, err)
	memory := mapShared(t, file, page)
	check(t, <-beginStore(t, memory, '.'))
	source, play := stallingWrite(t)
	record := source[len(source)/2-head:][:2*head]
	play(func() error { return appendAgainAfterEINTR(log, record, callFlags) }, func() error { return writeBack(file) })
	check(t, errors.Join(<-beginStore(t, memory, '.'), unix.Msync(memory, unix.MS_SYNC)))
	if got := read(t, d.b+"/f"); got != before+string(record) {
		t.Errorf("the append has become %q", strings.TrimLeft(got, "."))
	}
}
