package copies

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// startSite starts a small cluster with one mount.
func startSite(t *testing.T) *local.Cluster {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can run a mirror")
	}
	return labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 1})
}

func TestMirror(t *testing.T) {
	t.Parallel()
	here, there := startSite(t), startSite(t)
	for name, test := range map[string]func(*testing.T, sites){
		"it holds only the newest, and leaves the holds of others": testHolds,
		"a deletion is not passed on":                              testDeletions,
		"work at the destination is never lost":                    testDiverged,
		"a request that makes no sense changes nothing":            testMirrorRefusals,
		"a look-alike is not taken for a rolled-back file":         testLookAlike,
		"a snapshot that does not fit gets no copy until it does":  testOverQuota,
		"a huge hole takes no time":                                testHugeHole,
		"no extended attribute stops it":                           testManyXattrs,
		"the snapshots of a shot follow it, or move aside":         testInnerSnapshots,
		"it ends equal after a crash at each step":                 testCrashAtEachStep,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sites{first: here.MountPath(0) + "/" + name, second: there.MountPath(0) + "/" + name}
			check(t, os.Mkdir(s.first, 0o755))
			test(t, s)
		})
	}
}

// shell runs a script in which realmfs is the program under test.
func shell(t *testing.T, dir, script string) {
	t.Helper()
	labtest.Shell(t, dir, fmt.Sprintf("realmfs() { %q \"$@\"; }; export -f realmfs\n%s", labtest.Binary(t), script))
}

func (s sites) mirrorCommand(t *testing.T, flags ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), labtest.Binary(t), append([]string{"mirror", s.first, s.second}, flags...)...)
}

func (s sites) mirror(t *testing.T, flags ...string) {
	t.Helper()
	if output, err := s.mirrorCommand(t, append(flags, "--once")...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func (s sites) mirrorRefuses(t *testing.T, want string, flags ...string) {
	t.Helper()
	if output, err := s.mirrorCommand(t, append(flags, "--once")...).CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
		t.Fatalf("got %v and %q, want a failure with %q", err, output, want)
	}
}

func (s sites) wantEqualSnapshots(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		labtest.WantEqualTrees(t, s.first+"/.snap/"+name, s.second+"/.snap/"+name)
	}
}

// snapshotNames returns a directory's snapshots in order, and those of them that are held.
func snapshotNames(t *testing.T, dir string) (all, held []string) {
	t.Helper()
	snapshots, err := control.Snapshots(dir)
	check(t, err)
	for _, snapshot := range snapshots {
		if all = append(all, snapshot.Name); snapshot.Held {
			held = append(held, snapshot.Name)
		}
	}
	return all, held
}

func wantSnapshots(t *testing.T, dir, wantAll, wantHeld string) {
	t.Helper()
	if all, held := snapshotNames(t, dir); strings.Join(all, " ") != wantAll || strings.Join(held, " ") != wantHeld {
		t.Fatalf("%s has %v and holds %v, want [%s] and [%s]", dir, all, held, wantAll, wantHeld)
	}
}

// wantMirrored checks that both sides have the same snapshots, and hold only the newest.
func (s sites) wantMirrored(t *testing.T) {
	t.Helper()
	all, _ := snapshotNames(t, s.first)
	wantSnapshots(t, s.first, strings.Join(all, " "), all[len(all)-1])
	wantSnapshots(t, s.second, strings.Join(all, " "), all[len(all)-1])
	s.wantEqualSnapshots(t, all...)
}

func testHolds(t *testing.T, s sites) {
	other := sites{first: s.first, second: s.second + " too"}
	shell(t, s.first, `mkdir .snap/a .snap/b`)
	s.mirror(t)
	s.wantMirrored(t)
	shell(t, s.first, `realmfs snapshot hold . b; mkdir .snap/c`)
	s.mirror(t)
	other.mirror(t)
	s.snapshot(t, "d")
	s.mirror(t)
	wantSnapshots(t, s.first, "a b c d", "b c d")
	other.mirror(t)
	wantSnapshots(t, s.first, "a b c d", "b d")
	shell(t, s.first, `[[ $(realmfs snapshot delete . d --yes 2>&1) == *'held by a mirror'* ]]`)

	refusal := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		refusal <- errors.Join(syscall.Setfsuid(1000), control.HoldFor(1001, s.first, client.Snapshot{Name: "a"}))
	}()
	if err := <-refusal; !errors.Is(err, syscall.EPERM) {
		t.Errorf("a user's hold in the name of another gave %v", err)
	}
}

