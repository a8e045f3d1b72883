package mounts

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestADirectorysLockHoldsBetweenTasks(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	labtest.NeedTool(t, "flock")
	top := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0)
	check(t, os.MkdirAll(top+"/cache/inner", 0o755))
	first, second := startIn(t, top+"/cache"), startIn(t, top+"/cache")
	first.do("exec 3<. 4<inner; flock 3; flock 4", "")
	check(t, remount(t, top))
	second.do("flock -n . true || flock -n inner true || printf refused", "refused")
	labtest.Shell(t, top, `flock -n -E 0 cache false`)
	first.finish(0, "")
	second.do("flock . printf granted", "granted")
	check(t, os.Rename(top+"/cache", top+"/old"))
	second.do("touch inner/late || printf refused", "refused")
	second.finish(125, "was moved")
}

func TestATaskIsRefusedTheLockOfADirectoryThatOnlyItHas(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "flock")
	playUsersTasks(t, `mkdir -p cache/inner textures; chmod 777 cache
		refused() { said=$(LC_ALL=C "$@" true 2>&1) && return 1; [[ $said == *"No locks available"* ]]; }
		for user in 0 1001; do
			own=(as $user $realmfs pin textures --live . --)
			refused "${own[@]}" flock .
			refused "${own[@]}" flock -sn cache/inner
			refused "${own[@]}" $realmfs pin --live cache --live . -- flock cache
			refused as $user $realmfs pin --live . -- $realmfs pin textures --live . -- flock cache
			"${own[@]}" $realmfs pin textures --live . -- flock textures true
			for shared in scene $disk $disk/scene; do
				"${own[@]}" flock $shared true
				exec 3<$shared; flock 3; "${own[@]}" flock -n -E 0 $shared false 3<&-; exec 3<&-
			done
			exec 3<cache; flock 3; as $user $realmfs pin --live . -- flock -n -E 0 cache false 3<&-; exec 3<&-
			"${own[@]}" flock 3 3<cache
		done
		[[ $($realmfs pin ../assets --live . -- grep ^Seccomp /proc/self/status) == "$(grep ^Seccomp /proc/self/status)" ]]
		[[ $($realmfs pin textures --live . -- grep -E '^(Cap|NoNew|Specul)' /proc/self/status) == "$(grep -E '^(Cap|NoNew|Specul)' /proc/self/status)" ]]
		said=$($realmfs pin textures --live . -- setpriv --reuid 1001 --regid 1001 --clear-groups $realmfs pin --live . -- true 2>&1) && exit 1
		[[ $said == *"needs a seccomp listener"* ]]
		said=$(task sh -c 'for child in $(grep -ls "^PPid:.$PPID$" /proc/[0-9]*/status | cut -d/ -f3); do [ $child = $$ ] || kill -9 $child; done; exec sleep 170' 2>&1) && exit 1
		[[ $said == *"listener has ended early"* ]]`)
}

func TestADirectorysLockOutlastsANewNameFromAnotherMount(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	labtest.NeedTool(t, "flock")
	playAll(t, scenario{"rename", func(t *testing.T, d dirs) {
		check(t, os.Mkdir(d.a+"/old", 0o755))
		check(t, syscall.Flock(int(open(t, d.a+"/old", os.O_RDONLY).Fd()), syscall.LOCK_EX))
		for _, names := range [][2]string{{"old", "new"}, {"new", "old"}} {
			check(t, os.Rename(d.b+"/"+names[0], d.b+"/"+names[1]))
			labtest.Shell(t, d.a, "[[ ! -e "+names[0]+" ]]; flock -n -E 0 "+names[1]+" false")
		}
	}})
}

func TestATaskFailsThatWritesFromBelowAMovedLiveDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	test := scenario{"move", func(t *testing.T, d dirs) {
		check(t, os.MkdirAll(d.a+"/out/beauty", 0o755))
		write(t, d.a+"/out/beauty/old", "")
		maker, rewriter, idler := startIn(t, d.a+"/out"), startIn(t, d.a+"/out"), startIn(t, d.a+"/out")
		maker.do("cd beauty", "")
		rewriter.do("cd beauty", "")
		check(t, os.Rename(d.b+"/out", d.b+"/moved"))
		maker.do("echo >new", "")
		maker.finish(125, "was moved")
		rewriter.do("echo >old", "")
		rewriter.finish(125, "was moved")
		idler.finish(0, "")
	}}
	t.Run("on the host", func(t *testing.T) { playAll(t, test) })
	t.Run("in a container", func(t *testing.T) { playInAContainer(t, test) })
	t.Run("untraced", func(t *testing.T) { playUntraced(t, test) })
}

