package copies

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// neighbours is a mirror within one cluster. The third path is its destination through another mount.
type neighbours struct {
	sites
	elsewhere string
}

func TestOthersAtADestination(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can run a mirror")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 2})
	for name, test := range map[string]func(*testing.T, neighbours){
		"are refused during a transfer, and after a crash":    testRefusedUntilTheCopy,
		"keep what they had accepted before the transfer":     testEarlierWriter,
		"end the transfer if they delete its marker":          testMarkerDeleted,
		"shut out a mirror if they begin another transfer":    testTransferTakenOver,
		"find in a snapshot what a sync has replaced":         testSyncKeeps,
		"find it there if its directory was renamed":          testSyncKeepsBelow(`mv shot other`),
		"find it there if its directory was removed":          testSyncKeepsBelow(`rm -r shot`),
		"keep them if the source has links outside too":       testLinksOutsideBoth,
		"stop the mirror if they come just before its marker": testChangeBeforeTheCheck,
		"do not include the receiver's own late close":        testLateClose,
		"cannot reserve a directory that is not their own":    testOnlyOwnersReserve,
		"lose no store to a mapping":                          testEarlierMapping,
		"read pages for which a killed program had waited":    testKilledWaiter,
		"hold up no transfer by mapping a file":               testMappingInTheWay,
		"keep the bytes of their own hard links":              testLinkOutside,
		"get in again after a user's read-only copy":          testReadOnlyCopy,
		"get in again if the snapshot on its way is deleted":  testSourceDeleted,
		"are not blamed for a transfer that was given up":     testTransferGivenUp,
		"get in again if a first transfer is given up":        testFirstTransferGivenUp,
		"stop the mirror after a transfer that was given up":  testChangeAfterGivingUp,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := cluster.MountPath(0) + "/" + name
			s := neighbours{sites{first: top + "/first", second: top + "/second"}, cluster.MountPath(1) + "/" + name + "/second"}
			check(t, os.MkdirAll(s.first, 0o755))
			shell(t, s.first, `mkdir shot; echo 1 | tee shot/frame >shot/still; mkdir .snap/a`)
			s.mirror(t, "--name=test")
			shell(t, s.first, `echo 2 >shot/frame; mkdir .snap/b`)
			test(t, s)
		})
	}
}

// during runs a mirror, and calls a function once that has reserved the destination.
func (s sites) during(t *testing.T, reserved func()) error {
	m := s.open(t, func(step string) {
		if step == "sending" {
			reserved()
		}
	})
	defer m.Close()
	return m.CatchUp(t.Context())
}

func testRefusedUntilTheCopy(t *testing.T, s neighbours) {
	shell(t, s.second, `ln shot/still ../link; echo x >../outside; mkdir -p ../dir/.snap/own`)
	s.mirror(t, "--name=test", "--overwrite")
	shell(t, s.first, `echo 3 >shot/frame; mkdir .snap/c`)
	wantRefused := func() {
		for _, dir := range []string{s.second, s.elsewhere} {
			shell(t, dir, `
				for change in 'echo x >new' 'echo x >>shot/still' 'echo x >>../link' ': >shot/still' 'truncate -s 9 shot/still' 'touch shot/still' \
					'chmod 700 .' 'chmod 600 shot/still' 'setfattr -n user.a -v b shot' 'rm shot/still' 'mkdir shot/new' 'ln -s a b' 'mv shot other' \
					'mv shot ..' 'mv ../outside shot' 'mv ../dir .' 'ln shot/still ../another' 'ln ../outside shot'; do
					[[ $(bash -c "$change" 2>&1) == *busy* ]] || { echo "not refused: $change"; exit 1; }
				done
				[[ $(realmfs snapshot rollback shot a --yes 2>&1) == *reserved* && $(realmfs snapshot clone ../dir own shot/clone 2>&1) == *reserved* ]]
				[[ $(cat shot/still) == 1 ]]
				echo x >>../outside`)
		}
	}
	s.crash(t, func(step string) bool { return step == "sending" })
	wantRefused()
	check(t, s.during(t, wantRefused))
	s.wantEqualSnapshots(t, "c")
	shell(t, s.elsewhere, `echo x >new; [[ $(ls -A .snap) != *receiving* ]]`)
}