func testDeletions(t *testing.T, s sites) {
	shell(t, s.first, `echo 1 >frame; mkdir .snap/{stays,goes,precious,twice,newest}`)
	s.mirror(t)
	shell(t, s.second, `realmfs snapshot hold . precious`)
	shell(t, s.first, `rmdir .snap/{goes,precious}`)
	s.mirror(t)
	s.mirror(t, "--keep=30d")
	wantSnapshots(t, s.second, "stays goes precious twice newest", "precious newest")
	s.mirror(t, "--keep=1ns")
	wantSnapshots(t, s.second, "stays precious twice newest", "precious newest")

	shell(t, s.first, `echo 2 >frame; rmdir .snap/twice; mkdir .snap/twice`)
	s.mirror(t)
	shell(t, s.second, `[[ $(cat .snap/twice/frame) == 1 && $(cat .snap/twice-2*/frame) == 2 ]]`)

	// Without the newest common snapshot it goes by an older one.
	shell(t, s.first, `realmfs snapshot release . twice; rmdir .snap/twice; echo 3 >frame; mkdir .snap/last`)
	s.mirror(t)
	s.wantEqualSnapshots(t, "last")
}

func testDiverged(t *testing.T, s sites) {
	shell(t, s.first, `echo ours >frame; touch -d 2020-01-01 frame; mkdir .snap/a`)
	check(t, os.Mkdir(s.second, 0o755))
	shell(t, s.second, `echo mine >frame; touch -d 2020-01-01 frame`)
	s.mirrorRefuses(t, "--overwrite")
	wantSnapshots(t, s.second, "", "")
	s.mirror(t, "--overwrite")
	shell(t, s.second, `[[ $(cat .snap/before-mirror-*/frame) == mine ]]; echo work >new`)
	s.snapshot(t, "b")
	s.mirrorRefuses(t, "--overwrite")
	s.mirror(t, "--overwrite")
	shell(t, s.second, `[[ $(cat .snap/before-mirror-*/new) == work ]]`)
	s.wantEqualSnapshots(t, "a", "b")

	// With nothing to send.
	shell(t, s.second, `echo idle >other`)
	s.mirror(t, "--overwrite")
	shell(t, s.second, `[[ ! -e other && $(cat .snap/before-mirror-*/other) == idle ]]`)

	// A failover in the middle of a transfer, and a mirror that somebody starts again.
	s.snapshot(t, "c")
	s.crash(t, func(step string) bool { return step == "sending" })
	shell(t, s.second, `ls -d .snap/.receiving-*; realmfs snapshot rollback . b --yes; echo later >new`)
	s.mirrorRefuses(t, "--overwrite")
	shell(t, s.second, `[[ $(cat new) == later ]]`)
}

func testMirrorRefusals(t *testing.T, s sites) {
	s.mirrorRefuses(t, "no snapshot of its own")
	disk := labtest.Dir(t)
	sites{first: s.snapshot(t, "a"), second: s.second}.mirrorRefuses(t, "not a live directory")
	sites{first: s.first + "/missing", second: s.second}.mirrorRefuses(t, "no such file")
	sites{first: s.first, second: s.first + "/inner"}.mirrorRefuses(t, "inside the other")
	sites{first: s.first, second: disk + "/unmounted"}.mirrorRefuses(t, "not a directory in a realmfs mount")
	sites{first: disk, second: s.second}.mirrorRefuses(t, "not a directory in a realmfs mount")
	sites{first: s.first}.mirrorRefuses(t, "a path is empty")
	s.mirrorRefuses(t, "at least one worker", "--workers=0")
	s.mirrorRefuses(t, "must be positive", "--keep=-1h")
	shell(t, s.first, `[[ ! -e inner && ! -e `+disk+`/unmounted ]]`)

	running := s.open(t, func(string) {})
	defer running.Close()
	s.mirrorRefuses(t, "another mirror")
	cmd := s.mirrorCommand(t, "--once")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	if r := outcome(cmd); r.err == nil || !strings.Contains(r.stderr, "only root") {
		t.Errorf("an ordinary user's mirror gave %+v", r)
	}
	wantSnapshots(t, s.first, "a", "")
}

func testOverQuota(t *testing.T, s sites) {
	check(t, os.Mkdir(s.second, 0o755), control.SetQuota(s.second, mib, 0), os.WriteFile(s.first+"/plate", noise(3*mib), 0o644))
	frame, err := os.Create(s.first + "/frame")
	check(t, err)
	_, err = frame.WriteString("half")
	check(t, err, frame.Sync())
	s.snapshot(t, "a")
	check(t, frame.Close())
	s.mirrorRefuses(t, "path=plate")
	shell(t, s.second, `[[ ! -e .snap/a ]]`)
	check(t, control.SetQuota(s.second, 0, 0))
	s.mirror(t)
	if s.wantMirrored(t); !isUnfinished(t, s.second+"/.snap/a/frame") {
		t.Error("the half frame counts as finished")
	}
}

