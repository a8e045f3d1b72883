package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// cost is what a system call asks of a cluster that has one meta. A read there is one call, even if it is for
// several shards, and a lookup beside it does not count. So the call waits for no more round trips in a row than the sum, and one to the stores if it saves bytes.
type cost struct{ reads, commits uint64 }

// pricedCall is one of a series of system calls, with the most that it may cost.
type pricedCall struct {
	name string
	most cost
	do   func() error
}

// meter returns what a mount has spent so far. It asks in a snapshot, which costs nothing.
func meter(t *testing.T, mount string) func() cost {
	check(t, os.MkdirAll(mount+"/meter/.snap/s", 0o755))
	dir := reopen(open(t, mount+"/meter/.snap/s", unix.O_PATH))
	return func() cost {
		counters, err := control.Counters(dir)
		check(t, err)
		spent := cost{commits: counters.Calls["commit"]}
		for _, method := range []string{"stat", "lookup", "list", "renew", "renew_at_once"} {
			spent.reads += counters.Calls[method]
		}
		spent.reads -= counters.EarlyLookups
		return spent
	}
}

// wantCosts repeats a series until one round of it keeps within all its limits. The first ones bring the leases.
func wantCosts(t *testing.T, spent func() cost, series func(round int) []pricedCall) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	round := 0
	labtest.Eventually(t, time.Minute, func() (dear error) {
		round++
		for _, call := range series(round) {
			before := spent()
			check(t, call.do())
			after := spent()
			if got := (cost{after.reads - before.reads, after.commits - before.commits}); got.reads > call.most.reads || got.commits > call.most.commits {
				dear = errors.Join(dear, fmt.Errorf("%s costs %+v, want %+v at most", call.name, got, call.most))
			}
		}
		return dear
	})
}