func testEarlierWriter(t *testing.T, s neighbours) {
	file, err := os.OpenFile(s.elsewhere+"/shot/frame", os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	_, err = file.WriteString("mine")
	check(t, err)
	s.mirror(t, "--overwrite")
	check(t, file.Sync())
	shell(t, s.second, `[[ $(cat .snap/before-mirror-*/shot/frame) == mine ]]`)
	s.wantEqualSnapshots(t, "b")
}

func testMarkerDeleted(t *testing.T, s neighbours) {
	if s.during(t, func() { shell(t, s.elsewhere, `rmdir .snap/.receiving-*; echo mine >shot/frame`) }) == nil {
		t.Error("the transfer went on")
	}
	s.mirrorRefuses(t, "--overwrite")
	shell(t, s.second, `[[ $(cat shot/frame) == mine && ! -e .snap/b ]]; echo x >new`)
}

func testTransferTakenOver(t *testing.T, s neighbours) {
	if s.during(t, func() { syncEqual(t, s.first+"/.snap/a", s.elsewhere) }) == nil {
		t.Error("the transfer went on")
	}
	shell(t, s.second, `[[ $(cat shot/frame) == 1 && ! -e .snap/b ]]`)
}

func testSyncKeeps(t *testing.T, s neighbours) {
	shell(t, s.elsewhere, `echo mine >extra`)
	awaitFinished(t, s.second+"/extra")
	refused(t, "--delete", s.first+"/.snap/b", s.second)
	wantSnapshots(t, s.second, "a", "a")
	shell(t, s.elsewhere, `rm extra; echo mine >shot/still`)
	if r := syncEqual(t, s.first+"/.snap/b", s.second); !strings.Contains(r.stderr, "before-sync-") {
		t.Errorf("it said %q", r.stderr)
	}
	shell(t, s.second, `[[ $(cat .snap/before-sync-*/shot/still) == mine ]]; echo x >new`)
}

func testSyncKeepsBelow(change string) func(*testing.T, neighbours) {
	return func(t *testing.T, s neighbours) {
		shell(t, s.elsewhere, `echo mine >shot/still`)
		shell(t, s.first, change+`; mkdir .snap/c`)
		syncEqual(t, s.first+"/.snap/c", s.second, "--delete")
		shell(t, s.second, `[[ $(cat .snap/before-sync-*/shot/still) == mine ]]`)
	}
}

func testOnlyOwnersReserve(t *testing.T, s neighbours) {
	check(t, os.Chmod(s.second, 0o777))
	cmd := command(t, s.first+"/.snap/b", s.second)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	if r := outcome(cmd); r.err == nil || !strings.Contains(r.stderr, "owner") {
		t.Errorf("another user's sync gave %+v", r)
	}
	wantSnapshots(t, s.second, "a", "a")
}

// The state is that of a mirror which has crashed between its first marker and its check.
func testChangeBeforeTheCheck(t *testing.T, s neighbours) {
	shell(t, s.elsewhere, `echo mine >shot/frame`)
	receiver, err := control.OpenReceiver(s.second)
	check(t, err)
	_, err = receiver.Snapshot(".receiving-early", client.SnapshotOptions{Origin: 4, Reserves: true})
	receiver.Close()
	check(t, err)
	s.mirrorRefuses(t, "--overwrite")
	shell(t, s.second, `[[ $(cat shot/frame) == mine ]]; echo x >new`)
}

// A copy that had the file as unfinished would differ from the live tree, and so stop the next transfer.
func testLateClose(t *testing.T, s neighbours) {
	receiver, err := control.OpenReceiver(s.second)
	check(t, err)
	defer receiver.Close()
	marker, err := receiver.Snapshot("marker", client.SnapshotOptions{Reserves: true})
	check(t, err)
	file, err := os.Create(s.second + "/late")
	check(t, err)
	_, err = file.WriteString("whole")
	check(t, err, file.Sync())
	time.AfterFunc(time.Second, func() { file.Close() }) // That is later than a plain snapshot waits.
	_, err = receiver.Snapshot("copy", client.SnapshotOptions{Origin: 1, Replaces: marker.Sequence})
	check(t, err)
	if unfinished, err := control.Unfinished(s.second + "/.snap/copy"); err != nil || len(unfinished) > 0 {
		t.Errorf("the copy has %v as unfinished (%v)", unfinished, err)
	}
	labtest.Eventually(t, time.Minute, func() error {
		if unfinished, err := control.Unfinished(s.second); err != nil || len(unfinished) > 0 {
			return fmt.Errorf("%v are open: %w", unfinished, err)
		}
		return nil
	})
	s.mirror(t, "--name=test")
}

// mapper is another process that has a file open for reading and writing. Each line that it is told, it first repeats and then runs.
type mapper struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

func startMapper(t *testing.T, file string) mapper {
	labtest.NeedTool(t, "python3")
	cmd := exec.CommandContext(t.Context(), "python3", "-uc", `
import mmap, os, sys
m = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
for line in sys.stdin:
    print(line, end="")
    exec(line)`, file)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	out, otherErr := cmd.StdoutPipe()
	check(t, err, otherErr, cmd.Start())
	return mapper{cmd, in, bufio.NewReader(out)}
}

// begin returns once all statements but the last have ended.
func (m mapper) begin(t *testing.T, statements ...string) {
	for _, statement := range statements {
		_, err := io.WriteString(m.in, statement+"\n")
		_, otherErr := m.out.ReadString('\n')
		check(t, err, otherErr)
	}
}

// awaitRest waits until it sleeps, be that in a page fault or for its next line.
func (m mapper) awaitRest(t *testing.T) {
	labtest.Eventually(t, time.Minute, func() error {
		if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", m.Process.Pid)); err != nil || strings.Contains(string(stat), ") R ") {
			return fmt.Errorf("it has %q: %w", stat, err)
		}
		return nil
	})
}

