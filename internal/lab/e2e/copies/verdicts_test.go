package copies

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

func TestACopyGetsItsOriginalsVerdict(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can run a take's tasks")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 2})
	for name, test := range map[string]func(*testing.T, sites){
		"at each step if a pass has a gap":           testEachStep(`rm a/sim.2.abc`, frames.Unfinished),
		"at each step if a frame was written again":  testEachStep(`echo again >z/sim.2.abc`, frames.Mixed),
		"after each interrupt if it is complete":     testEachStep(`true`, frames.Complete),
		"if its range has grown":                     testGrownRange,
		"if a copy from elsewhere has ended":         testAnotherSource,
		"if a frame gets a new hard link":            testNewLink,
		"if an earlier release left a file":          testEarlierReleasesLeftover,
		"if a name has failed":                       testFailedName,
		"if the source is half a copy":               testCopyOfHalfACopy,
		"if a file was half copied":                  testHalfCopiedFile,
		"if a killed run has left a file open":       testFileOfAKilledRun,
		"if a frame is begun during the copy":        testBegunMeanwhile,
		"if a frame is closed after the copy":        testClosedLater,
		"if the trees are compared whole":            testExactHistory,
		"if the next frame gets a link":              testLinkedNeighbour,
		"if an earlier release made the last copy":   testEarlierReleasesCopy,
		"and half a frame is not finished by a copy": testSyncedBackHalfFrame,
		"and a copy erases no acceptance":            testSyncedBackTake,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sites{cluster.MountPath(0) + "/" + name, cluster.MountPath(1) + "/copy: " + name, labtest.Dir(t)}
			check(t, os.Mkdir(s.first, 0o755))
			test(t, s)
		})
	}
}

func verdictOf(t *testing.T, dir string) frames.Verdict {
	t.Helper()
	wanted, err := frames.ParseSet("1-2")
	trusted, otherErr := frames.ParsePatterns("*.abc")
	check(t, err, otherErr)
	report, err := control.Survey(dir, client.Snapshot{}, frames.Options{Range: wanted, Trust: trusted})
	check(t, err)
	return report.Verdict
}

// awaitVerdict waits for word of the last closes.
func awaitVerdict(t *testing.T, dir string, want frames.Verdict) {
	t.Helper()
	eventually(t, func() bool { return verdictOf(t, dir) == want }, "%s is not %s", dir, want)
}

func awaitAllFinished(t *testing.T, dirs ...string) {
	t.Helper()
	for _, dir := range dirs {
		eventually(t, func() bool { names, err := control.Unfinished(dir); return err == nil && len(names) == 0 }, "%s has unfinished files", dir)
	}
}

// steppedRecords calls a function before it keeps the records.
type steppedRecords struct {
	copier.Records
	step func()
}

func (r steppedRecords) Keep(visit copier.Visit) {
	r.step()
	r.Records.Keep(visit)
}

// syncInSteps copies one name at a time. It calls a function before the files of each directory are read, and before they get their records.
func syncInSteps(ctx context.Context, t *testing.T, source, destination string, step func()) error {
	t.Helper()
	run := openSync(t, source, destination)
	defer run.Close()
	read := run.ReadRecords
	run.ReadRecords = func(source, destination string, made bool) (copier.Records, error) {
		records, err := read(source, destination, made)
		step()
		return steppedRecords{records, step}, err
	}
	_, err := run.Run(ctx)
	return err
}

func openSync(t *testing.T, source, destination string) *send.Send {
	t.Helper()
	run, err := send.Open(source, destination, copier.Options{Workers: 1, ReadBack: copier.Auto, Report: func(p copier.Problem) { t.Error(p) }})
	check(t, err)
	run.KeepAs = send.KeptBySync
	return run
}