func TestATaskInARenamedLiveDirectoryTakesNoNameFromOthers(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	playAll(t, scenario{"rename", func(t *testing.T, d dirs) {
		check(t, os.Mkdir(d.a+"/render", 0o755))
		write(t, d.a+"/render/log", "")
		task := startIn(t, d.a+"/render")
		check(t, os.Rename(d.a+"/render", d.a+"/v1"))
		log := open(t, d.a+"/v1/log", os.O_RDONLY)
		task.do("cat log || printf refused", "refused")
		task.finish(125, "was moved")
		if path := pathOf(t, log); path != log.Name() {
			t.Errorf("outside the task, the open file is said to be %s", path)
		}
	}})
}

func TestATaskFailsThatWritesItsOpenFrameInAReplacedLiveDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	test := scenario{"replace", func(t *testing.T, d dirs) {
		check(t, os.MkdirAll(d.a+"/out/beauty", 0o755))
		write(t, d.a+"/out/beauty/old", "")
		writer, changer := startIn(t, d.a+"/out"), startIn(t, d.a+"/out")
		writer.do("exec 3>frame", "")
		changer.do("cd beauty", "")
		labtest.Shell(t, d.b, "mv out v1; mkdir out")
		writer.do("echo pixels >&3", "")
		writer.finish(125, "was moved")
		changer.do("chmod 600 old", "")
		changer.finish(125, "was moved")
	}}
	t.Run("on the host", func(t *testing.T) { playAll(t, test) })
	t.Run("in a container", func(t *testing.T) { playInAContainer(t, test) })
	t.Run("untraced", func(t *testing.T) { playUntraced(t, test) })
}

func TestADirectoryThatComesBackHasItsLocksAndItsPath(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	labtest.NeedTool(t, "flock")
	playAll(t, scenario{"return", func(t *testing.T, d dirs) {
		render := d.a + "/shot/render"
		check(t, os.MkdirAll(render, 0o755))
		task := startIn(t, render)
		task.do("exec 3<.; flock 3", "")
		labtest.Shell(t, d.b, fmt.Sprintf(`mv shot oops; [[ ! -e %[1]s ]]; mv oops shot
			mv shot/render oops; mkdir shot/render; ls %[1]s; mv -T oops shot/render; flock -n -E 0 %[1]s false`, render))
		task.do(fmt.Sprint(labtest.Binary(t), " pin --live ", render, " -- printf nested"), "nested")
		labtest.Shell(t, d.b, fmt.Sprintf(`mv shot/render oops; [[ ! -e %s ]]; mv oops shot/render`, render))
		task.do(fmt.Sprint(labtest.Binary(t), " pin --live ", render, " -- printf nested"), "nested")
		task.finish(0, "")
	}})
}

func TestOnlyTheWriterOfAFileFailsWhenItsLiveDirectoryIsReplaced(t *testing.T) {
	t.Parallel()
	needRoot(t)
	movedIn := scenario{"moved-in", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, "mkdir staging out; : >staging/frame")
		labtest.Shell(t, d.b, "mv staging/frame out")
		writer := startPinned(t, "--live", d.a+"/out")
		writer.do("exec 3>"+d.a+"/out/frame", "")
		labtest.Shell(t, d.b, "mv out v1; mkdir out")
		writer.do("echo pixels >&3", "")
		writer.finish(125, "was moved")
	}}
	closed := scenario{"closed", func(t *testing.T, d dirs) { testReaderBeside(t, d, "echo more >>out/log") }}
	changed := scenario{"changed", func(t *testing.T, d dirs) { testReaderBeside(t, d, "chmod 600 out/log") }}
	shared := scenario{"shared", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, "mkdir -p out/assets; printf old >out/log")
		viewer := startPinned(t, d.a+"/out/assets", "--live", d.a+"/out") // Its directories have nodes of their own.
		viewer.do("cat "+d.a+"/out/log", "old")
		reader, writer := startIn(t, d.a+"/out"), startIn(t, d.a+"/out")
		reader.do("exec 3<log; cat <&3", "old")
		labtest.Shell(t, d.a, "echo more >>out/log; chmod 600 out/log")
		writer.do("exec 3>>log", "")
		labtest.Shell(t, d.b, "mv out v1; mkdir out")
		writer.do("echo more >&3", "")
		writer.finish(125, "was moved")
		reader.finish(0, "")
		viewer.finish(0, "")
	}}
	t.Run("host", func(t *testing.T) { playAll(t, movedIn, shared) })
	t.Run("container", func(t *testing.T) { playInAContainer(t, movedIn, closed, changed, shared) })
	t.Run("untraced", func(t *testing.T) { playUntraced(t, movedIn, closed, changed, shared) })
}

// testReaderBeside takes an outsider's change of a file that a task has read.
func testReaderBeside(t *testing.T, d dirs, change string) {
	labtest.Shell(t, d.b, "mkdir out; printf old >out/log")
	reader := startIn(t, d.a+"/out")
	reader.do("cat log", "old")
	labtest.Shell(t, d.a, change)
	labtest.Shell(t, d.b, "mv out v1")
	reader.finish(0, "")
}