func TestWhatEachSystemCallCostsWithoutClocks(t *testing.T) {
	t.Parallel()
	needRoot(t)
	d := withoutLeases(t)
	spent, deep := meter(t, d.a), d.a+strings.Repeat("/d", 8)
	var fd int
	create := func(dir int, path string) func() error {
		return func() (err error) {
			fd, err = unix.Openat(dir, path, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
			return err
		}
	}
	writeSome := func() error { _, err := unix.Write(fd, make([]byte, 4096)); return err }
	closeIt := func() error { return unix.Close(fd) }
	saveByRename := func(dir string, opens, renames uint64, before func(round int)) func(*testing.T) {
		return func(t *testing.T) {
			check(t, os.MkdirAll(dir, 0o755))
			wantCosts(t, spent, func(round int) []pricedCall {
				before(round)
				frame := fmt.Sprint(dir, "/frame", round)
				return []pricedCall{
					{"open", cost{opens, 1}, create(unix.AT_FDCWD, frame+".tmp")},
					{"write", cost{}, writeSome},
					{"close", cost{0, 1}, closeIt},
					{"rename", cost{renames, 1}, func() error { return unix.Rename(frame+".tmp", frame) }},
				}
			})
		}
	}
	alone := func(int) {}
	t.Run("a save at the top, as of a container's bind", saveByRename(d.a, 1, 1, alone))
	t.Run("a save near the top", saveByRename(d.a+"/shot", 1, 1, alone))
	t.Run("a deep save", saveByRename(deep+"/shot", 1, 1, alone))
	t.Run("a deep save beside another mount's", saveByRename(deep+"/busy", 1, 1, func(round int) {
		write(t, fmt.Sprint(d.b, strings.TrimPrefix(deep, d.a), "/busy/other", round), "")
	}))

	t.Run("a file of tar and of rsync", func(t *testing.T) {
		check(t, os.MkdirAll(deep+"/unpacked/a/b", 0o755))
		top, times := int(open(t, deep+"/unpacked", unix.O_PATH).Fd()), []unix.Timespec{{Sec: 1}, {Sec: 1}}
		wantCosts(t, spent, func(round int) []pricedCall {
			name := fmt.Sprint("a/b/", round)
			return []pricedCall{
				{"open", cost{1, 1}, create(top, name+".tmp")},
				{"write", cost{}, writeSome},
				{"fchmod", cost{0, 1}, func() error { return unix.Fchmod(fd, 0o640) }},
				{"close", cost{0, 1}, closeIt},
				{"lstat", cost{1, 0}, func() error { return unix.Fstatat(top, name+".tmp", new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) }},
				{"utimensat", cost{1, 1}, func() error { return unix.UtimesNanoAt(top, name+".tmp", times, unix.AT_SYMLINK_NOFOLLOW) }},
				{"chmod", cost{1, 1}, func() error { return unix.Fchmodat(top, name+".tmp", 0o644, 0) }},
				{"rename", cost{1, 1}, func() error { return unix.Renameat(top, name+".tmp", top, name) }},
				{"unlink", cost{1, 1}, func() error { return unix.Unlinkat(top, name, 0) }},
				{"open in the descriptor's directory", cost{1, 1}, create(top, fmt.Sprint(round))},
				{"its close", cost{0, 1}, closeIt},
			}
		})
	})

	t.Run("calls that only read", func(t *testing.T) {
		check(t, errors.Join(os.MkdirAll(deep+"/assets/v1", 0o755), os.Symlink("v1", deep+"/assets/latest"), os.Symlink(deep, d.a+"/show")))
		write(t, deep+"/assets/v1/file", "one")
		check(t, unix.Setxattr(deep+"/assets/v1/file", "user.a", []byte("one"), 0))
		buffer := make([]byte, 4096)
		stat := func(path string) func() error { return func() error { return unix.Stat(path, new(unix.Stat_t)) } }
		sized := func(_ int, err error) error { return err }
		openIt := func(path string) func() error {
			return func() (err error) { fd, err = unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); return err }
		}
		wantCosts(t, spent, func(int) []pricedCall {
			return []pricedCall{
				{"stat", cost{1, 0}, stat(deep + "/assets/v1/file")},
				{"stat with ..", cost{4, 0}, stat(deep + "/assets/v1/../../assets/./v1/file")},
				{"stat through links", cost{3, 0}, stat(d.a + "/show/assets/latest/file")},
				{"readlink", cost{1, 0}, func() error { return sized(unix.Readlink(deep+"/assets/latest", buffer)) }},
				{"getxattr", cost{1, 0}, func() error { return sized(unix.Getxattr(deep+"/assets/v1/file", "user.a", buffer)) }},
				{"listxattr", cost{1, 0}, func() error { return sized(unix.Listxattr(deep+"/assets/v1/file", buffer)) }},
				{"open", cost{1, 0}, openIt(deep + "/assets/v1/file")},
				{"fstat", cost{1, 0}, func() error { return unix.Fstat(fd, new(unix.Stat_t)) }},
				{"read", cost{1, 0}, func() error { return sized(unix.Read(fd, buffer)) }},
				{"close", cost{}, closeIt},
				{"opendir", cost{1, 0}, openIt(deep + "/assets/v1")},
				{"getdents", cost{1, 0}, func() error { return sized(unix.Getdents(fd, buffer)) }},
				{"closedir", cost{}, closeIt},
			}
		})
	})
}

// Each call follows a like one, which has left all of its way in the cache.
func TestNoJumpOfAPathLeadsIntoAReplacedDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	d := withoutLeases(t)
	check(t, errors.Join(os.MkdirAll(d.a+"/work/scratch", 0o755), os.MkdirAll(d.a+"/show/shot", 0o755), os.Symlink(d.b+"/show", d.a+"/work/link")))
	scratch := int(open(t, d.b+"/work/scratch", unix.O_PATH).Fd())
	for i, way := range []string{d.b + "/show/shot", "../../show/shot", "../link/shot"} {
		for round := range 10 {
			frame, replaced := fmt.Sprint("/frame", i, round), fmt.Sprint(d.a, "/show/replaced", i, round)
			write(t, d.b+"/work/scratch/new", "")
			if round%5 == 4 {
				check(t, errors.Join(os.Rename(d.a+"/show/shot", replaced), os.Mkdir(d.a+"/show/shot", 0o755)))
			}
			check(t, unix.Renameat(scratch, "new", scratch, way+frame))
			wantFile(t, d.a+"/show/shot"+frame, "")
		}
	}
}

