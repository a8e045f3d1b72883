// Package copies tests realmfs sync, between local directories and real mounts.
package copies

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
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

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func check(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

// report is what sync --json prints.
type report struct {
	Checked, Copied, Renamed, Removed, Bytes, Failed int
	NotKept                                          int `json:"not_kept"`
	Since, Snapshot                                  string

	stderr string
	err    error
}

func command(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), labtest.Binary(t), append([]string{"sync", "--json"}, args...)...)
}

func outcome(cmd *exec.Cmd) (r report) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	_ = json.Unmarshal(output, &r) // A refusal prints none.
	r.stderr, r.err = stderr.String(), err
	return r
}

// mirror syncs two trees, and checks that they are equal then.
func mirror(t *testing.T, source, destination string, flags ...string) report {
	t.Helper()
	r := outcome(command(t, append(flags, source, destination)...))
	if r.err != nil {
		t.Fatalf("%v\n%s", r.err, r.stderr)
	}
	wantEqual(t, source, destination)
	return r
}

func refused(t *testing.T, want string, args ...string) {
	t.Helper()
	if r := outcome(command(t, args...)); r.err == nil || !strings.Contains(r.stderr, want) {
		t.Errorf("sync %q gave %v and %q, want a failure with %q", args, r.err, r.stderr, want)
	}
}

func wantEqual(t *testing.T, source, destination string) {
	t.Helper()
	want, got := describe(t, source), describe(t, destination)
	both := maps.Clone(want)
	maps.Copy(both, got)
	for _, path := range slices.Sorted(maps.Keys(both)) {
		if want[path] != got[path] {
			t.Fatalf("%s in %s:\n got %s\nwant %s", path, destination, got[path], want[path])
		}
	}
}

// describe has a line for each name, with all that a copy must keep.
func describe(t *testing.T, top string) map[string]string {
	t.Helper()
	lines, firstNames := map[string]string{}, map[uint64]string{}
	check(t, filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
		var stat unix.Stat_t
		check(t, err, unix.Lstat(path, &stat))
		name := strings.TrimPrefix(path, top)
		if firstNames[stat.Ino] == "" {
			firstNames[stat.Ino] = name
		}
		target, _ := os.Readlink(path)
		lines[name] = fmt.Sprintf("mode %o owner %d:%d time %v device %d target %q link of %q xattrs %q",
			stat.Mode, stat.Uid, stat.Gid, stat.Mtim, stat.Rdev, target, firstNames[stat.Ino], xattrs(t, path))
		if stat.Mode&syscall.S_IFMT == syscall.S_IFREG {
			contents, err := os.ReadFile(path)
			check(t, err)
			lines[name] += fmt.Sprintf(" %d bytes %.8x", len(contents), sha256.Sum256(contents))
		}
		return nil
	}))
	return lines
}

func xattrs(t *testing.T, path string) (all []string) {
	buffer := make([]byte, 4096)
	length, err := unix.Llistxattr(path, buffer)
	check(t, err)
	for name := range strings.FieldsFuncSeq(string(buffer[:length]), func(r rune) bool { return r == 0 }) {
		length, err := unix.Lgetxattr(path, name, buffer)
		check(t, err)
		all = append(all, name+"="+string(buffer[:length]))
	}
	slices.Sort(all)
	return all
}