// One pass is copied after the other, and may look whole by itself.
func testEachStep(flaw string, want frames.Verdict) func(*testing.T, sites) {
	return func(t *testing.T, s sites) {
		labtest.Shell(t, s.first, `mkdir a z; echo cache | tee {a,z}/sim.{1,2}.abc >/dev/null`)
		awaitAllFinished(t, s.first+"/a", s.first+"/z")
		labtest.Shell(t, s.first, flaw)
		awaitAllFinished(t, s.first+"/z")
		for i, source := range []string{s.first, s.snapshot(t, "s")} {
			for _, last := range []int{4, 5, 6} { // Before the records of one, and before the files and the records of the other.
				copied, steps := fmt.Sprint(s.second, i, last), 0
				ctx, interrupt := context.WithCancel(t.Context())
				err := syncInSteps(ctx, t, source, copied, func() {
					if steps++; steps == last {
						interrupt()
					}
				})
				if interrupt(); !errors.Is(err, context.Canceled) {
					t.Fatalf("after %d steps the copy gave %v", steps, err)
				}
				passes, err := filepath.Glob(copied + "/[az]")
				check(t, err)
				if awaitAllFinished(t, passes...); verdictOf(t, copied) == frames.Complete {
					t.Errorf("the copy of %s is complete after %d steps", source, last)
				}
				syncEqual(t, source, copied)
				awaitVerdict(t, copied, want)
			}
		}
	}
}

// The pass is finished before its shot, which has the range.
func testGrownRange(t *testing.T, s sites) {
	shell(t, s.first, `mkdir pass; echo cache >pass/sim.1.abc; realmfs snapshot range . 1`)
	awaitAllFinished(t, s.first+"/pass")
	syncEqual(t, s.first, s.second)
	shell(t, s.first, `echo cache >pass/sim.2.abc; realmfs snapshot range . 1-3`)
	awaitAllFinished(t, s.first+"/pass")
	check(t, syncInSteps(t.Context(), t, s.first, s.second, func() {
		_, missing := os.Stat(s.second + "/pass/sim.2.abc")
		if rule, err := control.FrameRule(s.second+"/pass", frames.RangeAttribute); missing == nil && rule != "1-3" {
			t.Errorf("the new frame is judged by the range %q (%v)", rule, err)
		}
	}))
}

