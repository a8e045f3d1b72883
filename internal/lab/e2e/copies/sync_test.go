package copies

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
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
		"all attributes survive an import and an export":        testAttributes,
		"an ACL is reported, and its loss lets nobody in":       testLostACL,
		"ACLs survive, and the destination's default adds none": testACLs,
		"a file that has just been closed is finished":          testJustClosed,
		"only what changed is sent":                             testOnlyChanges,
		"a destination that has drifted is put right":           testDrift,
		"what is saved meanwhile is not removed":                testSavedMeanwhile,
		"size and time prove nothing for a snapshot":            testNoCommonSnapshot,
		"odd names and deep links are copied":                   testOddTrees,
		"a copy that was killed goes on, and shows no half":     testKilled,
		"an unfinished frame is unfinished on the second site":  testUnfinished,
		"what cannot be copied or kept is reported":             testProblems,
		"a request that makes no sense changes nothing":         testRefusals,
		"a path means the same after cd by a link":              testLinkedWorkingDirectory,
		"an account that may chown changes no link outside":     testCapableAccount,
		"a user copies another's linked file only once":         testUsersLinkedFile,
		"a directory can replace an unfinished file":            testDirectoryForUnfinished,
		"a relative snapshot is not taken for another shot's":   testRelativeSnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sites{cluster.MountPath(0) + "/" + name, cluster.MountPath(1) + "/copy: " + name, labtest.Dir(t)}
			check(t, os.Mkdir(s.first, 0o755))
			test(t, s)
		})
	}
}

func testDirectoryForUnfinished(t *testing.T, s sites) {
	shell(t, s.first, `sh -c 'exec 3>cache; echo half >&3; kill -KILL $$' || true`)
	syncEqual(t, s.first, s.second)
	shell(t, s.first, `rm cache; mkdir cache`)
	syncEqual(t, s.first, s.second, "--delete", "--workers=1") // With more, the directory is sometimes made in time.
}

func testUsersLinkedFile(t *testing.T, s sites) {
	shell(t, s.first, `echo plate >plate; chmod 664 plate; ln plate published`)
	for _, want := range []int{len("plate\n"), 0} {
		cmd := command(t, s.first, s.second)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
		if r := outcome(cmd); r.Bytes != want || r.Checked == 0 { // It cannot keep the owner, and says so.
			t.Errorf("it gave %+v, where %d bytes were due", r, want)
		}
	}
}

func testLinkedWorkingDirectory(t *testing.T, s sites) {
	shell(t, s.first, fmt.Sprintf(`copy=%q empty=%q
		mkdir -p assets show/{assets,shot}; echo studio >assets/tree; echo show >show/assets/tree
		mkdir {assets,show/assets,show/shot}/.snap/monday; ln -s show/shot current; ln -s show/shot/.snap versions
		(cd current; realmfs mirror --once ../assets "$copy"; cmp ../assets/tree "$copy/tree")
		cd versions; if realmfs sync "$empty" new; then false; fi; [[ $(ls) == monday ]]`, s.second, s.disk))
}

func testCapableAccount(t *testing.T, s sites) {
	shell(t, s.first, `echo private >file; chown 1001:1001 file; chmod 600 file`)
	syncEqual(t, s.first, s.disk+"/today")
	shell(t, s.first, `chown 1002 file`)
	labtest.Shell(t, s.disk, `cp -al today yesterday`)
	cmd := command(t, s.first, s.disk+"/today")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: 1000, Gid: 1000}, AmbientCaps: []uintptr{unix.CAP_CHOWN, unix.CAP_FOWNER, unix.CAP_DAC_OVERRIDE},
	}
	check(t, outcome(cmd).err)
	labtest.Shell(t, s.disk, `[[ $(stat -c %u today/file) == 1002 && $(stat -c %u yesterday/file) == 1001 ]]`)
}