func TestATaskFailsThatWritesByItsWorkingDirectoryInAReplacedPinnedShot(t *testing.T) {
	t.Parallel()
	needRoot(t)
	playAll(t, scenario{"replaced", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `other=`+d.b+` shot=$PWD/shot
			mkdir -p shot/render/beauty; cd shot/render/beauty
			said=$(`+labtest.Binary(t)+` pin $shot --live $shot/render -- sh -c "mv $other/shot $other/old && touch 1; true" 2>&1) && exit 1
			[[ $said == *"was moved"* ]]`)
	}})
}

func TestATaskFailsWhoseFrameIsInAReplacedDirectoryInsideALiveOne(t *testing.T) {
	t.Parallel()
	needRoot(t)
	replaced := func(name string, inner func(shot string) []string) scenario {
		return scenario{name, func(t *testing.T, d dirs) {
			labtest.Shell(t, d.a, "mkdir -p shot/assets shot/render other; printf old >shot/render/log")
			start := func(first string) *pinnedShell {
				task := startPinned(t, append(inner(d.a+"/shot"), "--live", d.a)...)
				task.do("cd "+d.a+"; "+first, "")
				return task
			}
			late, early := start("exec 3>shot/render/late"), start("echo pixels >shot/render/early")
			reader, neighbour := start("cat shot/render/log >/dev/null"), start("echo pixels >other/frame")
			mover := start("echo pixels >other/moved; mv other/moved shot/render")
			start("echo pixels >shot/render/frame").finish(0, "")
			labtest.Shell(t, d.b, "mv shot v1; mkdir -p shot/render")
			late.do("echo pixels >&3", "")
			late.finish(125, "was moved")
			early.finish(125, "was moved")
			mover.finish(125, "was moved")
			reader.finish(0, "")
			neighbour.do("mv other/frame other/done", "")
			neighbour.finish(0, "")
		}}
	}
	own := scenario{"own", func(t *testing.T, d dirs) {
		for _, script := range []string{"rm -r shot/render; mkdir shot/render", "mv shot/render shot/v1; mkdir shot/render",
			"mv shot old; mkdir -p shot/render", "rm shot/render/*; mkdir new; mv -T new shot/render"} {
			labtest.Shell(t, d.a, "mkdir -p shot/render")
			task := startPinned(t, "--live", d.a, "--live", d.a+"/shot/render")
			task.do("cd "+d.a+" && echo >shot/render/test && "+script+" && echo >shot/render/frame && printf done", "done")
			task.finish(0, "")
		}
	}}
	remade := scenario{"remade", func(t *testing.T, d dirs) {
		const write, replaceRender = " && echo >shot/render/frame", "mv shot/render shot/theirs; mkdir shot/render"
		for _, c := range []struct {
			own, theirs, later string
			status             int
		}{
			{"rm -r shot/render && mkdir shot/render" + write, "mv shot theirs; mkdir -p shot/render", ":", 125},
			{"rm -r shot && mkdir -p shot/render" + write, "rm -r shot/render; mkdir shot/render", ":", 125},
			{"mv shot old && mkdir -p shot/render && cd shot/render", replaceRender, "echo >frame", 125},
			{"mkdir -p new/render && echo >new/render/frame && mv shot old && mv new shot", replaceRender, ":", 125},
			{"echo >shot/render/frame", replaceRender, "mv shot/render shot/final", 125},
			{"rm -r shot/render && mkdir shot/render" + write + " && mv shot done", "mv done/render taken", ":", 0},
			{"mkdir shot/tmp && echo >shot/tmp/frame && mv shot/tmp/frame shot/render", "rmdir shot/tmp", ":", 0},
		} {
			labtest.Shell(t, d.a, "rm -rf ./*; mkdir -p shot/render")
			task := startPinned(t, "--live", d.a, "--live", d.a+"/shot/render")
			task.do("cd "+d.a+" && "+c.own+" && printf done", "done")
			labtest.Shell(t, d.b, c.theirs)
			task.do(c.later+" && printf done", "done")
			task.finish(c.status, map[int]string{125: "was moved"}[c.status])
		}
	}}
	outer := scenario{"outer", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, "mkdir render")
		writer, reader := startIn(t, d.a+"/render"), startIn(t, d.a+"/render")
		again := fmt.Sprint(labtest.Binary(t), " pin --live ", d.a, "/render -- ")
		writer.do(again+"touch frame && printf done", "done")
		reader.do(again+"cat frame && printf done", "done")
		labtest.Shell(t, d.b, "mv render v1; mkdir render")
		writer.finish(125, "was moved")
		reader.finish(0, "")
	}}
	all := []scenario{
		outer,
		replaced("between", func(shot string) []string { return []string{shot + "/assets"} }),
		replaced("nested", func(shot string) []string { return []string{"--live", shot + "/render"} }),
		own,
		remade,
	}
	t.Run("host", func(t *testing.T) { playAll(t, all...) })
	t.Run("container", func(t *testing.T) { playInAContainer(t, all...) })
	t.Run("untraced", func(t *testing.T) { playUntraced(t, all...) })
}
