package labtest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// Shell runs a bash script in a directory, and fails at its first error.
func Shell(t testing.TB, dir, script string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "bash", "-euxc", `cd "$0"; `+script, dir)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// WantEqualTrees fails unless two trees agree in all that a copy must keep.
func WantEqualTrees(t testing.TB, source, destination string) {
	t.Helper()
	want, got := describeTree(t, source), describeTree(t, destination)
	both := maps.Clone(want)
	maps.Copy(both, got)
	for _, path := range slices.Sorted(maps.Keys(both)) {
		if want[path] != got[path] {
			t.Fatalf("%s in %s:\n got %s\nwant %s", path, destination, got[path], want[path])
		}
	}
}

// describeTree has a line for each name, with all that a copy must keep.
func describeTree(t testing.TB, top string) map[string]string {
	t.Helper()
	lines, firstNames := map[string]string{}, map[uint64]string{}
	must(t, filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
		var stat unix.Stat_t
		must(t, err, unix.Lstat(path, &stat))
		name := strings.TrimPrefix(path, top)
		if firstNames[stat.Ino] == "" {
			firstNames[stat.Ino] = name
		}
		target, _ := os.Readlink(path)
		lines[name] = fmt.Sprintf("mode %o owner %d:%d time %v device %d target %q link of %q xattrs %q",
			stat.Mode, stat.Uid, stat.Gid, stat.Mtim, stat.Rdev, target, firstNames[stat.Ino], xattrs(t, path))
		if stat.Mode&syscall.S_IFMT == syscall.S_IFREG {
			contents, err := os.ReadFile(path)
			must(t, err)
			lines[name] += fmt.Sprintf(" %d bytes %.8x", len(contents), sha256.Sum256(contents))
		}
		return nil
	}))
	return lines
}

func xattrs(t testing.TB, path string) (all []string) {
	buffer := make([]byte, 4096)
	length, err := unix.Llistxattr(path, buffer)
	must(t, err)
	for name := range strings.FieldsFuncSeq(string(buffer[:length]), func(r rune) bool { return r == 0 }) {
		length, err := unix.Lgetxattr(path, name, buffer)
		must(t, err)
		all = append(all, name+"="+string(buffer[:length]))
	}
	slices.Sort(all)
	return all
}