func testRelativeSnapshot(t *testing.T, s sites) {
	shell(t, s.first, fmt.Sprintf(`copy=%q there=%q
		mkdir -p shot/sub next; echo shot >shot/scene; echo next >next/scene; mkdir {shot,next}/.snap/monday
		ln -s ../shot/sub next/link
		(cd next/link; realmfs sync ../.snap/monday "$copy by link") # To the shell, .. is next.
		echo frame >next/frame; mkdir next/.snap/tuesday
		if realmfs sync --delete next/.snap/tuesday "$copy by link"; then cmp next/scene "$copy by link/scene"; fi

		cd shot; mv "$there/shot" "$there/v1"; mv "$there/next" "$there/shot"
		if env -u PWD realmfs sync .snap/monday "$copy"; then cmp .snap/monday/scene "$copy/scene"; fi
		realmfs sync --delete "$there/shot/.snap/tuesday" "$copy"
		cmp "$there/shot/scene" "$copy/scene"`, s.second, strings.Replace(s.second, "copy: ", "", 1)))
}

func noise(size int) []byte {
	contents := make([]byte, size)
	_, _ = rand.Read(contents)
	return contents
}

func (s sites) snapshot(t *testing.T, name string) string {
	check(t, os.Mkdir(s.first+"/.snap/"+name, 0o755))
	return s.first + "/.snap/" + name
}

func testAttributes(t *testing.T, s sites) {
	labtest.NeedTool(t, "setfattr")
	labtest.NeedTool(t, "rsync")
	labtest.Shell(t, s.disk, `mkdir -p old/locked old/shared; cd old
		echo secret >private; chmod 600 private; setfattr -n user.take -v 2 private
		chgrp 77 shared; chmod 2775 shared; echo x >shared/inherits; echo y >plain; mv plain shared/
		echo z >locked/tool; chown 12:34 locked/tool; chmod 6755 locked/tool; setfattr -n user.empty locked/tool; chmod 500 locked
		ln private shared/link; ln -s ../private shared/symlink; chown -h 5:6 shared/symlink; mknod null c 1 3; touch -d 1969-07-20 $'\xff\n'
		echo start >sparse; truncate -s 50M sparse; echo middle >>sparse; truncate -s 100M sparse`)
	syncEqual(t, s.disk+"/old", s.first, "--read-back=always")
	labtest.Shell(t, s.first, `differences=$(rsync -naHXci --delete `+s.disk+`/old/ ./); [[ -z $differences && $(stat -c %b sparse) -lt 6000 ]]`)
	syncEqual(t, s.snapshot(t, "s"), s.disk+"/back")
	labtest.WantEqualTrees(t, s.disk+"/old", s.disk+"/back")
	var stat unix.Stat_t
	if check(t, unix.Stat(s.disk+"/back/sparse", &stat)); stat.Blocks*512 > 3*mib {
		t.Errorf("a sparse file takes %d blocks", stat.Blocks)
	}
	if r := syncEqual(t, s.disk+"/old", s.first); r.Copied+r.Removed > 0 {
		t.Errorf("a second run did %+v", r)
	}

	labtest.Shell(t, s.disk+"/old", `setfattr -x user.take private; rm shared/link; cp -p private shared/link; echo new >shared/new`)
	syncEqual(t, s.disk+"/old", s.first)
	labtest.Shell(t, s.first, `touch -r shared/new time; echo NEW >shared/new; touch -r time shared/new`)
	syncEqual(t, s.disk+"/old", s.first, "--checksum", "--delete")
}

func testACLs(t *testing.T, s sites) {
	labtest.NeedTool(t, "setfacl")
	labtest.NeedTool(t, "rsync")
	labtest.Shell(t, s.disk, `mkdir -p old/shared; cd old; echo plain >shared/older; mkdir shared/private
		echo secret >plate; setfacl --set u::rw,g::-,g:77:r,o::- plate; ln plate shared/link; ln -s ../plate shared/symlink
		setfacl -m u:12:-,d:g:77:rwx shared; mkdir shared/inherits; echo start >shared/sparse; truncate -s 9M shared/sparse; echo end >>shared/sparse`)
	isEqual := `differences=$(rsync -naHAXci --delete ` + s.disk + `/old/ ./); echo "$differences"; [[ -z $differences && $(stat -c %b shared/sparse) -lt 6000 ]]`
	for _, name := range []string{"one", "two"} {
		syncEqual(t, s.disk+"/old", s.first)
		labtest.Shell(t, s.first, isEqual)
		syncEqual(t, s.snapshot(t, name), s.second)
		labtest.Shell(t, s.second, isEqual)
		labtest.Shell(t, s.disk+"/old", `setfacl -m g:78:r plate; setfacl -k shared; setfacl -b shared/sparse`)
	}
}