func testLookAlike(t *testing.T, s sites) {
	shell(t, s.first, `mkdir shot
		echo good >shot/frame; touch -d 2020-01-01 shot/frame; mkdir shot/.snap/approved
		echo poor >shot/frame; touch -d 2020-01-01 shot/frame; mkdir .snap/a
		realmfs snapshot rollback shot approved --yes; mkdir .snap/b`)
	s.mirror(t)
	s.wantMirrored(t)
}

// The bytes are those that the source's mount has fetched from its stores, so reading ahead counts too.
func TestAMirrorSendsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	here := startSite(t)
	s := sites{first: here.MountPath(0) + "/show", second: startSite(t).MountPath(0) + "/show"}
	check(t, os.MkdirAll(s.first+"/shot/render", 0o755))
	for i, step := range []struct {
		change      string
		least, most uint64
	}{
		{`for file in shot/cache:20M shot/render/{1:3M,2:1M,3:9K}; do head -c ${file#*:} /dev/urandom >${file%:*}; done`, 24 * mib, 50 * mib},
		{`dd if=/dev/urandom of=shot/cache bs=1M seek=7 count=1 conv=notrunc`, mib, 2*mib - 1},
		{`dd if=/dev/urandom of=shot/cache bs=1M count=1 conv=notrunc`, mib, 2*mib - 1},
		{`mv shot published; chmod 600 published/cache`, 0, 0},
		{`rm -r published/render; : >published/cache`, 0, 0},
		{`realmfs snapshot rollback published 3 --yes`, 0, 0},
		{`realmfs snapshot rollback . 0 --yes`, 0, 0},
	} {
		shell(t, s.first, step.change)
		s.snapshot(t, fmt.Sprint(i))
		check(t, here.Stop(local.Node{Kind: local.Mount}), here.Up(t.Context())) // It has nothing cached then.
		s.mirror(t)
		counters, err := control.Counters(s.first)
		check(t, err)
		if t.Logf("%d bytes after %s", counters.FetchedBytes, step.change); counters.FetchedBytes < step.least || counters.FetchedBytes > step.most {
			t.Errorf("want %d to %d", step.least, step.most)
		}
	}
	s.wantMirrored(t)
}

func testHugeHole(t *testing.T, s sites) {
	const put = `put() { printf $1 | dd of=sparse bs=1M seek=$2 conv=notrunc status=none; }; `
	shell(t, s.first, put+`truncate -s 1000T sparse; mkdir .snap/a; put x 0; put y 300000000; mkdir .snap/b`)
	s.mirror(t)
	// With its old time, only the contents show the change.
	shell(t, s.second, put+`put z 700000000; touch -r .snap/b/sparse sparse`)
	s.snapshot(t, "c")
	s.mirror(t, "--overwrite")
	shell(t, s.second, `get() { dd if=.snap/$1/sparse bs=1 count=1 skip=$2M status=none | tr '\0' 0; }
		[[ $(get b 0)$(get b 300000000)$(get c 300000000)$(get c 700000000) == xyy0 ]]`)
}

func testManyXattrs(t *testing.T, s sites) {
	shell(t, s.first, `touch file; setfacl -m u:7:r file`)
	var err error
	for i := 0; err == nil; i++ {
		err = syscall.Setxattr(s.first+"/file", fmt.Sprintf("user.%0250d", i), nil, 0)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	s.snapshot(t, "a")
	s.mirror(t)
}

func testInnerSnapshots(t *testing.T, top sites) {
	check(t, os.Mkdir(top.second, 0o755))
	s := sites{first: top.first, second: top.second + "/shows"}
	shell(t, s.first, `for shot in left right renamed dropped/deep; do mkdir -p $shot; echo $shot >$shot/frame; done; mkdir .snap/a`)
	s.mirror(t)
	shell(t, s.second, `mkdir {left,right,renamed,dropped/deep}/.snap/review; echo unsent >late`)
	shell(t, s.first, `mv left x; mv right left; mv x right; mkdir new; mv renamed new/name; rm -r dropped; mkdir .snap/b`)
	s.mirror(t, "--overwrite")
	s.wantEqualSnapshots(t, "b")
	shell(t, s.second, `[[ $(cat {left,right,new/name,../removed-by-copy-*/1-deep}/.snap/review/frame | xargs) == 'right left renamed dropped/deep' ]]`)
}
