package console_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

const takenShot = "/show/sh010"

// command runs realmfs at the top of the studio's mount.
func (s *studio) command(arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), labtest.Binary(s.t), arguments...)
	cmd.Dir = s.cluster.MountPath(0)
	return cmd
}

func (s *studio) take(verb, name string, arguments ...string) {
	s.t.Helper()
	if said, err := s.command(append([]string{"take", verb, "." + takenShot, name}, arguments...)...).CombinedOutput(); err != nil {
		s.t.Fatalf("take %s %s: %v: %s", verb, name, err, said)
	}
}

// runTask renders some frames of the beauty as a task of a take.
func (s *studio) runTask(name string, first, last int) {
	dir, frame := s.cluster.MountPath(0)+takenShot, s.t.TempDir()+"/frame.png"
	check(s.t, os.WriteFile(frame, []byte(picture(s.t, 9)), 0o644))
	script := fmt.Sprintf(`for n in $(seq -f %%04g %d %d); do cp "$0" "$1/beauty/beauty.$n.png"; done`, first, last)
	task := s.command("pin", "--take", dir+"@"+name, "--frames", fmt.Sprint(first, "-", last), "--", "sh", "-c", script, frame, dir)
	task.Dir = "/"
	if said, err := task.CombinedOutput(); err != nil {
		s.t.Fatalf("the task: %v: %s", err, said)
	}
}

// wantCommandsVerdict holds the console's whole review of a snapshot against that of "snapshot frames".
func (s *studio) wantCommandsVerdict(name, verdict string) {
	s.t.Helper()
	said, _ := s.command("snapshot", "frames", "."+takenShot, name, "--json").Output() // It fails unless the verdict is "safe".
	var want map[string]any
	check(s.t, json.Unmarshal(said, &want))
	snapshot, err := s.client.FindSnapshot(s.t.Context(), s.node(takenShot), name)
	check(s.t, err)
	answer, refusal := s.ask("GET frames", args{"dir": s.node(takenShot).Ino, "path": takenShot, "sequence": snapshot.Sequence})
	if want["verdict"] != verdict || !reflect.DeepEqual(answer["takes"], want) {
		s.t.Fatalf("%s should be %s. The command says %v, and the console %v %s", name, verdict, want, answer["takes"], refusal)
	}
}

func TestTheConsoleJudgesTakesAsTheCommandDoes(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root is sure to get a mount namespace")
	}
	labtest.NeedTool(t, "oiiotool")
	s := startWith(t, local.Options{Metas: 1, Mounts: 1})
	b := startBrowser(t)
	s.render(takenShot+"/beauty", 8, 8)
	s.declare(takenShot, "1-8")
	s.snapshot("/show", "plain")
	s.awaitVerdict(takenShot, "complete")

	// The frames are all there, and none is the take's.
	s.take("begin", "t1", "--frames", "1-8", "--output", "beauty/beauty.####.png")
	s.awaitVerdict(takenShot, "changed")
	s.snapshot("/show", "begun")
	s.wantCommandsVerdict("begun", "unsafe")
	s.awaitVerdict(takenShot, "unsafe")
	s.awaitVerdict("/show", "unsafe")
	b.openShot(s, takenShot)
	b.await("#verdict", "Not safe to review")
	b.await("#frames", "beauty/beauty.####.png 1-8: written outside any take")

	s.render(takenShot+"/beauty", 8, 9)
	s.take("accept", "t1", "--frames", "1-5", "--by-hand")
	b.await("#takes", "5 of 8 files accepted, 5 by hand")
	b.until("#takes input", `e.value == "6-8"`)
	b.write("#filter", "sh010 not ready")
	b.await(rowOf(takenShot), "Not ready")
	b.photograph("take-under-way")

	// They have all been written again, which the take accounts for.
	s.runTask("t1", 6, 8)
	s.take("wait", "t1")
	s.wantCommandsVerdict("t1", "safe")
	b.await("#rows", "No shot has that verdict")
	b.openShot(s, takenShot)
	b.await("#verdict", "Safe to review")
	b.await(rowOf(takenShot), "Safe")
	b.photograph("take-safe")
	host, err := os.Hostname()
	check(t, err)
	b.click("[aria-label='Frame 5']")
	b.await("#writer", "was not recorded") // The library gives no machine unless it is told one.
	b.press("ArrowRight")
	b.await("#writer", "by root on "+host+", for take t1")
	b.photograph("who")

	testRangesAndOtherOutputs(s)
}