func testLostACL(t *testing.T, s sites) {
	labtest.NeedTool(t, "setfacl")
	s.first = labtest.Dir(t)
	check(t, unix.Mount("none", s.first, "ramfs", 0, "")) // It stores no ACLs.
	defer func() { check(t, unix.Unmount(s.first, unix.MNT_DETACH)) }()
	labtest.Shell(t, s.disk, `mkdir -p old/shared; echo secret >old/plate; setfacl --set u::rw,g::-,g:77:r,o::- old/plate; setfacl -d -m g:77:rwx old/shared`)
	refused(t, "not kept: plate: system.posix_acl_access", s.disk+"/old", s.first)
	refused(t, "not kept: shared: system.posix_acl_default", s.disk+"/old", s.first)
	labtest.Shell(t, s.first, `[[ $(stat -c %a plate) == 600 && $(cat plate) == secret ]]`)
}

// cp -p sets the time before it closes, so the close comes after the file's last commit.
func testJustClosed(t *testing.T, s sites) {
	labtest.Shell(t, s.first, "echo pixels >"+s.disk+"/frame; cp -p "+s.disk+"/frame .")
	began := time.Now()
	if r := outcome(command(t, s.first, s.disk+"/exported")); r.err != nil && time.Since(began) < 2*time.Second {
		t.Errorf("sync did not wait for the shard to note the close: %s", r.stderr)
	}
}

func testOnlyChanges(t *testing.T, s sites) {
	check(t, os.MkdirAll(s.first+"/shot/render", 0o755), os.Mkdir(s.first+"/quiet", 0o755), os.WriteFile(s.first+"/cache", noise(20*mib), 0o644))
	for i := range 100 {
		check(t, os.WriteFile(fmt.Sprint(s.first, "/quiet/", i), nil, 0o644))
	}
	check(t, os.WriteFile(s.first+"/shot/render/frame", noise(5*mib), 0o644), os.WriteFile(s.first+"/quiet/plate", noise(5*mib), 0o644))
	syncEqual(t, s.snapshot(t, "one"), s.second)

	labtest.Shell(t, s.first, `mv shot published; ln quiet/plate published/plate; chmod 600 published/render/frame
		touch -r cache time; echo patch | dd of=cache bs=1M seek=7 conv=notrunc; touch -r time cache; rm time`)
	r := syncEqual(t, s.snapshot(t, "two"), s.second)
	if r.Since != "one" || r.Renamed != 1 || r.Bytes > 2*mib || r.Checked > 20 {
		t.Errorf("the second snapshot took %+v", r)
	}
	labtest.WantEqualTrees(t, s.first+"/.snap/one", s.second+"/.snap/one")

	// A rollback gives new inodes with the old data.
	labtest.Shell(t, s.first, labtest.Binary(t)+" snapshot rollback . one --yes")
	if r := syncEqual(t, s.snapshot(t, "three"), s.second); r.Since != "two" || r.Bytes > 3*mib {
		t.Errorf("the snapshot after a rollback took %+v", r)
	}
	if r := syncEqual(t, s.first+"/.snap/three", s.second); r.Copied > 0 || r.Snapshot != "three" {
		t.Errorf("sending it again took %+v", r)
	}
	check(t, os.Remove(s.first+"/.snap/three"), os.Remove(s.first+"/.snap/two"), os.Remove(s.first+"/.snap/one"))
	if r := syncEqual(t, s.snapshot(t, "four"), s.second); r.Since != "" || r.Bytes > 0 {
		t.Errorf("without an earlier snapshot it took %+v", r)
	}
}

