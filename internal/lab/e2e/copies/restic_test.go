//go:build heavy

package copies

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// startS3 runs a mock that keeps its objects in memory, and returns its port.
func startS3(t *testing.T) string {
	build := exec.CommandContext(t.Context(), "go", "tool", "-n", "-modfile=tools/s3-tool.mod", "gofakes3")
	build.Dir, build.Stderr = repository, t.Output()
	program, err := build.Output()
	check(t, err)
	server := exec.CommandContext(t.Context(), strings.TrimSpace(string(program)), "-backend=memory", "-initialbucket=studio", "-host=127.0.0.1:0")
	port, _ := startServer(t, server, `using port: (\d+)`)
	return port
}

func TestBackingUpWithResticByTheRunbook(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "restic")
	elsewhere := labtest.Dir(t)
	r := newRunbook(t, startSite(t).MountPath(0), elsewhere)
	// With these keys set, restic asks no other service for any.
	prelude := `echo secret >password; export RESTIC_PASSWORD_FILE=$PWD/password RESTIC_CACHE_DIR=$PWD/cache
		export AWS_ACCESS_KEY_ID=mock AWS_SECRET_ACCESS_KEY=mock RESTIC_REPOSITORY=s3:http://127.0.0.1:` + startS3(t) + "/studio\n"
	backUp := func(name, want string) {
		t.Helper()
		r.snapshot(t, name)
		shell(t, r.disk, prelude+r.paths.Replace(`output=$(/usr/share/realmfs/restic-snapshot /farm/shows `+name+`); [[ $output =~ `+want+` ]]`))
	}
	shell(t, r.first, `mkdir -p shot/{left,right}; cd shot; for frame in {left,right}/{1..5}; do head -c 99K /dev/urandom >$frame; done
		touch -d 2020-01-01 */*; chown 12:34 left/1; ln left/2 link; ln -s left/3 symlink`)
	r.run(prelude, "A backup on S3")
	shell(t, r.first, `echo again >shot/left/4; chmod 600 shot/left/5; echo new >shot/new`)
	backUp("tuesday", `Files:\ +1\ new,\ +1\ changed,\ +10\ unmodified`)
	shell(t, r.first, `cd shot; mv left other; mv right left`) // The frames keep their sizes and times.
	backUp("wednesday", "saved")

	// An ancestor's snapshot shows the directory that has the name now, and not the one that was backed up.
	shell(t, r.disk, prelude+r.paths.Replace(`
		backUp() {
			realmfs snapshot create /farm/shows $1
			name=$(ls /farm/shows/shot/left/.snap | grep $1)
			/usr/share/realmfs/restic-snapshot /farm/shows/shot/left $name
		}
		backUp thursday; mv /farm/shows/shot/{left,right}; mv /farm/shows/shot/{other,left}; backUp friday
		restic restore latest --tag $name --target friday; diff -r friday /farm/shows/shot/left`))

	r.run(prelude, "Restoring")
	labtest.WantEqualTrees(t, r.first+"/.snap/monday/shot", elsewhere+"/restored/shot")
	for _, day := range []string{"tuesday", "wednesday"} {
		shell(t, r.disk, prelude+"restic restore latest --tag "+day+" --target "+day)
		labtest.WantEqualTrees(t, r.first+"/.snap/"+day+"/shot", r.disk+"/"+day+"/shot")
	}
	shell(t, r.disk, prelude+`restic forget --keep-last 1; [[ $(restic snapshots --json | jq -r '.[].tags[0]' | xargs) == wednesday\ _friday_* ]]`)
}

// startRestic returns a directory in a mount, and what a script needs to back it up into a local repository.
func startRestic(t *testing.T) (r runbook, prelude string) {
	labtest.NeedTool(t, "restic")
	r = newRunbook(t, startSite(t).MountPath(0), labtest.Dir(t))
	prelude = r.paths.Replace(`export RESTIC_PASSWORD=secret RESTIC_CACHE_DIR=$PWD/cache RESTIC_REPOSITORY=$PWD/repository
		backUp() { /usr/share/realmfs/restic-snapshot /farm/shows "$@"; }` + "\n")
	shell(t, r.disk, prelude+"restic init")
	return r, prelude
}

