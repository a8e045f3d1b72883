package mounts

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These change names through mount A just after mount B has used them.
var pathScenarios = []scenario{
	{"first call after an ancestor is swapped", testFirstCallAfterSwap},
	{"descriptors follow a renamed directory", testDescriptorsFollow},
	{"a file that is replaced all the time", testReplacedAllTheTime},
	{"a directory that is swapped all the time", testSwappedAllTheTime},
	{"a directory that moves under its users", testMovesUnderUsers},
	{"a directory that changes parents on a busy mount", testChangesParents},
	{"links are never followed to their old target", testSymlinkReplaced},
	{"a rename whose two names the kernel takes for one file", testRenameOntoMoved},
	{"renames of names that were hard links", testRenameOfLinks},
	{"a stale hard link", testStaleHardLink},
	{"opens by a file's new name and its old one, in turn", testOldAndNewName},
	{"links and renames by paths that have just changed", testTwoPaths},
	{"one name, from inside a moved directory and through its successor", testInsideAndThrough},
	{"random calls, against a local disk", testRandomCalls},
	{"random calls that race", testRacingCalls},
	{"a new name is never missing", testNeverMissing},
	{"two clients create one name", testCreateRace},
	{"two clients rename one name", testClaimsByRename},
	{"one file, open under its old name and its new one", testOneFileUnderTwoNames},
	{"a descriptor's first listing is the latest", testFirstListing},
	{"a stranger renames onto a new file in a sticky directory", testStickyRace},
	{"proofs for commands hold on a busy mount", testProofs},
	{"a check of frames keeps to its directory and its snapshot", testSurveyOfAMovingTarget},
	{"exclusive creates", testExclusiveCreates},
	{"saves by rename", testSavesByRename},
	{"stat sees the latest close", testStatSeesLatestClose},
}

const hammerTime = 1500 * time.Millisecond

// swapped makes shot/sub with "both" and "old", has B cache it, and then puts a
// tree with "both" and "new" in its place. It returns B's path to sub.
func swapped(t *testing.T, d dirs, remove bool) string {
	for _, tree := range []string{"old", "new"} {
		check(t, os.MkdirAll(d.a+"/"+tree+"/sub", 0o755))
		write(t, d.a+"/"+tree+"/sub/both", tree)
		write(t, d.a+"/"+tree+"/sub/"+tree, tree)
	}
	check(t, os.Rename(d.a+"/old", d.a+"/shot"))
	wantFile(t, d.b+"/shot/sub/both", "old")
	wantFile(t, d.b+"/shot/sub/old", "old")
	if remove {
		check(t, os.RemoveAll(d.a+"/shot"))
	} else {
		check(t, os.Rename(d.a+"/shot", d.a+"/retired"))
	}
	check(t, os.Rename(d.a+"/new", d.a+"/shot"))
	return d.b + "/shot/sub"
}

