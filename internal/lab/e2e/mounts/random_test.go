package mounts

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

var pathSeeds = flag.Uint64("path-seeds", 48, "how many sequences of random calls to compare with a local disk")

// tree is the planted tree as one thread sees it, with a descriptor for each directory.
type tree struct {
	root string
	dirs []int
}

// spot is a path from the root, or from the planted directory with that index, wherever it is by now.
type spot struct {
	from int
	path string
}

func (s spot) String() string {
	if s.from == 0 {
		return s.path
	}
	return fmt.Sprintf("(%s)%s", planted[s.from], s.path)
}

func (t tree) at(s spot) (dir int, path string) {
	if s.from == 0 {
		return unix.AT_FDCWD, t.root + s.path
	}
	return t.dirs[s.from], s.path[1:]
}

func openTree(root string) (t tree, err error) {
	t.root = root
	for _, dir := range planted {
		fd, openErr := unix.Open(root+dir, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		t.dirs, err = append(t.dirs, fd), errors.Join(err, openErr)
	}
	return t, err
}

func (t tree) close() {
	for _, fd := range t.dirs {
		_ = unix.Close(fd)
	}
}

func (t tree) with(s spot, flags int, use func(*os.File) (any, error)) (any, error) {
	dir, path := t.at(s)
	fd, err := unix.Openat(dir, path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), path)
	result, err := use(file)
	return result, errors.Join(err, file.Close())
}

func (t tree) read(s spot) (any, error) {
	return t.with(s, unix.O_RDONLY, func(file *os.File) (any, error) {
		data, err := io.ReadAll(file)
		return string(data), err
	})
}

// pathCall is a system call by path, which can be made in any tree.
type pathCall struct {
	text string
	run  func(tree) (any, error)
}

// randomSpot draws from so few names that the kernel has seen most of them. Directories
// keep their depth.
func randomSpot(random *rand.Rand, depth int, file bool) (s spot) {
	s.from = max(0, random.IntN(2*len(planted))-len(planted))
	below := depth - strings.Count(planted[s.from], "/")
	if below < 0 || below == 0 && !file {
		s.from, below = 0, depth
	}
	for range below {
		s.path += fmt.Sprint("/d", random.IntN(2))
	}
	if file {
		s.path += fmt.Sprint("/f", random.IntN(2))
	}
	return s
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func describeAt(dir int, path string) (any, error) {
	var stat unix.Stat_t
	err := unix.Fstatat(dir, path, &stat, 0)
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return fmt.Sprintf("%o", stat.Mode), err // File systems differ in the rest.
	}
	return fmt.Sprintf("%o, %d bytes, %d links", stat.Mode, stat.Size, stat.Nlink), err
}

func randomCall(random *rand.Rand, step int) pathCall {
	depth := 1 + random.IntN(2)
	f, g := randomSpot(random, random.IntN(3), true), randomSpot(random, random.IntN(3), true)
	d, e := randomSpot(random, depth, false), randomSpot(random, depth, false)
	either := pick(random, f, f, f, d) // So that names change between files and directories.
	call := func(verb string, s spot, run func(dir int, path string) error) pathCall {
		return pathCall{fmt.Sprint(verb, " ", s), func(t tree) (any, error) { return nil, run(t.at(s)) }}
	}
	use := func(verb string, s spot, flags int, run func(*os.File) (any, error)) pathCall {
		return pathCall{fmt.Sprint(verb, " ", s), func(t tree) (any, error) { return t.with(s, flags, run) }}
	}
	rename := func(verb string, from, to spot, flags uint) pathCall {
		return pathCall{fmt.Sprint(verb, " ", from, " ", to, " ", flags), func(t tree) (any, error) {
			fromDir, fromPath := t.at(from)
			toDir, toPath := t.at(to)
			return nil, unix.Renameat2(fromDir, fromPath, toDir, toPath, flags)
		}}
	}
	read := pathCall{fmt.Sprint("read ", either), func(t tree) (any, error) { return t.read(either) }}
	calls := []pathCall{
		read, read, read, read,
		call("mkdir", d, func(dir int, path string) error { return unix.Mkdirat(dir, path, 0o755) }),
		use("list", d, unix.O_RDONLY|unix.O_DIRECTORY, func(dir *os.File) (any, error) {
			names, err := dir.Readdirnames(0)
			return slices.Sorted(slices.Values(names)), err
		}),
		{fmt.Sprint("stat ", either), func(t tree) (any, error) {
			dir, path := t.at(either)
			return describeAt(dir, path)
		}},
		use("stat in", d, unix.O_PATH, func(dir *os.File) (any, error) { return describeAt(int(dir.Fd()), "f0") }),
		call("chmod", either, func(dir int, path string) error { return unix.Fchmodat(dir, path, 0o700|uint32(step%64), 0) }),
		use("write", either, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, func(file *os.File) (any, error) { return fmt.Fprint(file, step) }),
		call("truncate", spot{path: planted[f.from] + f.path}, func(_ int, path string) error { return unix.Truncate(path, 1) }),
		call("unlink", either, func(dir int, path string) error { return unix.Unlinkat(dir, path, 0) }),
		{fmt.Sprint("link ", f, " ", g), func(t tree) (any, error) {
			fromDir, from := t.at(f)
			toDir, to := t.at(g)
			return nil, unix.Linkat(fromDir, from, toDir, to, 0)
		}},
		call("rmdir", d, func(dir int, path string) error { return unix.Unlinkat(dir, path, unix.AT_REMOVEDIR) }),
		rename("rename", f, g, 0), rename("move", d, e, 0), rename("move", d, e, unix.RENAME_EXCHANGE),
	}
	return pick(random, calls...)
}