func testEarlierMapping(t *testing.T, s neighbours) {
	m := startMapper(t, s.elsewhere+"/shot/still")
	m.begin(t, "m[0]", "")
	receiver, err := control.OpenReceiver(s.second)
	check(t, err)
	marker, err := receiver.Snapshot("marker", client.SnapshotOptions{Reserves: true})
	receiver.Close()
	check(t, err)
	m.begin(t, `m[:1] = b"x"; m.flush()`)
	time.Sleep(time.Second) // The store must wait, so there is nothing to wait for.
	check(t, control.DeleteSnapshot(s.second, marker), m.in.Close(), m.Wait())
	shell(t, s.second, `[[ $(cat shot/still) == x ]]`)
}

func testKilledWaiter(t *testing.T, s neighbours) {
	m := startMapper(t, s.elsewhere+"/shot/still")
	m.begin(t, "")
	receiver, err := control.OpenReceiver(s.second)
	check(t, err)
	marker, err := receiver.Snapshot("marker", client.SnapshotOptions{Reserves: true})
	receiver.Close()
	check(t, err)
	m.begin(t, "m[0]")
	m.awaitRest(t)
	check(t, m.Process.Kill())
	_ = m.Wait() // It tells of the kill.
	rescue := time.AfterFunc(30*time.Second, func() { _ = control.DeleteSnapshot(s.second, marker) })
	shell(t, s.elsewhere, `python3 -c 'import mmap, os; assert mmap.mmap(os.open("shot/still", os.O_RDONLY), 0, prot=mmap.PROT_READ)[:1] == b"1"'`)
	if !rescue.Stop() {
		t.Error("the reader waited for the reservation's end")
	}
}

func testMappingInTheWay(t *testing.T, s neighbours) {
	m := startMapper(t, s.second+"/shot/frame")
	m.begin(t, "")
	defer time.AfterFunc(time.Minute, func() { _ = m.Process.Kill() }).Stop()
	check(t, s.during(t, func() {
		m.begin(t, "m[0]")
		m.awaitRest(t)
	}))
	check(t, m.in.Close(), m.Wait())
	s.wantEqualSnapshots(t, "b")
}

func testLinksOutsideBoth(t *testing.T, s neighbours) {
	shell(t, s.first, `ln shot/still ../daily; ln shot/still twin; mkdir .snap/c`)
	s.mirror(t)
	shell(t, s.first, `chmod 600 twin; mkdir .snap/chmod`)
	if r := syncEqual(t, s.first+"/.snap/chmod", s.second); r.Bytes != 0 {
		t.Errorf("a new mode took %d bytes", r.Bytes)
	}
	shell(t, s.second, `ln twin ../delivery`)
	shell(t, s.first, `echo 2 >shot/still; mkdir .snap/d`)
	s.mirror(t)
	s.wantEqualSnapshots(t, "d")
	shell(t, s.second, `[[ $(cat ../delivery) == 1 && $(cat twin) == 2 && twin -ef shot/still ]]`)
}

