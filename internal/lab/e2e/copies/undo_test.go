package copies

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

func TestSyncLosesNothingInRealmfs(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as another user")
	}
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	for name, test := range map[string]func(*testing.T, sites){
		"each kind of loss can be undone":                 testUndo,
		"a copy that only adds takes no snapshot":         testOnlyAdding,
		"what is saved after the snapshot stays":          testSavedAfterTheSnapshot,
		"nothing goes if no snapshot can be taken":        testNoSnapshot,
		"a mount within a local directory is kept":        testInnerMount,
		"an empty destination's range is kept":            testPreparedDestination,
		"an empty source is refused":                      testEmptySource,
		"the snapshot has nothing of the copy":            testSnapshotBeforeAnyChange,
		"a user's read-only directories are kept":         testReadOnlyDirectories,
		"what is changed unseen after the snapshot stays": testUnseenChange,
		"a dry run knows ranges, links and snapshots":     testDryRunOfTheRest,
		"a dry run tells what the real one does":          testDryRun,
		"a dry run of a send shows what it removes":       testDryRunOfASnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sites{cluster.MountPath(0) + "/" + name, cluster.MountPath(1) + "/copy: " + name, labtest.Dir(t)}
			check(t, os.Mkdir(s.first, 0o755), os.Mkdir(s.second, 0o755))
			test(t, s)
		})
	}
}

func testUndo(t *testing.T, s sites) {
	for i, change := range []string{
		"rm shot/frame", "rm -r shot", "echo last year >shot/frame", "rm shot/frame; mkdir shot/frame", "ln -sfn elsewhere link",
		"chmod 600 shot/frame", "chown 12 shot", "chmod 700 .", "setfattr -n user.note -v old shot",
	} {
		source, before, destination := fmt.Sprint(s.disk, "/source", i), fmt.Sprint(s.disk, "/before", i), fmt.Sprint(s.second, "/", i)
		check(t, os.Mkdir(before, 0o755))
		labtest.Shell(t, before, `mkdir shot; echo today >shot/frame; ln -s shot link`)
		syncEqual(t, before, source)
		syncEqual(t, before, destination)
		labtest.Shell(t, source, change)
		r := syncEqual(t, source, destination, "--delete")
		if !strings.Contains(r.stderr, "The snapshot before-sync-") {
			t.Fatalf("%s: sync said %q", change, r.stderr)
		}
		const describe = `find . -printf '%p %y %m %U %l\n' | sort; cat shot/frame; getfattr -dR shot`
		labtest.Shell(t, destination, fmt.Sprintf(`diff <(cd .snap/before-sync-*; %s) <(cd '%s'; %[1]s)`, describe, before))
	}
}

func testSnapshotBeforeAnyChange(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir shot; echo old >shot/frame`)
	syncEqual(t, s.disk, s.second)
	labtest.Shell(t, s.second, `mkdir .snap/before`)
	labtest.Shell(t, s.disk, `echo new | tee added shot/frame >/dev/null; touch -d tomorrow shot/frame`)
	syncEqual(t, s.disk, s.second, "--workers=1")
	kept, _ := snapshotNames(t, s.second)
	labtest.WantEqualTrees(t, s.second+"/.snap/before", s.second+"/.snap/"+kept[1])
}

func testReadOnlyDirectories(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir -p v1/inner v2; echo work in progress | tee v1/inner/model v2/model >/dev/null; chown -R 65534:65534 .`)
	labtest.Shell(t, s.second, `mkdir -p v1/inner v2; echo published | tee v1/inner/model v2/model >/dev/null
		chown -R 65534:65534 .; chmod -R a-w .; mkdir .snap/before`)
	cmd := command(t, s.disk, s.second)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if r := outcome(cmd); r.err != nil {
		t.Fatalf("%v\n%s", r.err, r.stderr)
	}
	kept, _ := snapshotNames(t, s.second)
	labtest.WantEqualTrees(t, s.disk, s.second)
	labtest.WantEqualTrees(t, s.second+"/.snap/before", s.second+"/.snap/"+kept[1])
}