func testDrift(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo one >ours; echo two >theirs; touch -d 2020-01-01 ours theirs gone; mkdir work`)
	syncEqual(t, s.snapshot(t, "one"), s.second)
	labtest.Shell(t, s.first, `echo ONE >ours; touch -d 2020-01-01 ours; rm -r gone work`)
	labtest.Shell(t, s.second, `echo TWO >theirs; touch -d 2020-01-01 theirs; echo precious >work/stray`)
	two := s.snapshot(t, "two")
	refused(t, `snapshot "two" was not taken`, two, s.second)
	labtest.Shell(t, s.second, `[[ -e work/stray && ! -e gone && ! -e .snap/two ]]`)
	syncEqual(t, two, s.second, "--delete")
}

func testKilled(t *testing.T, s sites) {
	const files = 300
	syncEqual(t, s.snapshot(t, "empty"), s.second)
	for i := range files {
		check(t, os.WriteFile(fmt.Sprintf("%s/%03d", s.disk, i), noise(3000), 0o644))
	}
	check(t, command(t, s.disk, s.first).Run())
	source := s.snapshot(t, "full")
	cmd := command(t, "--workers=1", source, s.second)
	check(t, cmd.Start())
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(s.second + "/030"); err == nil {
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
	if r := syncEqual(t, source, s.second); r.Copied > files-10 {
		t.Errorf("the second run copied %d files of %d", r.Copied, files)
	}
	labtest.WantEqualTrees(t, source, s.second+"/.snap/full")
}

func testUnfinished(t *testing.T, s sites) {
	send := func(name, want string) {
		t.Helper()
		syncEqual(t, s.snapshot(t, name), s.second)
		for _, file := range []string{"done", "shot/frame", "moved/frame"} {
			copied := s.second + "/.snap/" + name + "/" + file
			if _, err := os.Stat(copied); (err == nil || file == want) && isUnfinished(t, copied) != (file == want) {
				t.Fatalf("%s has the wrong mark, since just %q is unfinished", copied, want)
			}
		}
	}
	check(t, os.Mkdir(s.first+"/shot", 0o755), os.WriteFile(s.first+"/done", []byte("take 1"), 0o644))
	frame, err := os.Create(s.first + "/shot/frame")
	check(t, err)
	_, err = frame.WriteString("half")
	check(t, err, frame.Sync())
	awaitFinished(t, s.first+"/done")
	send("first", "shot/frame")
	check(t, os.Rename(s.first+"/shot", s.first+"/moved"))
	send("untouched", "moved/frame")
	again, err := os.OpenFile(s.first+"/done", os.O_WRONLY, 0)
	check(t, err, frame.Close())
	_, err = again.WriteString("take 2")
	check(t, err, again.Sync())
	awaitFinished(t, s.first+"/moved/frame")
	send("other", "done")
	check(t, again.Close())
	awaitFinished(t, s.first+"/done")
	send("last", "")
}

func testProblems(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir -p old/.snap/inner old/closed old/open
		echo a >old/closed/a; echo b >old/open/b; chmod 4775 old/open/b; chmod 700 old/closed`)
	refused(t, "not copied: .snap: the destination's file system keeps this name", s.disk+"/old", s.first)
	if taken, err := os.ReadDir(s.first + "/.snap"); err != nil || len(taken) > 0 {
		t.Errorf("the import took the snapshots %v, %v", taken, err)
	}

	check(t, os.MkdirAll(s.second+"/closed", 0o755), os.WriteFile(s.second+"/closed/precious", nil, 0o644))
	labtest.Shell(t, s.second, "chown -R 1000 .")
	cmd := command(t, s.snapshot(t, "s"), s.second)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	r := outcome(cmd)
	if r.err == nil || r.Snapshot != "" || !strings.Contains(r.stderr, "not copied: closed: permission denied") || !strings.Contains(r.stderr, "not kept: open/b: owner") {
		t.Errorf("an ordinary user's copy gave %+v", r)
	}
	labtest.Shell(t, s.second, `[[ -e closed/precious && $(stat -c %a open/b) == 755 && $(cat open/b) == b ]]`)
}

