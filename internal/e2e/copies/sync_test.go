package copies

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// sites is a new directory in each of two mounts, and a local one.
type sites struct{ first, second, disk string }

func TestSync(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can keep owners")
	}
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	for name, test := range map[string]func(*testing.T, sites){
		"all attributes survive an import and an export":       testAttributes,
		"only what changed is sent":                            testOnlyChanges,
		"a destination that has drifted is put right":          testDrift,
		"a copy that was killed goes on, and shows no half":    testKilled,
		"an unfinished frame is unfinished on the second site": testUnfinished,
		"what cannot be copied or kept is reported":            testProblems,
		"a request that makes no sense changes nothing":        testRefusals,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sites{cluster.MountPath(0) + "/" + name, cluster.MountPath(1) + "/copy: " + name, labtest.Dir(t)}
			check(t, os.Mkdir(s.first, 0o755))
			test(t, s)
		})
	}
}

func noise(size int) []byte {
	contents := make([]byte, size)
	_, _ = rand.Read(contents)
	return contents
}

func shell(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "bash", "-euc", "cd \"$0\"; "+script, dir)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func (s sites) snapshot(t *testing.T, name string) string {
	check(t, os.Mkdir(s.first+"/.snap/"+name, 0o755))
	return s.first + "/.snap/" + name
}

func testAttributes(t *testing.T, s sites) {
	labtest.NeedTool(t, "setfacl")
	shell(t, s.disk, `mkdir -p old/locked old/shared; cd old
		echo secret >private; chmod 600 private; setfacl -m u:1234:r private
		setfacl -d -m g:77:rwx shared; echo x >shared/inherits; echo y >plain; mv plain shared/
		echo z >locked/tool; chown 12:34 locked/tool; chmod 6755 locked/tool; setfattr -n user.empty locked/tool; chmod 500 locked
		ln private shared/link; ln -s ../private shared/symlink; chown -h 5:6 shared/symlink; mknod null c 1 3; touch -d 1969-07-20 $'\xff\n'
		echo start >sparse; truncate -s 50M sparse; echo middle >>sparse; truncate -s 100M sparse`)
	mirror(t, s.disk+"/old", s.first, "--read-back=always")
	mirror(t, s.snapshot(t, "s"), s.disk+"/back")
	wantEqual(t, s.disk+"/old", s.disk+"/back")
	var stat unix.Stat_t
	if check(t, unix.Stat(s.disk+"/back/sparse", &stat)); stat.Blocks*512 > 3*mib {
		t.Errorf("a sparse file takes %d blocks", stat.Blocks)
	}
	if r := mirror(t, s.disk+"/old", s.first); r.Copied+r.Removed > 0 {
		t.Errorf("a second run did %+v", r)
	}

	shell(t, s.disk+"/old", `setfacl -b private; rm shared/link; cp -p private shared/link; echo new >shared/new; setfacl -b shared/new`)
	mirror(t, s.disk+"/old", s.first)
	shell(t, s.first, `touch -r shared/new time; echo NEW >shared/new; touch -r time shared/new`)
	mirror(t, s.disk+"/old", s.first, "--checksum")
}

func testOnlyChanges(t *testing.T, s sites) {
	check(t, os.MkdirAll(s.first+"/shot/render", 0o755), os.Mkdir(s.first+"/quiet", 0o755), os.WriteFile(s.first+"/cache", noise(20*mib), 0o644))
	for i := range 100 {
		check(t, os.WriteFile(fmt.Sprint(s.first, "/quiet/", i), nil, 0o644))
	}
	check(t, os.WriteFile(s.first+"/shot/render/frame", noise(5*mib), 0o644), os.WriteFile(s.first+"/quiet/plate", noise(5*mib), 0o644))
	mirror(t, s.snapshot(t, "one"), s.second)

	shell(t, s.first, `mv shot published; ln quiet/plate published/plate; chmod 600 published/render/frame
		touch -r cache time; echo patch | dd of=cache bs=1M seek=7 conv=notrunc; touch -r time cache; rm time`)
	r := mirror(t, s.snapshot(t, "two"), s.second)
	if r.Since != "one" || r.Renamed != 1 || r.Bytes > 2*mib || r.Checked > 20 {
		t.Errorf("the second snapshot took %+v", r)
	}
	wantEqual(t, s.first+"/.snap/one", s.second+"/.snap/one")

	// A rollback gives new inodes with the old data.
	shell(t, s.first, labtest.Binary(t)+" snapshot rollback . one --yes")
	if r := mirror(t, s.snapshot(t, "three"), s.second); r.Since != "two" || r.Bytes > 3*mib {
		t.Errorf("the snapshot after a rollback took %+v", r)
	}
	if r := mirror(t, s.first+"/.snap/three", s.second); r.Copied > 0 || r.Snapshot != "three" {
		t.Errorf("sending it again took %+v", r)
	}
	check(t, os.Remove(s.first+"/.snap/three"), os.Remove(s.first+"/.snap/two"), os.Remove(s.first+"/.snap/one"))
	if r := mirror(t, s.snapshot(t, "four"), s.second); r.Since != "" || r.Bytes > 0 {
		t.Errorf("without an earlier snapshot it took %+v", r)
	}
}