func TestHalfAFrameIsBackedUpApart(t *testing.T) {
	t.Parallel()
	r, prelude := startRestic(t)
	shell(t, r.first, `mkdir shot; echo whole | tee shot/{a.1.exr,'[a].1.exr.log'} >/dev/null`)
	awaitAllFinished(t, r.first+"/shot")
	for _, name := range []string{"[a].1.exr", `-$a *\.2.exr`, "render.log"} {
		beginFrame(t, r.first+"/shot/"+name)
	}
	r.snapshot(t, "monday")
	shell(t, r.disk, prelude+`backUp monday; restic restore latest --target whole; restic restore latest --tag monday-unfinished --target rest
		[[ $(LC_ALL=C ls whole/shot | xargs) == '[a].1.exr.log a.1.exr render.log' ]]
		tar -C whole -xf "$(find rest -name unfinished.tar)"`)
	shell(t, r.disk, r.paths.Replace(`diff -r whole /farm/shows/.snap/monday`))
}

func TestUnfinishedFramesOfAnyKindAndSpellingAreBackedUpApart(t *testing.T) {
	t.Parallel()
	r, prelude := startRestic(t)
	shell(t, r.first, `mkdir -p sh010/1001; echo whole >sh010/b.1.jxl`)
	awaitAllFinished(t, r.first+"/sh010")
	for _, name := range []string{"b.2.jxl", "1001/b.ptc", "b.1.jxl ", "$HOME$$.1.exr", "two\nlines.1.exr", "\xff.1.exr", "shots.sqlite3", "b.1.log"} {
		beginFrame(t, r.first+"/sh010/"+name)
	}
	r.snapshot(t, "monday")
	shell(t, r.disk, prelude+`backUp monday; restic restore latest --target whole; restic restore latest --tag monday-unfinished --target rest
		[[ $(cd whole/sh010; find . -type f | LC_ALL=C sort | paste -sd '') == ./b.1.jxl./b.1.log./shots.sqlite3 ]]
		tar -C whole -xf "$(find rest -name unfinished.tar)"`)
	shell(t, r.disk, r.paths.Replace(`diff -r whole /farm/shows/.snap/monday`))
}

// A small stack limits a command line to 128 KiB, which these paths exceed.
func TestABackupLeavesOutMoreFramesThanACommandLineHolds(t *testing.T) {
	t.Parallel()
	r, prelude := startRestic(t)
	deep := strings.Repeat("/"+strings.Repeat("d", 250), 8)
	shell(t, r.first, `echo whole >scene.nk; mkdir -p .`+deep)
	for frame := range 70 {
		beginFrame(t, fmt.Sprintf("%s%s/b.%d.exr", r.first, deep, frame))
	}
	r.snapshot(t, "monday")
	shell(t, r.disk, prelude+`(ulimit -s 512; backUp monday 2>&1 | cut -c -200); restic restore latest --tag monday --target whole
		[[ $(find whole -type f) == whole/scene.nk ]]`)
}

// The earlier snapshot goes as soon as the script has its list of changes.
func TestABackupReadsEverythingIfTheEarlierSnapshotGoesMeanwhile(t *testing.T) {
	t.Parallel()
	r, prelude := startRestic(t)
	shell(t, r.first, `echo old >skin.tx; touch -d 2020-01-01 skin.tx; mkdir .snap/monday; echo new >skin.tx; touch -d 2020-01-01 skin.tx; mkdir .snap/tuesday`)
	shell(t, r.disk, prelude+r.paths.Replace(`backUp monday
		realmfs() {
			local said
			[[ $2 == diff ]] || { /usr/bin/realmfs "$@"; return; }
			said=$(/usr/bin/realmfs "$@") && rmdir /farm/shows/.snap/monday && echo "$said"
		}
		backUp tuesday; restic restore latest --target restored; [[ ! -e /farm/shows/.snap/monday && $(cat restored/skin.tx) == new ]]`))
}

func TestADryRunBacksUpNoUnfinishedFrame(t *testing.T) {
	t.Parallel()
	r, prelude := startRestic(t)
	shell(t, r.first, `mkdir shot; echo notes >shot/notes`)
	beginFrame(t, r.first+"/shot/a.1.exr")
	r.snapshot(t, "monday")
	shell(t, r.disk, prelude+`backUp monday --dry-run --exclude '*.tmp'; [[ $(restic snapshots --json | jq length) == 0 ]]`)
}