func testFirstCallAfterSwap(t *testing.T, d dirs) {
	exclusive := func(path string) error {
		file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o644)
		file.Close()
		return err
	}
	contents := func(path string) error {
		data, err := os.ReadFile(path)
		if err == nil && string(data) != "new" {
			return fmt.Errorf("read %q", data)
		}
		return err
	}
	calls := []struct {
		name  string
		call  func(sub string) error
		errno syscall.Errno
		after string // What the new directory then lists.
	}{
		{"open both", func(s string) error { return contents(s + "/both") }, 0, "[both new]"},
		{"open new", func(s string) error { return contents(s + "/new") }, 0, "[both new]"},
		{"open old", func(s string) error { return contents(s + "/old") }, syscall.ENOENT, "[both new]"},
		{"stat new", func(s string) error { return syscall.Stat(s+"/new", &syscall.Stat_t{}) }, 0, "[both new]"},
		{"list", func(s string) error { return lists(s, "[both new]") }, 0, "[both new]"},
		{"create", func(s string) error { return os.WriteFile(s+"/old", nil, 0o644) }, 0, "[both new old]"},
		{"O_EXCL old", func(s string) error { return exclusive(s + "/old") }, 0, "[both new old]"},
		{"O_EXCL new", func(s string) error { return exclusive(s + "/new") }, syscall.EEXIST, "[both new]"},
		{"mkdir", func(s string) error { return os.Mkdir(s+"/x", 0o755) }, 0, "[both new x]"},
		{"mkdir old", func(s string) error { return os.Mkdir(s+"/old", 0o755) }, 0, "[both new old]"},
		{"mkdir new", func(s string) error { return os.Mkdir(s+"/new", 0o755) }, syscall.EEXIST, "[both new]"},
		{"symlink", func(s string) error { return os.Symlink("new", s+"/x") }, 0, "[both new x]"},
		{"link", func(s string) error { return errors.Join(os.Link(s+"/both", s+"/x"), contents(s+"/x")) }, 0, "[both new x]"},
		{"unlink both", func(s string) error { return syscall.Unlink(s + "/both") }, 0, "[new]"},
		{"unlink old", func(s string) error { return syscall.Unlink(s + "/old") }, syscall.ENOENT, "[both new]"},
		{"rename", func(s string) error { return syscall.Rename(s+"/both", s+"/x") }, 0, "[new x]"},
		{"truncate old", func(s string) error { return os.Truncate(s+"/old", 0) }, syscall.ENOENT, "[both new]"},
		{"chmod old", func(s string) error { return os.Chmod(s+"/old", 0o600) }, syscall.ENOENT, "[both new]"},
		{"snapshot", func(s string) error {
			return errors.Join(os.Mkdir(s+"/.snap/s", 0o755), contents(s+"/.snap/s/both"))
		}, 0, "[both new]"},
	}
	for i, c := range calls {
		for _, remove := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, " ", remove), func(t *testing.T) {
				name := fmt.Sprint("/", i, remove)
				if err := c.call(swapped(t, dirs{d.a + name, d.b + name}, remove)); c.errno != 0 {
					wantErrno(t, err, c.errno)
				} else {
					check(t, err)
				}
				check(t, lists(d.a+name+"/shot/sub", c.after))
			})
		}
	}
}

func lists(dir, want string) error {
	entries, err := os.ReadDir(dir)
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	if err == nil && fmt.Sprint(names) != want {
		return fmt.Errorf("%s lists %v, want %s", dir, names, want)
	}
	return err
}

func readAt(dir *os.File, name string) (string, error) {
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("openat %s: %w", name, err)
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	data, err := io.ReadAll(file)
	return string(data), err
}