func outcome(result any, err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return fmt.Sprint(result, err)
}

var planted = []string{"", "/d0", "/d1", "/d0/d0", "/d0/d1", "/d1/d0"}

func plant(root string) (err error) {
	for _, dir := range planted {
		err = errors.Join(err, os.Mkdir(root+dir, 0o755), os.WriteFile(root+dir+"/f0", []byte(dir), 0o644))
	}
	return err
}

// compareCalls makes one call at a time, through either mount and on a local disk,
// and wants the same answers.
func compareCalls(seed uint64, d dirs, local string) error {
	if err := errors.Join(plant(d.a), plant(local)); err != nil {
		return err
	}
	var trees []tree
	for _, root := range []string{d.a, d.b, local} {
		t, err := openTree(root)
		defer t.close()
		if err != nil {
			return err
		}
		trees = append(trees, t)
	}
	random, story := rand.New(rand.NewPCG(seed, 0)), ""
	for _, dir := range planted {
		if random.IntN(3) > 0 {
			_, _ = os.Stat(d.b + dir + "/f0")
		}
	}
	for step := range 60 {
		call, mount := randomCall(random, step), random.IntN(2)
		// Half of the seeds go straight to the hardest case: two paths, after a directory has moved.
		for seed%2 == 1 && step < 6 && !strings.HasPrefix(call.text, []string{"move", "link", "rename"}[step%3]) {
			call, mount = randomCall(random, step), min(step%3, 1)
		}
		got, want := outcome(call.run(trees[mount])), outcome(call.run(trees[2]))
		story += fmt.Sprintf("\n%s on %d: %s", call.text, mount, got)
		if got != want {
			return fmt.Errorf("seed %d wanted %s at the end of:%s", seed, want, story)
		}
	}
	return nil
}

func testRandomCalls(t *testing.T, d dirs) {
	var seeds errgroup.Group
	seeds.SetLimit(32)
	local := t.TempDir()
	for seed := range *pathSeeds {
		sub := fmt.Sprint("/", seed)
		seeds.Go(func() error {
			if err := compareCalls(seed, dirs{d.a + sub, d.b + sub}, local+sub); err != nil {
				t.Error(err) // Each seed that fails has its own story.
			}
			return nil
		})
	}
	check(t, seeds.Wait())
}

// outlastedItsDirectory recognises the documented ESTALE of a listing whose directory may have been removed 2 s before.
func outlastedItsDirectory(err error, began time.Time) bool {
	failure, _ := errors.AsType[*os.PathError](err)
	return failure != nil && failure.Op == "readdirent" && errors.Is(err, syscall.ESTALE) && time.Since(began) >= 2*time.Second
}

// testRacingCalls makes the same calls all at once. None may show the kernel's
// walking again, as ESTALE, or fail in any way that a local disk would not.
func testRacingCalls(t *testing.T, d dirs) {
	usual := []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.ENOTDIR, syscall.EISDIR}
	check(t, plant(d.a+"/top"))
	var tasks []func() error
	for seed, mount := range []string{d.a, d.a, d.a, d.b, d.b, d.b} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		view, err := openTree(mount + "/top")
		defer view.close()
		check(t, err)
		tasks = append(tasks, repeat(hammerTime, func(step int) error {
			call := randomCall(random, step)
			began := time.Now()
			_, err := call.run(view)
			if errno, _ := errors.AsType[syscall.Errno](err); err != nil && !slices.Contains(usual, errno) && !outlastedItsDirectory(err, began) {
				return fmt.Errorf("%s: %w", call.text, err)
			}
			return nil
		}))
	}
	together(t, tasks...)
}