// Each change keeps the size and the time, and comes after the copy has added a name.
func testUnseenChange(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir shot; echo longer | tee added shot/{bytes,mode,note} >/dev/null`)
	labtest.Shell(t, s.second, `mkdir shot; echo old | tee shot/{bytes,mode,note} >/dev/null; touch -d 2020-01-01 shot/*`)
	run, err := send.Open(s.disk, s.second, copier.Options{Workers: 1, ReadBack: copier.Auto, Report: func(copier.Problem) {}})
	check(t, err)
	defer run.Close()
	read, dirs := run.ReadRecords, 0
	run.ReadRecords = func(source, destination string, made bool) (copier.Records, error) {
		if dirs++; dirs == 2 {
			labtest.Shell(t, s.second+"/shot", `echo new >bytes; touch -d 2020-01-01 bytes; chmod 600 mode; setfattr -n user.note -v hers note`)
		}
		return read(source, destination, made)
	}
	_, err = run.Run(t.Context())
	check(t, err)
	labtest.Shell(t, s.second, `[[ $(cat shot/* | xargs) == "new old old" ]]`)
}

func testDryRunOfTheRest(t *testing.T, s sites) {
	shell(t, s.first, `realmfs snapshot range . 1-5; mkdir shot; echo x >shot/a; mkdir shot/b; ln shot/a shot/b/link`)
	labtest.Shell(t, s.second, fmt.Sprintf(`mkdir b; cp -p %q a; cp -p a b/link`, s.first+"/shot/a"))
	awaitAllFinished(t, s.first+"/shot")
	wantPreview(t, "[{change .} {replace b/link}]", "--workers=1", s.first+"/shot", s.second)
	check(t, command(t, s.first+"/shot", s.second).Run())
	wantPreview(t, "[]", s.first+"/shot", s.second)
	labtest.Shell(t, s.second, `mkdir -p extra/inner/.snap/hers`)
	refused(t, "has snapshots of its own", "--delete", "--dry-run", s.first+"/shot", s.second)
	refused(t, "has snapshots of its own", "--delete", s.first+"/shot", s.second)
}

func testOnlyAdding(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `chmod 750 .; mkdir shot; echo 1 >shot/1`)
	syncEqual(t, s.disk, s.second, "--delete")
	labtest.Shell(t, s.disk, `echo 2 >shot/2`)
	syncEqual(t, s.disk, s.second, "--delete")
	wantSnapshots(t, s.second, "", "")
}

// With one worker, the copy removes extra, which takes the snapshot, and then compares z, before it goes on to the subdirectory.
func testSavedAfterTheSnapshot(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir shot; echo old | tee z shot/replaced >/dev/null`)
	syncEqual(t, s.disk, s.second)
	labtest.Shell(t, s.second, `echo old | tee extra shot/{removed,untouched} >/dev/null`)
	saved := []string{"replaced", "removed", "new"}
	run, err := send.Open(s.disk, s.second, copier.Options{
		Workers: 1, ReadBack: copier.Auto, Report: func(copier.Problem) {}, MayRemove: func(string) bool { return true },
		Suspect: func(string) bool {
			for _, name := range saved {
				if err := os.WriteFile(s.second+"/shot/"+name, []byte("irreplaceable"), 0o644); err != nil {
					t.Error(err)
				}
			}
			return false
		},
	})
	check(t, err)
	defer run.Close()
	_, err = run.Run(t.Context())
	if check(t, err); run.Counts().Failed != 3 {
		t.Errorf("the counts are %+v", run.Counts())
	}
	labtest.Shell(t, s.second, `[[ $(cat shot/*) == irreplaceableirreplaceableirreplaceable && ! -e extra ]]`)
}

func testNoSnapshot(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir shot; echo last year >shot/frame; echo new >shot/new; chown -R 65534:65534 .`)
	labtest.Shell(t, s.second, `mkdir shot; echo today | tee shot/{frame,extra} >/dev/null; chown -R 65534:65534 shot`)
	cmd := command(t, "--delete", s.disk, s.second)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if r := outcome(cmd); r.err == nil || !strings.Contains(r.stderr, "no snapshot could be taken") {
		t.Errorf("sync gave %v and %q", r.err, r.stderr)
	}
	labtest.Shell(t, s.second, `[[ $(cat shot/* | xargs) == "today today new" ]]`)
}

func testInnerMount(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir -p source/farm mnt/farm; echo new >source/farm/new`)
	labtest.Shell(t, s.second, `echo only >show`)
	const script = `mount --bind "$1" mnt/farm && "$0" sync --delete source mnt`
	cmd := exec.Command("unshare", "--mount", "sh", "-c", script, labtest.Binary(t), s.second)
	cmd.Dir = s.disk
	if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "of mnt/farm keeps") {
		t.Errorf("sync gave %v and %q", err, said)
	}
	labtest.Shell(t, s.second, `[[ ! -e show && $(cat .snap/before-sync-*/show) == only ]]`)
}

func testPreparedDestination(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `echo new >frame`)
	labtest.Shell(t, s.second, `setfattr -n user.realmfs.frames -v 1-9 .`)
	syncEqual(t, s.disk, s.second)
	labtest.Shell(t, s.second, `[[ $(getfattr --only-values -n user.realmfs.frames .snap/before-sync-*) == 1-9 ]]`)
}

func testEmptySource(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir empty full; echo kept >full/frame`)
	syncEqual(t, s.disk+"/full", s.second)
	for _, destination := range []string{s.disk + "/full", s.second} {
		refused(t, "the source is empty", "--delete", s.disk+"/empty", destination)
		refused(t, "the source is empty", "--dry-run", s.disk+"/empty", destination)
		labtest.Shell(t, destination, `[[ -s frame ]]`)
	}
	syncEqual(t, s.disk+"/empty", s.first)
}

