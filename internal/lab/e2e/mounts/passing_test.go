package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// passing is a cluster whose first mount logs the kernel's requests. The second makes the changes.
type passing struct {
	dirs
	log *os.File
}

func startPassing(t *testing.T, leases bool) passing {
	mount := local.Node{Kind: local.Mount}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"="+strconv.FormatBool(leases)); node == mount {
			cmd.Args = append(cmd.Args, "--trace")
		}
	}})
	return passing{dirs{cluster.MountPath(0), cluster.MountPath(1)}, open(t, cluster.LogPath(mount), os.O_RDONLY)}
}

// pass looks for a missing file in a directory, and returns how many requests for attributes that took.
func (p passing) pass(t *testing.T, dir string) int {
	_, err := p.log.Seek(0, io.SeekEnd)
	check(t, err)
	_, err = unix.Open(p.a+dir+"/missing", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	wantErrno(t, err, unix.ENOENT)
	requests, err := io.ReadAll(p.log)
	check(t, err)
	return strings.Count(string(requests), ": GETATTR ")
}

// lend makes a directory, and returns once the kernel asks for no attributes on the way into it but the top's.
func (p passing) lend(t *testing.T, dir string) {
	check(t, os.MkdirAll(p.b+dir, 0o755))
	labtest.Eventually(t, time.Minute, func() error {
		if asked := p.pass(t, dir); asked != 1 {
			return fmt.Errorf("the way into %s took %d requests for attributes, want 1", dir, asked)
		}
		return nil
	})
}

func TestADirectoryThatIsOnlyPassedTakesOneRequest(t *testing.T) {
	t.Parallel()
	needRoot(t)
	for _, leases := range []bool{false, true} {
		t.Run(fmt.Sprint("leases=", leases), func(t *testing.T) {
			t.Parallel()
			p := startPassing(t, leases)
			p.lend(t, "/a/b/c/d/e")
			for round := range uint32(20) {
				p.pass(t, "/a/b/c/d/e")
				mode := 0o700 | round
				check(t, unix.Chmod(p.b+"/a/b/c", mode))
				wantModeAt(t, p.a+"/a/b/c/d/..", mode)
			}
			if leases { // A directory's times may then lag.
				return
			}
			p.lend(t, "/busy/shot")
			for round := range 20 {
				p.pass(t, "/busy/shot")
				check(t, os.Mkdir(fmt.Sprint(p.b, "/busy/shot/", round), 0o755))
				var got, want unix.Stat_t
				if check(t, errors.Join(unix.Stat(p.a+"/busy/shot", &got), unix.Stat(p.b+"/busy/shot", &want))); got.Mtim != want.Mtim || got.Nlink != want.Nlink {
					t.Fatalf("a stat shows the mtime %v and %d links, want %v and %d", got.Mtim, got.Nlink, want.Mtim, want.Nlink)
				}
			}
			p.lend(t, "/busy/shot") // Those calls have only passed too.
		})
	}
}

func wantModeAt(t *testing.T, path string, want uint32) {
	t.Helper()
	var stat unix.Stat_t
	if check(t, unix.Stat(path, &stat)); stat.Mode&0o777 != want {
		t.Fatalf("%s has the mode %o, want %o", path, stat.Mode&0o777, want)
	}
}

// Each case comes to hold TOP/show/shot, and returns a path that leads there with no lookup in the mount.
func TestWhoeverHoldsADirectorySeesTheLatestModeOfAllAboveIt(t *testing.T) {
	t.Parallel()
	needRoot(t)
	p := startPassing(t, false)
	opened := func(flags int) func(*testing.T, string) string {
		return func(t *testing.T, top string) string { return reopen(open(t, p.a+top+"/show/shot", flags)) }
	}
	movedIn := func(mover string) func(*testing.T, string) string {
		return func(t *testing.T, top string) string {
			check(t, os.Mkdir(p.b+top+"-shot", 0o755))
			held := reopen(open(t, p.a+top+"-shot", unix.O_PATH))
			check(t, unix.Rename(mover+top+"-shot", mover+top+"/show/shot"))
			check(t, unix.Stat(held+"/..", new(unix.Stat_t)))
			return held
		}
	}
	for name, hold := range map[string]func(t *testing.T, top string) string{
		"opened":            opened(unix.O_RDONLY),
		"opened as a path":  opened(unix.O_PATH),
		"moved in here":     movedIn(p.a),
		"moved in remotely": movedIn(p.b),
		"opened again through procfs and closed": func(t *testing.T, top string) string {
			listed := open(t, p.a+top+"/show/shot", unix.O_RDONLY)
			defer listed.Close()
			return reopen(open(t, reopen(listed), unix.O_PATH))
		},
		"a working directory": func(t *testing.T, top string) string {
			sleeper := exec.CommandContext(t.Context(), "sleep", "600")
			sleeper.Dir = p.a + top + "/show/shot"
			check(t, sleeper.Start())
			t.Cleanup(func() { _ = sleeper.Wait() })
			return fmt.Sprintf("/proc/%d/cwd", sleeper.Process.Pid)
		},
		"by its snapshot": func(t *testing.T, top string) string {
			check(t, os.Mkdir(p.b+top+"/show/shot/.snap/s", 0o755))
			return reopen(open(t, p.a+top+"/show/shot/.snap/s", unix.O_RDONLY)) + "/../.."
		},
		"before a remount": func(t *testing.T, top string) string {
			held := opened(unix.O_PATH)(t, top)
			check(t, remount(t, p.a))
			return held
		},
	} {
		t.Run(name, func(t *testing.T) {
			top := "/" + name
			p.lend(t, top+"/show/shot")
			held := hold(t, top)
			for _, mode := range []uint32{0o750, 0o751} {
				for dir, way := range map[string]string{top: "/../..", top + "/show": "/..", top + "/show/shot": ""} {
					for range 3 {
						p.pass(t, top+"/show/shot")
					}
					check(t, unix.Chmod(p.b+dir, mode))
					wantModeAt(t, held+way, mode)
				}
			}
		})
	}
	t.Run("a loan from just before", func(t *testing.T) {
		p.lend(t, "/lent/show/shot")
		held := opened(unix.O_RDONLY)(t, "/lent")
		check(t, unix.Chmod(p.b+"/lent/show", 0o750))
		wantModeAt(t, held+"/..", 0o750)
	})
}