func testRefusals(t *testing.T, s sites) {
	check(t, os.Mkdir(s.first+"/sub", 0o755), os.MkdirAll(s.second+"/.snap/s", 0o755), os.WriteFile(s.second+"/file", []byte("kept"), 0o644))
	refused(t, "no such file", s.first+"/missing", s.second)
	refused(t, "not a directory", s.second+"/file", s.first)
	refused(t, "inside the other", s.first+"/sub", s.first)
	refused(t, "inside the other", s.first, s.first+"/sub/new")
	sameDir := path.Dir(s.second) + "/" + path.Base(s.first) // Through the other mount.
	check(t, os.WriteFile(s.first+"/sub/frame", nil, 0o644), os.Mkdir(s.disk+"/bound", 0o755), os.Mkdir(s.first+"/sub/.snap/s", 0o755))
	refused(t, "inside the other", "--delete", s.first+"/sub", sameDir)
	refused(t, "inside the other", "--delete", sameDir, s.first+"/sub")
	refused(t, "inside the other", "--delete", s.first, sameDir)
	refused(t, "inside the other", s.first, sameDir+"/sub/new")
	refused(t, "give a live directory", "--delete", s.disk, s.second+"/.snap")
	refused(t, "give a live directory", s.disk, s.second+"/.snap/new")
	check(t, os.MkdirAll(s.disk+"/tree/inner", 0o755), os.WriteFile(s.disk+"/tree/inner/frame", nil, 0o644))
	for inner, outer := range map[string]string{s.first + "/sub": sameDir, s.disk + "/tree/inner": s.disk + "/tree"} {
		for _, trees := range [][]string{{s.disk + "/bound", outer}, {outer, s.disk + "/bound"}} {
			const script = `mount --bind "$1" "$2" && "$0" sync --delete "$3" "$4"`
			output, _ := exec.Command("unshare", "--mount", "sh", "-c", script, labtest.Binary(t), inner, s.disk+"/bound", trees[0], trees[1]).CombinedOutput()
			if _, err := os.Stat(inner + "/frame"); err != nil || !bytes.Contains(output, []byte("inside the other")) {
				t.Errorf("with %s bound, sync %q said %q, and its file gives %v", inner, trees, output, err)
			}
		}
	}
	refused(t, "at least one worker", "--workers=0", s.first, s.second)
	refused(t, `has another snapshot called "s"`, s.snapshot(t, "s"), s.second)
	if contents, err := os.ReadFile(s.second + "/file"); !bytes.Equal(contents, []byte("kept")) {
		t.Errorf("the destination has %q, %v", contents, err)
	}
}

func isUnfinished(t *testing.T, file string) bool {
	t.Helper()
	names, err := control.Unfinished(path.Dir(file))
	check(t, err)
	return names[path.Base(file)]
}

// awaitFinished waits for word of a close. A snapshot before that has the file as being written.
func awaitFinished(t *testing.T, file string) {
	t.Helper()
	labtest.Eventually(t, time.Minute, func() error {
		if isUnfinished(t, file) {
			return errors.New(file + " stays unfinished")
		}
		return nil
	})
}

func TestAFencedNodesHalfFrameArrivesUnfinished(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	top := cluster.MountPath(1)
	s := sites{first: top + "/shot", second: top + "/copy", disk: labtest.Dir(t)}
	check(t, os.Mkdir(s.first, 0o755))
	frame, err := os.Create(cluster.MountPath(0) + "/shot/frame")
	check(t, err)
	defer frame.Close()
	_, err = frame.WriteString("half")
	check(t, err, frame.Sync())
	fenceAll(t, cluster)

	syncEqual(t, s.snapshot(t, "half"), s.second)
	syncEqual(t, s.first, top+"/plain")
	for _, file := range []string{s.first + "/frame", s.second + "/.snap/half/frame", s.second + "/frame", top + "/plain/frame"} {
		if !isUnfinished(t, file) {
			t.Errorf("%s counts as finished", file)
		}
	}
	refused(t, "not kept: frame: unfinished", s.first, s.disk+"/exported")

	check(t, os.WriteFile(s.first+"/frame", []byte("whole"), 0o644))
	awaitFinished(t, frame.Name())
	if syncEqual(t, s.snapshot(t, "whole"), s.second); isUnfinished(t, s.second+"/.snap/whole/frame") {
		t.Error("the frame that was rendered again counts as unfinished")
	}
}

// fenceAll ends every session, and waits until the second mount has a new one.
func fenceAll(t *testing.T, cluster *local.Cluster) {
	network, err := cluster.Network()
	check(t, err)
	defer network.Close()
	clients, err := admin.Clients(t.Context(), network, cluster.MetaAddresses())
	check(t, err)
	for _, client := range clients {
		_, err := admin.Fence(t.Context(), network, cluster.MetaAddresses(), client.Session)
		check(t, err)
	}
	labtest.Eventually(t, time.Minute, func() error {
		if now, err := control.Counters(cluster.MountPath(1)); err != nil || now.SessionsLost == 0 {
			return errors.Join(err, errors.New("the mount has not heard of the fence"))
		}
		return os.Chtimes(cluster.MountPath(1)+"/shot", time.Now(), time.Now())
	})
}
