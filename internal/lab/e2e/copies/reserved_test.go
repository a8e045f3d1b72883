package copies

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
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
		"stop the mirror if they come just before its marker": testChangeBeforeTheCheck,
		"do not include the receiver's own late close":        testLateClose,
		"cannot reserve a directory that is not their own":    testOnlyOwnersReserve,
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
	refused(t, "--delete", s.first+"/.snap/b", s.second)
	wantSnapshots(t, s.second, "a", "a")
	shell(t, s.elsewhere, `rm extra; echo mine >shot/still`)
	if r := syncEqual(t, s.first+"/.snap/b", s.second); !strings.Contains(r.stderr, "before-sync-") {
		t.Errorf("it said %q", r.stderr)
	}
	shell(t, s.second, `[[ $(cat .snap/before-sync-*/shot/still) == mine ]]; echo x >new`)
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
	_, err = receiver.Snapshot("copy", client.SnapshotOptions{Replaces: marker.Sequence})
	check(t, err)
	if unfinished, err := control.Unfinished(s.second + "/.snap/copy"); err != nil || len(unfinished) > 0 {
		t.Errorf("the copy has %v as unfinished (%v)", unfinished, err)
	}
}