func testDescriptorsFollow(t *testing.T, d dirs) {
	for name, call := range map[string]func(dir, file *os.File) error{
		"openat":  func(dir, _ *os.File) error { _, err := readAt(dir, "old"); return err },
		"mkdirat": func(dir, _ *os.File) error { return unix.Mkdirat(int(dir.Fd()), "new", 0o755) },
		"unlink":  func(dir, _ *os.File) error { return unix.Unlinkat(int(dir.Fd()), "old", 0) },
		"fstatat": func(dir, _ *os.File) error { return unix.Fstatat(int(dir.Fd()), "unseen", &unix.Stat_t{}, 0) },
		"fchmod":  func(dir, file *os.File) error { return errors.Join(dir.Chmod(0o700), file.Chmod(0o600)) },
		"reopen": func(_, file *os.File) error {
			_, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", file.Fd()))
			return err
		},
	} {
		a, b := d.a+"/"+name, d.b+"/"+name
		check(t, errors.Join(os.MkdirAll(a+"/shot/sub", 0o755), os.MkdirAll(a+"/next/sub", 0o755)))
		write(t, a+"/shot/sub/old", "old")
		write(t, a+"/shot/sub/unseen", "old")
		write(t, a+"/next/sub/unseen", "new")
		fd, err := unix.Open(b+"/shot/sub", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		check(t, err)
		dir, file := os.NewFile(uintptr(fd), name), open(t, b+"/shot/sub/old", os.O_RDONLY)
		check(t, unix.Renameat2(unix.AT_FDCWD, a+"/shot", unix.AT_FDCWD, a+"/next", unix.RENAME_EXCHANGE))
		if err := call(dir, file); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		// Being let through by descriptor must not excuse the same thread by path.
		wantFile(t, b+"/shot/sub/unseen", "new")
		dir.Close()
	}
}

// readsLatest returns tasks that read a number by path, which must be no less
// than the one that was confirmed before.
func readsLatest(path string, confirmed *atomic.Int64) []func() error {
	return slices.Repeat([]func() error{repeat(hammerTime, func(int) error {
		least := confirmed.Load()
		if _, err := os.Stat(path); err != nil {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if got, err := strconv.ParseInt(string(data), 10, 64); err != nil || got < least {
			return fmt.Errorf("read %q after %d was confirmed", data, least)
		}
		return nil
	})}, 3)
}

func testReplacedAllTheTime(t *testing.T, d dirs) {
	write(t, d.a+"/frame", "0")
	var confirmed atomic.Int64
	tasks := append(readsLatest(d.b+"/frame", &confirmed), readsLatest(d.a+"/frame", &confirmed)...)
	together(t, append(tasks,
		repeat(hammerTime, func(int) error { _, err := os.ReadDir(d.b); return err }),
		repeat(hammerTime, func(i int) error {
			defer confirmed.Store(int64(i))
			return errors.Join(os.WriteFile(d.a+"/tmp", fmt.Append(nil, i), 0o644), os.Rename(d.a+"/tmp", d.a+"/frame"))
		}))...)
}

func testSwappedAllTheTime(t *testing.T, d dirs) {
	check(t, os.MkdirAll(d.a+"/shot/sub", 0o755))
	write(t, d.a+"/shot/sub/frame", "0")
	var confirmed atomic.Int64
	together(t, append(readsLatest(d.b+"/shot/sub/frame", &confirmed),
		repeat(hammerTime, func(int) error { _, err := os.ReadDir(d.b); return err }),
		repeat(hammerTime, func(i int) error { return os.Mkdir(fmt.Sprint(d.b, "/shot/sub/", i), 0o755) }),
		repeat(hammerTime, func(i int) error {
			defer confirmed.Store(int64(i))
			next := fmt.Sprint(d.a, "/", i)
			return errors.Join(os.MkdirAll(next+"/sub", 0o755), os.WriteFile(next+"/sub/frame", fmt.Append(nil, i), 0o644),
				unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, d.a+"/shot", unix.RENAME_EXCHANGE))
		}))...)
}

func testMovesUnderUsers(t *testing.T, d dirs) {
	check(t, os.MkdirAll(d.a+"/1/sub", 0o755))
	write(t, d.a+"/1/sub/frame", "pixels")
	tasks := []func() error{
		repeat(hammerTime, func(i int) error { return syscall.Rename(fmt.Sprint(d.a, "/", i), fmt.Sprint(d.a, "/", i+1)) }),
		repeat(hammerTime, func(int) error { _, err := os.ReadDir(d.b); return err }),
	}
	for user, mount := range []string{d.a, d.b, d.b, d.b} {
		dir, mine := open(t, mount+"/1/sub", os.O_RDONLY), fmt.Sprint("mine", user)
		tasks = append(tasks, repeat(hammerTime, func(int) error {
			_, err := readAt(dir, "frame")
			return errors.Join(err, unix.Mkdirat(int(dir.Fd()), mine, 0o755), unix.Unlinkat(int(dir.Fd()), mine, unix.AT_REMOVEDIR))
		}))
	}
	together(t, tasks...)
}

// testChangesParents holds the kernel's rename lock on B nearly all the time.
func testChangesParents(t *testing.T, d dirs) {
	for _, dir := range []string{"/0/shot/sub", "/1", "/busy0", "/busy1"} {
		check(t, os.MkdirAll(d.a+dir, 0o755))
	}
	write(t, d.a+"/0/shot/sub/frame", "pixels")
	write(t, d.a+"/busy0/file", "")
	together(t, repeat(hammerTime, func(i int) error {
		return syscall.Rename(fmt.Sprint(d.b, "/busy", (i+1)%2, "/file"), fmt.Sprint(d.b, "/busy", i%2, "/file"))
	}), repeat(hammerTime, func(i int) error {
		from, to := fmt.Sprint("/", (i+1)%2, "/shot"), fmt.Sprint("/", i%2, "/shot")
		mover := []string{d.a, d.a, d.b}[i%3]
		if err := syscall.Rename(mover+from, mover+to); err != nil {
			return err
		}
		_, err := os.ReadFile(d.b + to + "/sub/frame")
		return err
	}))
}

func testSymlinkReplaced(t *testing.T, d dirs) {
	for _, version := range []string{"v1", "v2", "v3"} {
		check(t, os.Mkdir(d.a+"/"+version, 0o755))
		write(t, d.a+"/"+version+"/asset", version)
		check(t, os.Symlink(version, d.a+"/tmp"))
		check(t, os.Rename(d.a+"/tmp", d.a+"/latest"))
		wantFile(t, d.b+"/latest/asset", version)
	}
}

func testStaleHardLink(t *testing.T, d dirs) {
	write(t, d.a+"/one", "old")
	check(t, os.Link(d.a+"/one", d.a+"/two"))
	wantFile(t, d.b+"/one", "old")
	wantFile(t, d.b+"/two", "old")
	write(t, d.a+"/tmp", "new")
	check(t, os.Rename(d.a+"/tmp", d.a+"/two"))
	wantFile(t, d.b+"/one", "old")
	wantFile(t, d.b+"/two", "new")
}

func testOldAndNewName(t *testing.T, d dirs) {
	for i := range 40 {
		old, now := fmt.Sprint("/old", i), fmt.Sprint("/new", i)
		write(t, d.a+old, "pixels")
		wantFile(t, d.b+old, "pixels")
		check(t, os.Rename(d.a+old, d.a+now))
		// This keeps the directory locked on B, as a busy mount does.
		var made sync.WaitGroup
		made.Go(func() { _ = os.Mkdir(fmt.Sprint(d.b, "/dir", i), 0o755) })
		for range 1 + i%3 {
			wantFile(t, d.b+now, "pixels")
		}
		_, err := os.ReadFile(d.b + old)
		made.Wait()
		wantErrno(t, err, syscall.ENOENT)
	}
}

func testTwoPaths(t *testing.T, d dirs) {
	// B's kernel learns that the file is gone before it learns that the name is another's.
	write(t, d.a+"/source", "old")
	old := open(t, d.b+"/source", os.O_RDONLY)
	write(t, d.a+"/tmp", "new")
	check(t, os.Rename(d.a+"/tmp", d.a+"/source"))
	check(t, unix.Flock(int(old.Fd()), unix.LOCK_SH))
	_, err := old.Stat()
	check(t, err)
	check(t, unix.Link(d.b+"/source", d.b+"/link"))
	wantFile(t, d.a+"/link", "new")

	// B's kernel sees the last link go of the file that it takes the name for.
	write(t, d.a+"/first", "old")
	check(t, unix.Link(d.b+"/first", d.b+"/second"))
	write(t, d.a+"/tmp", "new")
	check(t, os.Rename(d.a+"/tmp", d.a+"/first"))
	check(t, unix.Unlink(d.b+"/second"))
	check(t, unix.Link(d.b+"/first", d.b+"/third"))
	wantFile(t, d.a+"/third", "new")

	// A mount sees at once that it has replaced one of a file's links.
	write(t, d.b+"/kept", "old")
	write(t, d.b+"/tmp", "new")
	check(t, errors.Join(unix.Link(d.b+"/kept", d.b+"/lost"), unix.Rename(d.b+"/tmp", d.b+"/lost")))
	var kept unix.Stat_t
	if check(t, unix.Stat(d.b+"/kept", &kept)); kept.Nlink != 1 {
		t.Errorf("%d links", kept.Nlink)
	}

	// Only the second path makes the kernel ask, and it walks only that one again.
	for name, call := range map[string]func(string, string) error{"/link": unix.Link, "/rename": unix.Rename} {
		sub := swapped(t, dirs{d.a + name + "-in", d.b + name + "-in"}, false)
		check(t, os.Mkdir(d.a+name+"-in/shot/sub/unseen", 0o755))
		check(t, call(sub+"/both", sub+"/unseen/x"))
		wantFile(t, d.a+name+"-in/shot/sub/unseen/x", "new")
	}

	// The link is called as its source is, and its directory has been swapped.
	for i, byDescriptor := range []bool{false, true} {
		a, b := fmt.Sprint(d.a, "/", i), fmt.Sprint(d.b, "/", i)
		for _, dir := range []string{"/from/sub", "/to/sub", "/next/sub"} {
			check(t, os.MkdirAll(a+dir, 0o755))
		}
		write(t, a+"/from/sub/frame", "pixels")
		from, to := open(t, b+"/from/sub", os.O_RDONLY), open(t, b+"/to/sub", os.O_RDONLY)
		check(t, unix.Renameat2(unix.AT_FDCWD, a+"/to", unix.AT_FDCWD, a+"/next", unix.RENAME_EXCHANGE))
		if byDescriptor {
			check(t, unix.Linkat(int(from.Fd()), "frame", int(to.Fd()), "frame", 0))
			wantFile(t, a+"/next/sub/frame", "pixels")
		} else {
			check(t, unix.Link(b+"/from/sub/frame", b+"/to/sub/frame"))
			wantFile(t, a+"/to/sub/frame", "pixels")
		}
	}
}

func testInsideAndThrough(t *testing.T, d dirs) {
	// B holds the old shot/sub open, and its kernel still has the way there.
	swap := func(name string) (inside int, a, b string) {
		a, b = d.a+name, d.b+name
		check(t, errors.Join(os.MkdirAll(a+"/shot/sub", 0o755), os.MkdirAll(a+"/next/sub", 0o755)))
		write(t, a+"/shot/sub/old", "old")
		write(t, a+"/next/sub/new", "new")
		dir := open(t, b+"/shot/sub", os.O_RDONLY)
		check(t, unix.Renameat2(unix.AT_FDCWD, a+"/shot", unix.AT_FDCWD, a+"/next", unix.RENAME_EXCHANGE))
		return int(dir.Fd()), a, b
	}

	inside, a, b := swap("/link")
	check(t, unix.Linkat(inside, "old", unix.AT_FDCWD, b+"/shot/sub/old", 0))
	wantFile(t, a+"/shot/sub/old", "old")

	inside, a, b = swap("/rename")
	check(t, unix.Renameat(inside, "old", unix.AT_FDCWD, b+"/shot/sub/sub"))
	wantFile(t, a+"/shot/sub/sub", "old")

	// The kernel does not try bind again.
	_, a, b = swap("/b")
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	defer unix.Close(socket)
	address := &unix.SockaddrUnix{Name: fmt.Sprintf("/proc/self/fd/%d/shot/sub/socket", open(t, b, os.O_RDONLY).Fd())} // Short enough.
	check(t, errors.Join(unix.Bind(socket, address), lists(a+"/shot/sub", "[new socket]")))

	// As in C, both calls have the same arguments.
	inside, _, b = swap("/stat")
	var buffer [unix.PathMax]byte
	for _, path := range []string{"old", b + "/shot/sub/new"} {
		copy(buffer[:], path+"\x00")
		if _, _, errno := unix.Syscall6(unix.SYS_FACCESSAT, uintptr(inside), uintptr(unsafe.Pointer(&buffer)), 0, 0, 0, 0); errno != 0 {
			t.Errorf("%s: %v", path, errno)
		}
	}
}

func testNeverMissing(t *testing.T, d dirs) {
	for range 10 {
		wantMissing(t, d.b+"/done")
		write(t, d.a+"/done", "")
		_, err := os.Stat(d.b + "/done")
		check(t, err)
		check(t, lists(d.b, "[done]"))
		check(t, os.Remove(d.a+"/done"))
		check(t, lists(d.b, "[]"))
	}
}

func testCreateRace(t *testing.T, d dirs) {
	for i := range 30 {
		var winners atomic.Int32
		racer := func(mount string) func() error {
			return func() error {
				shared, err := os.OpenFile(fmt.Sprint(mount, "/shared", i), os.O_CREATE|os.O_WRONLY, 0o644)
				if err != nil {
					return err
				}
				shared.Close()
				claim, err := os.OpenFile(fmt.Sprint(mount, "/claim", i), os.O_CREATE|os.O_EXCL, 0o644)
				if errors.Is(err, fs.ErrExist) {
					return nil
				}
				winners.Add(1)
				return errors.Join(err, claim.Close())
			}
		}
		if together(t, racer(d.a), racer(d.b)); winners.Load() != 1 {
			t.Fatalf("O_EXCL succeeded %d times", winners.Load())
		}
	}
}

func testStatSeesLatestClose(t *testing.T, d dirs) {
	check(t, os.MkdirAll(d.a+"/x/y", 0o755))
	write(t, d.a+"/x/y/asset", "")
	var confirmed atomic.Int64
	stats := repeat(hammerTime, func(int) error {
		least := confirmed.Load()
		info, err := os.Stat(d.b + "/x/y/asset")
		if err == nil && info.Size() < least {
			return fmt.Errorf("stat gave %d bytes after %d were confirmed", info.Size(), least)
		}
		return err
	})
	together(t, stats, stats, stats, stats, repeat(hammerTime, func(i int) error {
		defer confirmed.Store(int64(i))
		return os.Truncate(d.a+"/x/y/asset", int64(i))
	}))
}

func testListing(t *testing.T, d dirs) {
	const count = 1200 // More than a page.
	for i := range count {
		check(t, syscall.Mknod(fmt.Sprint(d.a, "/", i), syscall.S_IFREG|0o644, 0))
	}
	dir, seen := open(t, d.b, os.O_RDONLY), map[string]bool{}
	for {
		names, err := dir.Readdirnames(100)
		if errors.Is(err, io.EOF) {
			break
		}
		check(t, err)
		for _, name := range names {
			if seen[name] {
				t.Fatalf("%s is listed twice", name)
			}
			seen[name] = true
		}
		check(t, os.Remove(d.a+"/"+names[0])) // Which must not shift the rest.
	}
	if len(seen) != count {
		t.Fatalf("listed %d of %d", len(seen), count)
	}
	write(t, d.a+"/late", "")
	dir.Seek(0, io.SeekStart)
	if names, err := dir.Readdirnames(0); !slices.Contains(names, "late") {
		t.Fatalf("rewinding did not show a new name: %v", err)
	}
}

// testRenameOntoMoved has B rename a name that it has cached onto the name to
// which A has moved that very inode.
func testRenameOntoMoved(t *testing.T, d dirs) {
	for _, inside := range []string{"", "/file"} {
		for _, flags := range []uint{0, unix.RENAME_EXCHANGE} {
			for _, seen := range []bool{false, true} {
				dir := fmt.Sprint("/", len(inside), flags, seen)
				a, b := d.a+dir, d.b+dir
				save := func(text string) {
					check(t, os.MkdirAll(filepath.Dir(a+"/tmp"+inside), 0o755))
					write(t, a+"/tmp"+inside, text)
				}
				save("one")
				wantFile(t, b+"/tmp"+inside, "one")
				check(t, os.Rename(a+"/tmp", a+"/out"))
				save("two")
				if seen {
					wantFile(t, b+"/out"+inside, "one")
				}
				err := unix.Renameat2(unix.AT_FDCWD, b+"/tmp", unix.AT_FDCWD, b+"/out", flags)
				if inside != "" && flags == 0 {
					wantErrno(t, err, syscall.ENOTEMPTY)
					continue
				}
				check(t, err)
				wantFile(t, a+"/out"+inside, "two")
			}
		}
	}
}

func testRenameOfLinks(t *testing.T, d dirs) {
	link := func(text string, names ...string) {
		write(t, d.a+names[0], text)
		for _, name := range names[1:] {
			check(t, os.Link(d.a+names[0], d.a+name))
		}
		for _, name := range names {
			wantFile(t, d.b+name, text)
		}
	}
	// POSIX says that this does nothing.
	link("same", "/a", "/b")
	check(t, unix.Rename(d.b+"/a", d.b+"/b"))
	wantFile(t, d.b+"/a", "same")

	// Each of the rename's files has a stale name that the rename does not use.
	link("source", "/gone1", "/source")
	link("target", "/gone2", "/target")
	check(t, os.Remove(d.a+"/gone1"))
	check(t, os.Remove(d.a+"/gone2"))
	check(t, unix.Rename(d.b+"/source", d.b+"/target"))
	wantFile(t, d.a+"/target", "source")
	wantMissing(t, d.b+"/gone1")

	// The open that finds one name gone must not excuse the next from checking the other.
	link("removed", "/x", "/y")
	defer open(t, d.a+"/x", os.O_RDONLY).Close()
	check(t, os.Remove(d.a+"/x"))
	check(t, os.Remove(d.a+"/y"))
	for _, name := range []string{"/x", "/y"} {
		_, err := os.ReadFile(d.b + name)
		wantErrno(t, err, syscall.ENOENT)
	}

	// The source has a stale name, and the target's directory another.
	check(t, os.Mkdir(d.a+"/dir", 0o755))
	link("linked", "/dir/stale", "/kept")
	check(t, os.Remove(d.a+"/dir/stale"))
	check(t, os.Rename(d.a+"/dir", d.a+"/retired"))
	check(t, os.Mkdir(d.a+"/dir", 0o755))
	check(t, unix.Link(d.b+"/kept", d.b+"/dir/link"))
	wantFile(t, d.a+"/dir/link", "linked")

	link("old", "/left", "/right")
	write(t, d.a+"/new", "new")
	check(t, os.Rename(d.a+"/new", d.a+"/left"))
	check(t, unix.Renameat2(unix.AT_FDCWD, d.b+"/left", unix.AT_FDCWD, d.b+"/right", unix.RENAME_EXCHANGE))
	wantFile(t, d.a+"/left", "old")
	wantFile(t, d.a+"/right", "new")
}

func testExclusiveCreates(t *testing.T, d dirs) {
	exclusive := func(path string) error {
		fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	}
	check(t, exclusive(d.b+"/first"))
	write(t, d.a+"/taken", "mine")
	check(t, os.MkdirAll(d.a+"/dir/x/x", 0o755))
	check(t, os.Symlink("x/x", d.a+"/dir/link"))
	check(t, os.Symlink("nowhere", d.a+"/dangling"))
	for _, name := range []string{"taken", "taken", "dir", "dangling", ".snap"} {
		wantErrno(t, exclusive(d.b+"/"+name), syscall.EEXIST)
	}
	wantFile(t, d.b+"/taken", "mine")
	check(t, exclusive(d.b+"/dir/link/x")) // The way leads through two more of that name.
	wantFile(t, d.a+"/dir/x/x/x", "")
}