func testAnotherSource(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir -p frames/pass notes/pass; echo cache | tee frames/pass/sim.{1,2}.abc notes/pass/notes.txt >/dev/null`)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_ = syncInSteps(ctx, t, s.disk+"/frames", s.second, func() {
		if _, err := os.Stat(s.second + "/pass/sim.2.abc"); err == nil {
			interrupt()
		}
	})
	check(t, command(t, s.disk+"/notes", s.second).Run())
	labtest.Shell(t, s.second, `[[ -e .realmfs-sync-unfinished && -e pass/.realmfs-sync-unfinished ]]`)
	check(t, command(t, s.disk+"/frames", s.second).Run())
	awaitVerdict(t, s.second, frames.Complete)
}

// The walk meets the new name first.
func testNewLink(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `mkdir pass; echo cache | tee pass/sim.{1,2}.abc >/dev/null`)
	awaitAllFinished(t, s.first+"/pass")
	syncEqual(t, s.first, s.second)
	labtest.Shell(t, s.first, `ln pass/sim.1.abc poster.txt`)
	syncEqual(t, s.first, s.second, "--workers=1")
	page, err := control.Entries(s.second + "/pass")
	if check(t, err); page.Entries[0].History.Displaced != 0 {
		t.Errorf("the frame counts as written again: %+v", page.Entries[0])
	}
}

func testEarlierReleasesLeftover(t *testing.T, s sites) {
	const leftover = ".realmfs-sync-ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	labtest.Shell(t, s.first, `echo cache >sim.1.abc`)
	for i, source := range []string{s.snapshot(t, "monday"), s.snapshot(t, "tuesday"), s.first} {
		syncEqual(t, source, s.second)
		labtest.Shell(t, s.second, fmt.Sprintf(`shopt -s nullglob; kept=(.snap/before-sync-*/.realmfs-sync-A*); ((${#kept[@]} == %d)); echo half >%s`, i, leftover))
		awaitAllFinished(t, s.second)
	}
}

func testFailedName(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `mkdir a z; echo cache | tee a/sim.{1,2}.abc z/sim.1.abc >/dev/null`)
	check(t, os.MkdirAll(s.second+"/z/sim.1.abc", 0o755))
	refused(t, "has a directory of this name", s.disk, s.second)
	if awaitVerdict(t, s.second+"/a", frames.Complete); verdictOf(t, s.second) != frames.Unfinished {
		t.Error("the copy lacks the pass that has a gap, and does not show it")
	}
	labtest.Shell(t, s.disk, `echo cache >z/sim.2.abc`)
	syncEqual(t, s.disk, s.second, "--delete")
	awaitVerdict(t, s.second, frames.Complete)
}

func testCopyOfHalfACopy(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo cache | tee sim.{1,2}.abc >/dev/null; touch .realmfs-sync-unfinished`)
	awaitAllFinished(t, s.first)
	syncEqual(t, s.first, s.second+" live")
	syncEqual(t, s.snapshot(t, "half"), s.second)
	labtest.Shell(t, s.first, `rm .realmfs-sync-unfinished`)
	syncEqual(t, s.first, s.second+" live")
	syncEqual(t, s.snapshot(t, "whole"), s.second)
}

// endsWithData is cancelled once a copy has written something.
type endsWithData struct {
	context.Context //nolint:containedctx // It is one.
	run             *send.Send
}

func (c endsWithData) Err() error {
	if c.run.Counts().Bytes > 0 {
		return context.Canceled
	}
	return nil
}

func testHalfCopiedFile(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `head -c 3M /dev/urandom | tee sim.1.abc >sim.2.abc`)
	run := openSync(t, s.disk, s.second)
	_, err := run.Run(endsWithData{t.Context(), run})
	if run.Close(); !errors.Is(err, context.Canceled) {
		t.Fatalf("the copy gave %v", err)
	}
	syncEqual(t, s.disk, s.second)
	if awaitAllFinished(t, s.second); verdictOf(t, s.second) != frames.Complete {
		t.Errorf("the copy is %s", verdictOf(t, s.second))
	}
}

// The run dies after it has given a file its time, and before it has closed it.
func testFileOfAKilledRun(t *testing.T, s sites) {
	labtest.Shell(t, s.disk, `echo cache | tee sim.{1,2}.abc >/dev/null`)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_ = syncInSteps(ctx, t, s.disk, s.second, func() {
		if control.SetAbandoned(s.second, "sim.2.abc", 0, true) == nil {
			interrupt()
		}
	})
	if !isUnfinished(t, s.second+"/sim.2.abc") {
		t.Fatal("the file is finished")
	}
	syncEqual(t, s.disk, s.second)
	awaitVerdict(t, s.second, frames.Complete)
}

func beginFrame(t *testing.T, path string) *os.File {
	t.Helper()
	frame, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	check(t, err)
	t.Cleanup(func() { frame.Close() })
	_, err = frame.WriteString("half")
	check(t, err, frame.Sync())
	return frame
}

func testBegunMeanwhile(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo cache >sim.1.abc; touch sim.2.abc`)
	awaitAllFinished(t, s.first)
	var frame *os.File
	check(t, syncInSteps(t.Context(), t, s.first, s.second, func() {
		if frame == nil {
			frame = beginFrame(t, s.first+"/sim.2.abc")
		}
	}))
	page, err := control.Entries(s.second)
	if check(t, err); page.Entries[0].Abandoned || !page.Entries[1].Abandoned {
		t.Errorf("the copies are %+v", page.Entries)
	}
}