// Each call enters the first mount, waits in the second for a link, and comes back. Meanwhile the third makes a directory, and only then turns the link to it.
func TestAPathThatComesBackByANewLinkFindsWhatWasMadeBeforeThat(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 3, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	a, b, c, first := cluster.MountPath(0), cluster.MountPath(1), cluster.MountPath(2), local.Node{Kind: local.Mount}
	check(t, errors.Join(os.Mkdir(c+"/links", 0o755), os.Symlink(b+"/links/current", c+"/way")))
	version := 0
	publish := func() error {
		version++
		dir := fmt.Sprint("/v", version)
		return errors.Join(os.Mkdir(c+dir, 0o755), os.WriteFile(c+dir+"/file", nil, 0o644),
			os.Symlink(a+dir, c+"/links/next"), os.Rename(c+"/links/next", c+"/links/current"))
	}
	check(t, publish())
	climb := a + "/../" + filepath.Base(b) + "/links/current/"
	for name, call := range map[string]func() error{
		"a link":        func() error { return unix.Stat(a+"/way/file", new(unix.Stat_t)) },
		"a create":      func() error { return os.WriteFile(climb+"made", nil, 0o644) },
		"a second path": func() error { return unix.Rename(a+"/source", b+"/links/current/target") },
	} {
		write(t, c+"/source", "")
		for range 10 { // A shard gives the lease to one who keeps asking.
			_, err := os.ReadDir(a)
			check(t, errors.Join(err, unix.Stat(a+"/way/file", new(unix.Stat_t))))
		}
		result := make(chan error, 1)
		check(t, cluster.Pause(secondMount))
		go func() { result <- call() }()
		time.Sleep(150 * time.Millisecond) // If the call is slower than these, the test shows nothing.
		err := errors.Join(cluster.Pause(first), publish(), cluster.Resume(secondMount))
		time.Sleep(150 * time.Millisecond)
		check(t, errors.Join(err, cluster.Resume(first)))
		if err := <-result; err != nil {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// Both paths of the rename lead through a link in the second mount. Between the two, the third replaces a directory on the way, and only then turns the link.
func TestARenameWhoseLinkTurnsBetweenItsPathsLeadsIntoNoReplacedDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 3, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	a, b, c, first := cluster.MountPath(0), cluster.MountPath(1), cluster.MountPath(2), local.Node{Kind: local.Mount}
	for i, way := range []string{"/new", "/new/../new", "/old/../new"} {
		show, link := fmt.Sprint("/show", i), fmt.Sprint("/link", i)
		check(t, errors.Join(os.MkdirAll(c+show+"/old", 0o755), os.Symlink(a+show+"/old", c+link)))
		write(t, c+show+"/old/source", "")
		for range 10 { // A shard gives the lease to one who keeps asking.
			_, err := os.ReadDir(a + show)
			check(t, errors.Join(err, unix.Stat(b+link+"/source", new(unix.Stat_t))))
		}
		result := make(chan error, 1)
		check(t, cluster.Pause(first))
		go func() { result <- unix.Rename(b+link+"/source", b+link+"/target") }()
		time.Sleep(150 * time.Millisecond) // If the call is slower than these, the test shows nothing.
		err := errors.Join(cluster.Pause(secondMount), cluster.Resume(first))
		time.Sleep(150 * time.Millisecond)
		// The source is in each directory that the first path may find.
		err = errors.Join(err, cluster.Pause(first), os.MkdirAll(c+"/next/new", 0o755), os.Mkdir(c+"/next/old", 0o755),
			os.WriteFile(c+"/next/new/source", nil, 0o644), os.WriteFile(c+"/next/old/source", nil, 0o644),
			os.Rename(c+show, c+show+".replaced"), os.Rename(c+"/next", c+show),
			os.Symlink(a+show+way, c+"/turned"), os.Rename(c+"/turned", c+link), cluster.Resume(secondMount))
		time.Sleep(150 * time.Millisecond)
		check(t, errors.Join(err, cluster.Resume(first)))
		if err := errors.Join(<-result, unix.Access(c+show+"/new/target", unix.F_OK)); err != nil {
			t.Errorf("by %s: %v", way, err)
		}
	}
}
