package caller

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Kernels before 6.11 have only the text.
func TestTheTextOfMapsAndItsQueryFindOnlyWritableSharedMappings(t *testing.T) {
	page, self := os.Getpagesize(), uint32(os.Getpid())
	file, err := os.Create(filepath.Join(t.TempDir(), "a rw-s name"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	memory, err := unix.Mmap(int(file.Fd()), int64(page), 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	_, readOnlyErr := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ, unix.MAP_SHARED)
	_, privateErr := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	if err = errors.Join(err, readOnlyErr, privateErr); err != nil {
		t.Fatal(err)
	}
	start := uint64(uintptr(unsafe.Pointer(&memory[0])))
	for way, mappings := range map[string][]mapQuery{
		"text":  parseMappings(read(self, "maps"), 0, math.MaxInt64, writable|shared),
		"query": mappingsBetween(self, 0, math.MaxInt64, writable|shared),
	} {
		var stat unix.Stat_t
		if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
			t.Fatal(err)
		}
		mappings = slices.DeleteFunc(mappings, func(m mapQuery) bool { return m.inode != stat.Ino })
		found := destinationsOf(buffer{start + 5, 10}, 100, mappings)
		if len(mappings) != 1 || len(found) != 1 || found[0] != (Destination{found[0].Device, stat.Ino, uint64(page) + 5, 100, 110}) {
			t.Errorf("the %s gives %+v in %+v", way, found, mappings)
		}
	}
}

func TestALineOfMaps(t *testing.T) {
	const text = "1000-3000 rw-s 0000a000 103:2f 4097       /mnt/a b\n3000-4000 rw-s 00000000 00:01 5 /beyond\n"
	want := mapQuery{start: 0x1000, end: 0x3000, offset: 0xa000, major: 0x103, minor: 0x2f, inode: 4097}
	if got := parseMappings(text, 0x2fff, 0x3000, writable|shared); !slices.Equal(got, []mapQuery{want}) {
		t.Errorf("it gives %+v", got)
	}
}