func testRangesAndOtherOutputs(s *studio) {
	s.declare(takenShot, "1-9")
	s.snapshot(takenShot, "longer")
	s.declare(takenShot, "1-8") // The snapshot keeps its range.
	s.wantCommandsVerdict("longer", "unsafe")

	for _, name := range []string{"fog", "depth"} {
		s.take("begin", name, "--frames", "1-8", "--output", name+"/####/beauty.png")
	}
	for n := 1; n <= 8; n++ {
		dir := fmt.Sprintf("%s/depth/%04d", takenShot, n)
		check(s.t, s.fs.MkdirAll(s.t.Context(), dir, 0o755))
		s.save(dir+"/beauty.png", picture(s.t, 8))
	}
	s.take("accept", "depth", "--frames", "1-8", "--by-hand")
	s.take("wait", "depth")
	s.wantCommandsVerdict("depth", "safe")
	s.awaitVerdict(takenShot, "partly_safe")
	s.snapshot(takenShot, "all")
	s.wantCommandsVerdict("all", "unsafe")
	s.take("cancel", "fog")
	s.snapshot(takenShot, "without-fog")
	s.wantCommandsVerdict("without-fog", "safe")
	s.awaitVerdict(takenShot, "safe")

	s.save(takenShot+"/beauty/mist.0001.png", picture(s.t, 8))
	s.snapshot(takenShot, "with-mist")
	s.wantCommandsVerdict("with-mist", "unsafe")
	s.awaitVerdict(takenShot, "unsafe")
}

// askVerdict returns that of the pane, for a directory in a snapshot.
func (s *studio) askVerdict(dir, name string) any {
	s.t.Helper()
	snapshot, err := s.client.FindSnapshot(s.t.Context(), s.node(dir), name)
	check(s.t, err)
	answer, refusal := s.ask("GET frames", args{"dir": s.node(dir).Ino, "path": dir, "sequence": snapshot.Sequence})
	if answer == nil {
		s.t.Fatal(refusal)
	} else if takes, has := answer["takes"].(map[string]any); has {
		return takes["verdict"]
	}
	return answer["verdict"]
}

func TestTheConsoleHeedsTakesAboveAndBelow(t *testing.T) {
	t.Parallel()
	s := startWith(t, local.Options{Metas: 1, Mounts: 1})
	const show, shot = "/wren", "/wren/renders/sh010"
	take := func(verb, name string, arguments ...string) {
		t.Helper()
		if said, err := s.command(append([]string{"take", verb, "." + shot, name}, arguments...)...).CombinedOutput(); err != nil {
			t.Fatalf("take %s: %v: %s", verb, err, said)
		}
	}
	s.render(shot+"/beauty", 3, 8)
	s.declare(show, "1-3")
	take("begin", "t1", "--frames", "1-3", "--output", "beauty/beauty.####.png", "--output", "camera/cam.#.json")
	s.snapshot(show, "begun")
	s.snapshot(shot+"/beauty", "own")
	for _, c := range [][2]string{{show, "begun"}, {shot + "/beauty", "begun"}, {shot + "/beauty", "own"}} {
		if got := s.askVerdict(c[0], c[1]); got != "unsafe" {
			t.Errorf("%s is %v in %s", c[0], got, c[1])
		}
	}
	for _, row := range []string{show, shot, shot + "/beauty"} {
		s.awaitVerdict(row, "unsafe")
	}

	// A declared file counts, whatever its name ends in.
	for frame := 1; frame <= 3; frame++ {
		s.save(fmt.Sprint(shot, "/camera/cam.", frame, ".json"), "{}")
	}
	take("accept", "t1", "--frames", "1-3", "--by-hand")
	s.awaitVerdict(shot, "safe")
	s.save(shot+"/camera/cam.2.json", "{ }")
	s.awaitVerdict(shot, "changed")

	// The row stands for the shot, and so for its range.
	s.declare(show, "1-4")
	s.awaitVerdict(shot, "unsafe")
}