func testDrift(t *testing.T, s sites) {
	shell(t, s.first, `echo one >ours; echo two >theirs; touch -d 2020-01-01 ours theirs`)
	mirror(t, s.snapshot(t, "one"), s.second)
	shell(t, s.first, `echo ONE >ours; touch -d 2020-01-01 ours`)
	shell(t, s.second, `echo TWO >theirs; touch -d 2020-01-01 theirs; mkdir stray`)
	mirror(t, s.snapshot(t, "two"), s.second)
}

func testKilled(t *testing.T, s sites) {
	const files = 300
	mirror(t, s.snapshot(t, "empty"), s.second)
	for i := range files {
		check(t, os.WriteFile(fmt.Sprint(s.first, "/", i), noise(30000), 0o644))
	}
	source := s.snapshot(t, "full")
	cmd := command(t, "--workers=2", source, s.second)
	check(t, cmd.Start())
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if entries, _ := os.ReadDir(s.second); len(entries) > 20 || time.Since(began) > time.Minute {
			break
		}
	}
	check(t, cmd.Process.Kill())
	if cmd.Wait() == nil {
		t.Fatal("the copy was over before it could be killed")
	}
	if _, err := os.Stat(s.second + "/.snap/full"); err == nil {
		t.Fatal("the second site shows half a snapshot")
	}
	if r := mirror(t, source, s.second); r.Copied > files-10 {
		t.Errorf("the second run copied %d files of %d", r.Copied, files)
	}
	wantEqual(t, source, s.second+"/.snap/full")
}

func testUnfinished(t *testing.T, s sites) {
	send := func(name string, want ...string) {
		t.Helper()
		mirror(t, s.snapshot(t, name), s.second)
		got, err := control.Unfinished(t.Context(), s.second+"/.snap/"+name)
		if slices.Sort(got); err != nil || !slices.Equal(got, want) {
			t.Fatalf("in snapshot %s, %q are unfinished (%v), want %q", name, got, err, want)
		}
	}
	check(t, os.Mkdir(s.first+"/shot", 0o755), os.WriteFile(s.first+"/done", []byte("take 1"), 0o644))
	frame, err := os.Create(s.first + "/shot/frame")
	check(t, err)
	_, err = frame.WriteString("half")
	check(t, err, frame.Sync())
	send("first", "shot/frame")
	check(t, os.Rename(s.first+"/shot", s.first+"/moved"))
	send("untouched", "moved/frame")
	again, err := os.OpenFile(s.first+"/done", os.O_WRONLY, 0)
	check(t, err, frame.Close())
	_, err = again.WriteString("take 2")
	check(t, err, again.Sync())
	send("other", "done")
	check(t, again.Close())
	send("last")
}

func testProblems(t *testing.T, s sites) {
	shell(t, s.disk, `mkdir -p old/.snap/inner old/closed old/open
		echo a >old/closed/a; echo b >old/open/b; chmod 4755 old/open/b; chmod 700 old/closed`)
	refused(t, "not copied: .snap: the destination's file system keeps this name", s.disk+"/old", s.first)
	if taken, err := os.ReadDir(s.first + "/.snap"); err != nil || len(taken) > 0 {
		t.Errorf("the import took the snapshots %v, %v", taken, err)
	}

	check(t, os.MkdirAll(s.second+"/closed", 0o755), os.WriteFile(s.second+"/closed/precious", nil, 0o644))
	shell(t, s.second, "chown -R 1000 .")
	cmd := command(t, s.snapshot(t, "s"), s.second)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	r := outcome(cmd)
	if r.err == nil || r.Snapshot != "" || !strings.Contains(r.stderr, "not copied: closed: permission denied") || !strings.Contains(r.stderr, "not kept: open/b: owner") {
		t.Errorf("an ordinary user's copy gave %+v", r)
	}
	shell(t, s.second, `[[ -e closed/precious && $(stat -c %a open/b) == 755 && $(cat open/b) == b ]]`)
}

func testRefusals(t *testing.T, s sites) {
	check(t, os.Mkdir(s.first+"/sub", 0o755), os.MkdirAll(s.second+"/.snap/s", 0o755), os.WriteFile(s.second+"/file", []byte("kept"), 0o644))
	refused(t, "no such file", s.first+"/missing", s.second)
	refused(t, "not a directory", s.second+"/file", s.first)
	refused(t, "inside the other", s.first+"/sub", s.first)
	refused(t, "inside the other", s.first, s.first+"/sub/new")
	refused(t, "at least one worker", "--workers=0", s.first, s.second)
	refused(t, `has another snapshot called "s"`, s.snapshot(t, "s"), s.second)
	if contents, err := os.ReadFile(s.second + "/file"); !bytes.Equal(contents, []byte("kept")) {
		t.Errorf("the destination has %q, %v", contents, err)
	}
}