func testClosedLater(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo cache >sim.1.abc`)
	frame := beginFrame(t, s.first+"/sim.2.abc")
	if syncEqual(t, s.first, s.second); !isUnfinished(t, s.second+"/sim.2.abc") {
		t.Error("the copy of an open frame is finished")
	}
	check(t, frame.Close())
	awaitAllFinished(t, s.first)
	syncEqual(t, s.first, s.second)
	awaitVerdict(t, s.second, frames.Complete)
}

func testExactHistory(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo cache | tee sim.{1,2}.abc >/dev/null`)
	awaitAllFinished(t, s.first)
	check(t, os.Mkdir(s.second, 0o755), os.WriteFile(s.second+"/sim.1.abc", []byte("from elsewhere"), 0o644))
	syncEqual(t, s.snapshot(t, "s"), s.second)
	page, err := control.Entries(s.second + "/.snap/s")
	if check(t, err); page.Entries[0].History.Displaced != 0 {
		t.Errorf("the copy has a past that its original lacks: %+v", page.Entries[0])
	}
}

// renderTake gives a shot a take with two accepted frames.
func renderTake(t *testing.T, shot string) {
	t.Helper()
	shell(t, shot, `realmfs take begin . t1 --frames 1-2 --output 'render/beauty.#.txt'
		realmfs pin --take "$PWD@t1" --frames 1-2 -- sh -c "cd '$PWD/render' && echo one >beauty.1.txt && echo two >beauty.2.txt"`)
	awaitAllFinished(t, shot+"/render", shot+"/.takes")
}

func testLinkedNeighbour(t *testing.T, s sites) {
	renderTake(t, s.first)
	syncEqual(t, s.snapshot(t, "monday"), s.second)
	labtest.Shell(t, s.first, `echo new >render/beauty.2.txt; touch -r .snap/monday/render/beauty.2.txt render/beauty.2.txt; ln render/beauty.1.txt poster.txt`)
	syncEqual(t, s.snapshot(t, "tuesday"), s.second)
}

func testEarlierReleasesCopy(t *testing.T, s sites) {
	renderTake(t, s.first)
	syncEqual(t, s.snapshot(t, "monday"), s.second+" of today")
	sent, err := control.FindSnapshot(s.second+" of today", "monday")
	check(t, err)
	labtest.Shell(t, s.first, fmt.Sprintf(`cp -a .snap/monday %q`, s.second))
	receiver, err := control.OpenReceiver(s.second)
	check(t, err)
	_, err = receiver.Snapshot("monday", client.SnapshotOptions{Origin: sent.Origin ^ 1<<63})
	receiver.Close()
	check(t, err)

	syncEqual(t, s.snapshot(t, "tuesday"), s.second)
	shell(t, s.second, `realmfs take status .snap/tuesday t1`)
	if r := syncEqual(t, s.snapshot(t, "wednesday"), s.second); r.Since != "tuesday" {
		t.Errorf("the trees were compared whole again: %+v", r)
	}
}

func testSyncedBackHalfFrame(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo half >sim.1.abc`)
	check(t, control.SetAbandoned(s.first, "sim.1.abc", 0, true))
	for _, copied := range []string{s.disk + "/copy", s.second} {
		labtest.Shell(t, s.first, fmt.Sprintf(`cp -a . %q`, copied))
		if syncEqual(t, copied, s.first); !isUnfinished(t, s.first+"/sim.1.abc") {
			t.Fatalf("the copy in %s has finished its original", copied)
		}
	}
}

func testSyncedBackTake(t *testing.T, s sites) {
	renderTake(t, s.first)
	labtest.Shell(t, s.first, fmt.Sprintf(`cp -a . %q`, s.second))
	wantPreview(t, "[]", s.second, s.first)
	syncEqual(t, s.second, s.first)
	shell(t, s.first, `realmfs take status . t1`)

	// The other way round, the records change. So does a copy's, if its original has none.
	const frames = "[{change render/beauty.1.txt} {change render/beauty.2.txt}]"
	wantPreview(t, frames, s.first, s.second)
	syncEqual(t, s.first, s.second)
	shell(t, s.second, `realmfs take status . t1; if realmfs take status .snap/before-sync-* t1; then exit 1; fi; rmdir .snap/*`)
	labtest.Shell(t, s.first, fmt.Sprintf(`cp -a . %q`, s.second+" again"))
	syncEqual(t, s.second+" again", s.second)
	shell(t, s.second, `realmfs take status .snap/before-sync-* t1; if realmfs take status . t1; then exit 1; fi`)
}