func wantPreview(t *testing.T, want string, args ...string) {
	t.Helper()
	printed, err := command(t, append(args, "--dry-run")...).Output()
	var actions []struct{ Action, Path string }
	if check(t, err, json.Unmarshal(printed, &actions)); fmt.Sprint(actions) != want {
		t.Errorf("sync --dry-run %q gave %v, want %s", args, actions, want)
	}
}

func testDryRun(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir shot gone; echo old | tee shot/{same,replaced,closed} gone/frame >/dev/null`)
	wantPreview(t, "[{add .}]", s.disk, s.second+"/missing")
	syncEqual(t, s.disk, s.second)
	wantPreview(t, "[]", s.disk, s.second)
	labtest.Shell(t, s.disk, `rm -r gone; echo newer >shot/replaced; chmod 600 shot/closed; mkdir -p new/inner`)
	labtest.Shell(t, s.second, `mkdir .snap/before`)
	const others = " {add new} {change shot/closed} {replace shot/replaced}]"
	wantPreview(t, "[{leave gone}"+others, s.disk, s.second)
	wantPreview(t, "[{remove gone}"+others, "--delete", s.disk, s.second)
	labtest.WantEqualTrees(t, s.second+"/.snap/before", s.second)
	wantSnapshots(t, s.second, "before", "")
}

func testDryRunOfASnapshot(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo old | tee same gone patched >/dev/null; touch -d 2020-01-01 patched`)
	syncEqual(t, s.snapshot(t, "monday"), s.second)
	labtest.Shell(t, s.first, `rm gone; echo new >patched; touch -d 2020-01-01 patched`)
	labtest.Shell(t, s.second, `echo hers >own`)
	wantPreview(t, "[{remove gone} {leave own} {replace patched}]", s.snapshot(t, "tuesday"), s.second)
	wantSnapshots(t, s.second, "monday", "")
	labtest.Shell(t, s.second, `mkdir .snap/tuesday`)
	refused(t, "another snapshot called", "--dry-run", s.first+"/.snap/tuesday", s.second)
}
