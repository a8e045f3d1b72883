package mounts

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

var pathSeeds = flag.Uint64("path-seeds", 48, "how many sequences of random calls to compare with a local disk")

// pathCall is a system call by path, which can be made under any root.
type pathCall struct {
	text string
	run  func(root string) (string, error)
}

// randomCall draws from so few names that the kernel has most of them cached. A
// name is always a file's or always a directory's, and a call's two paths differ, in
// a race by their last names: docs/semantics.md lists what can go wrong otherwise.
func randomCall(random *rand.Rand, step int, racing bool) pathCall {
	dirAt := func(depth int) (dir string) {
		for _, level := range "de"[:depth] {
			dir += fmt.Sprintf("/%c%d", level, random.IntN(2))
		}
		return dir
	}
	file := func() string { return fmt.Sprint(dirAt(random.IntN(3)), "/f", random.IntN(2)) }
	depth := 1 + random.IntN(2)
	f, g, d, e := file(), file(), dirAt(depth), dirAt(depth)
	for e == d || g == f || racing && path.Base(f) == path.Base(g) {
		e, g = dirAt(depth), file()
	}
	change := func(text string, run func(string) error) pathCall {
		return pathCall{text, func(root string) (string, error) { return "", run(root) }}
	}
	rename := func(verb, from, to string, flags uint) pathCall {
		return change(fmt.Sprint(verb, " ", from, " ", to, " ", flags), func(r string) error {
			return unix.Renameat2(unix.AT_FDCWD, r+from, unix.AT_FDCWD, r+to, flags)
		})
	}
	read := pathCall{"read " + f, func(r string) (string, error) {
		data, err := os.ReadFile(r + f)
		return string(data), err
	}}
	calls := []pathCall{
		read, read, read, read,
		change("mkdir "+d, func(r string) error { return unix.Mkdir(r+d, 0o755) }),
		{"list " + d, func(r string) (string, error) {
			entries, err := os.ReadDir(r + d)
			return fmt.Sprint(entries), err
		}},
		{"stat " + f, func(r string) (string, error) { return "", unix.Stat(r+f, &unix.Stat_t{}) }},
		change("write "+f, func(r string) error { return os.WriteFile(r+f, fmt.Append(nil, step), 0o644) }),
		change("truncate "+f, func(r string) error { return unix.Truncate(r+f, 1) }),
		change("unlink "+f, func(r string) error { return unix.Unlink(r + f) }),
		change("link "+f+" "+g, func(r string) error { return link(r+f, r+g) }),
		change("rmdir "+d, func(r string) error { return unix.Rmdir(r + d) }),
		rename("rename", f, g, 0), rename("move", d, e, 0), rename("move", d, e, unix.RENAME_EXCHANGE),
	}
	return calls[random.IntN(len(calls))]
}

// link gives EEXIST where ENOENT applies too, as POSIX lets it.
func link(source, name string) error {
	err := unix.Link(source, name)
	if err == unix.ENOENT {
		if _, there := os.ReadFile(name); there == nil {
			return unix.EEXIST
		}
	}
	return err
}

func outcome(text string, err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return fmt.Sprint(text, err)
}

var planted = []string{"", "/d0", "/d1", "/d0/e0", "/d0/e1", "/d1/e0"}

func plant(root string) (err error) {
	for _, dir := range planted {
		err = errors.Join(err, os.Mkdir(root+dir, 0o755), os.WriteFile(root+dir+"/f0", []byte(dir), 0o644))
	}
	return err
}

// compareCalls makes one call at a time, through either mount and on a local disk,
// and wants the same answers. It stops soon: names that have changed are not cached.
func compareCalls(seed uint64, d dirs, local string) error {
	runtime.LockOSThread() // The mount tells callers apart by thread.
	defer runtime.UnlockOSThread()
	if err := errors.Join(plant(d.a), plant(local)); err != nil {
		return err
	}
	random, story := rand.New(rand.NewPCG(seed, 0)), ""
	for _, dir := range planted {
		if random.IntN(3) > 0 {
			_, _ = os.Stat(d.b + dir + "/f0")
		}
	}
	for step := range 20 {
		call, mount := randomCall(random, step, false), random.IntN(2)
		// Half of the seeds go straight to the hardest case: two paths, after a directory has moved.
		for seed%2 == 1 && step < 6 && !strings.HasPrefix(call.text, []string{"move", "link", "rename"}[step%3]) {
			call, mount = randomCall(random, step, false), min(step%3, 1)
		}
		got, want := outcome(call.run([]string{d.a, d.b}[mount])), outcome(call.run(local))
		story += fmt.Sprintf("\n%s on %d: %s", call.text, mount, got)
		// A stat may still find what has gone.
		if lags := strings.HasPrefix(call.text, "stat") && got == outcome("", nil); got != want && !lags {
			return fmt.Errorf("seed %d wanted %s at the end of:%s", seed, want, story)
		}
	}
	return nil
}

func testRandomCalls(t *testing.T, d dirs) {
	var seeds errgroup.Group
	seeds.SetLimit(16)
	local := t.TempDir()
	for seed := range *pathSeeds {
		sub := fmt.Sprint("/", seed)
		seeds.Go(func() error { return compareCalls(seed, dirs{d.a + sub, d.b + sub}, local+sub) })
	}
	check(t, seeds.Wait())
}

// testRacingCalls makes the same calls all at once. None may show the kernel's
// walking again, as ESTALE, or fail in any way that a local disk would not.
func testRacingCalls(t *testing.T, d dirs) {
	usual := []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY}
	check(t, plant(d.a+"/top"))
	var tasks []func() error
	for seed, mount := range []string{d.a, d.a, d.a, d.b, d.b, d.b} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		tasks = append(tasks, repeat(hammerTime, func(step int) error {
			call := randomCall(random, step, true)
			_, err := call.run(mount + "/top")
			if errno, _ := errors.AsType[syscall.Errno](err); err != nil && !slices.Contains(usual, errno) {
				return fmt.Errorf("%s: %w", call.text, err)
			}
			return nil
		}))
	}
	together(t, tasks...)
}