func testLinkOutside(t *testing.T, s neighbours) {
	shell(t, s.second, `cp -al shot ../delivery`)
	shell(t, s.first, `chmod 600 shot/still; mkdir .snap/c`)
	s.mirror(t)
	s.wantEqualSnapshots(t, "c")
	shell(t, s.second, `[[ $(cat ../delivery/frame) == 1 && $(stat -c %a ../delivery/still) != 600 ]]`)
}

func testReadOnlyCopy(t *testing.T, s neighbours) {
	shell(t, s.first, `mkdir ../hers; chown -R 1000:1000 . ../hers; chmod 555 .; mkdir .snap/c`)
	for range 2 {
		cmd := command(t, s.first+"/.snap/c", s.first+"/../hers")
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
		if r := outcome(cmd); r.err != nil {
			t.Errorf("her sync gave %+v", r)
		}
	}
	shell(t, s.first, `chmod 755 ../hers`)
}

func testSourceDeleted(t *testing.T, s neighbours) {
	s.crash(t, func(step string) bool { return step == "sending" })
	shell(t, s.first, `realmfs snapshot release . b; rmdir .snap/b`)
	s.mirror(t, "--name=test")
	wantSnapshots(t, s.second, "a", "a")
	shell(t, s.elsewhere, `[[ $(cat shot/frame) == 1 ]]; echo x >new`)
}

// The state is that of a mirror which has crashed after it removed a file.
func testTransferGivenUp(t *testing.T, s neighbours) {
	receiver, err := control.OpenReceiver(s.second)
	check(t, err)
	_, err = receiver.Snapshot(".receiving-b", client.SnapshotOptions{Origin: 6, Reserves: true})
	removal := os.Remove(s.second + "/shot/still")
	receiver.Close()
	check(t, err, removal)
	shell(t, s.first, `rmdir .snap/b`)
	s.mirror(t, "--name=test")
	shell(t, s.first, `mkdir .snap/c`)
	s.mirror(t, "--name=test")
	s.wantEqualSnapshots(t, "c")
	shell(t, s.elsewhere, `echo x >new`)
}

func testFirstTransferGivenUp(t *testing.T, s neighbours) {
	fresh := sites{first: s.first + "/shot", second: s.second + " too"}
	check(t, os.Mkdir(fresh.second, 0o755))
	interrupt(t, fresh.second, ".receiving-c")
	fresh.mirrorRefuses(t, "no snapshot")
	wantFree(t, fresh.second, true)
	shell(t, fresh.first, `mkdir .snap/d`)
	fresh.mirror(t)
	fresh.wantEqualSnapshots(t, "d")
	shell(t, fresh.second, `[[ $(ls -A .snap) != *receiving* ]]`)
}

func testChangeAfterGivingUp(t *testing.T, s neighbours) {
	s.mirror(t, "--name=test")
	interrupt(t, s.second, ".receiving-c")
	s.mirror(t, "--name=test")
	shell(t, s.elsewhere, `[[ ! -e half ]]; echo mine >shot/frame`)
	interrupt(t, s.second, ".receiving-d-sync")
	s.mirror(t, "--name=test")
	wantFree(t, s.second, false) // A sync's reservation is not the mirror's to end.
	shell(t, s.second, `rmdir .snap/.receiving-d-sync; rm half; mkdir ../first/.snap/e`)
	s.mirrorRefuses(t, "--overwrite", "--name=test")
}

// interrupt leaves a directory as a transfer does that has crashed after its first file.
func interrupt(t *testing.T, dir, marker string) {
	receiver, err := control.OpenReceiver(dir)
	check(t, err)
	defer receiver.Close()
	_, err = receiver.Snapshot(marker, client.SnapshotOptions{Origin: 6, Reserves: true})
	check(t, err, os.Symlink("way", dir+"/half"))
}

func wantFree(t *testing.T, dir string, want bool) {
	t.Helper()
	if listing, err := send.List(dir); err != nil || listing.Marker().Reserves == want {
		t.Fatalf("its marker is %+v (%v)", listing.Marker(), err)
	}
}
