package caller

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

const mapperWithoutMainThread = `
import ctypes, mmap, os, sys, threading, time
memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
def work():
    while open("/proc/self/maps").read(): time.sleep(0.01)
    os.write(1, b".")
    time.sleep(600)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(None)
`

func TestAMapperIsFoundAfterItsMainThreadHasEnded(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs python3 and root")
	}
	fd, err := unix.MemfdCreate("mapped", unix.MFD_CLOEXEC) // On some file systems, procfs and stat name different devices.
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	path, stat := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd), unix.Stat_t{}
	mapper := exec.CommandContext(t.Context(), "python3", "-c", mapperWithoutMainThread, path)
	ready, err := mapper.StdoutPipe()
	if err := errors.Join(err, os.WriteFile(path, []byte("."), 0o644), unix.Stat(path, &stat), mapper.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = mapper.Wait() }) // The context's end kills it.
	if _, err := ready.Read(make([]byte, 1)); err != nil || !Host("/proc").MapsForWriting(stat.Dev, stat.Ino) {
		t.Errorf("its mapping was not found: %v", err)
	}
}
