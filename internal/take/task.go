package take

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
)

// leaveAfter is how long a task waits for the processes that its command leaves behind, unless it is told otherwise.
const leaveAfter = 3 * time.Second

// maxOwnNames is how many fit in a message to the mount. A task that has more files can read none that a fixed take wrote, or a person accepted.
const maxOwnNames = 500

// That message has about sourcesRoom bytes for names, directories and outputs. To read an old frame of an output that does not fit fails the task.
const sourcesRoom, numberBytes, outputBytes = 13_000, 12, 40

// Task is one run of a take's command.
type Task struct {
	pin.Task // Its Trees are live ones, beside the directories of the outputs.

	Shot, Name string
	Frames     string // If it is empty, the task accepts nothing.
	Step       string
}

// Run is pin.Task.Run, with the take's inputs. If the command succeeds, it accepts the step's files, or else returns an error.
func (t Task) Run() (syscall.WaitStatus, error) {
	ctx := context.Background()
	shot, err := Open(t.Shot)
	if err != nil {
		return 0, err
	}
	defer shot.Close()
	begun, a, err := t.prepare(ctx, shot)
	if err != nil {
		return 0, fmt.Errorf("cannot run a task of take %q: %w", t.Name, err)
	}
	if t.Sources, err = t.sources(shot, begun, a.parts); err != nil {
		return 0, err
	}
	t.OnLeave = func() { a.hasLeftovers = true }
	record := &recording{shot: shot, writer: writer{begun, a.task}, tell: t.Tell}
	defer record.Wait()
	t.OnOpened = record.begin
	status, err := t.pinned(shot, begun, a.task).Run()
	if status != 0 || err != nil || record.undelivered != nil {
		return status, errors.Join(err, record.undelivered)
	}
	if err := t.checkStill(shot, begun); err != nil {
		return 0, err
	}
	candidates, err := a.check(ctx)
	if record.Wait(); err == nil {
		err = a.accept(ctx, candidates)
	}
	if err != nil || len(a.parts) == 0 {
		return 0, err
	}
	taken, remarks := shot.Conclude(ctx, begun)
	for _, name := range taken {
		t.Tell("take %q is safe to review in %q", name, path.Join(t.Shot, ".snap", name))
	}
	for _, remark := range remarks { // The frames are accepted, so the task has done its job.
		t.Tell("%s", remark)
	}
	return 0, nil
}

// choose gives a task without frames no parts. It must then answer for all the take's frames.
func (t Task) choose(shot *Shot) (*Take, []part, error) {
	if t.Frames != "" {
		return shot.choose(Selection{t.Name, t.Frames, &t.Step})
	}
	found, _, err := shot.Find(t.Name)
	if err == nil {
		found, _, err = shot.choose(Selection{t.Name, found.Frames, &t.Step})
	}
	return found, nil, err
}

func (t Task) prepare(ctx context.Context, shot *Shot) (*Take, *acceptor, error) {
	begun, parts, err := t.choose(shot)
	if err != nil {
		return nil, nil, err
	}
	files, err := shot.lookAtAll(ctx, parts)
	a := &acceptor{shot: shot, parts: parts, task: newTaskID(t.Frames == ""), before: map[string]control.File{}}
	for _, f := range files {
		a.before[f.path] = f.File
	}
	// Somebody may have cleared the frames away with their directory.
	dirs := &beginning{shot: shot}
	for _, dir := range begun.outputDirs() {
		err = cmp.Or(err, dirs.makeDir(dir))
	}
	return begun, a, err
}

func (t *Take) outputDirs() (dirs []string) {
	for _, o := range t.Outputs {
		dirs = append(dirs, o.dir())
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// sources keep a task to what its take has written.
func (t Task) sources(shot *Shot, begun *Take, own []part) (sources control.StepSources, _ error) {
	if len(own) > 0 && len(own[0].frames)*len(begun.Outputs) <= maxOwnNames {
		for _, p := range begun.partsOf(own[0].frames, anyOutput) {
			for _, frame := range p.frames {
				sources.OwnNames = append(sources.OwnNames, control.NameDigest(path.Base(p.path(frame))))
			}
		}
		for _, fixed := range begun.fixed.history() { // A denoiser may read the frames on either side.
			sources.Fixed = append(sources.Fixed, fixed.ID)
		}
	}
	room := sourcesRoom - numberBytes*(len(sources.OwnNames)+len(begun.outputDirs()))
	for _, dir := range begun.outputDirs() {
		var stat unix.Stat_t
		if err := unix.Fstatat(int(shot.dir.Fd()), dir, &stat, 0); err != nil {
			return sources, fmt.Errorf("%q: %w", dir, err)
		}
		sources.Dirs = append(sources.Dirs, stat.Ino)
		for _, o := range begun.Outputs {
			if pattern := strings.TrimPrefix(o.Pattern, dir+"/"); t.Step == "" && o.dir() == dir && room >= len(pattern) {
				sources.Outputs, room = append(sources.Outputs, control.Output{Dir: stat.Ino, Pattern: frames.Output(pattern)}), room-len(pattern)-outputBytes
			}
		}
	}
	return sources, nil
}

func (t Task) pinned(shot *Shot, begun *Take, id uint64) pin.Task {
	task := t.Task
	task.Strict, task.LeaveAfter = true, cmp.Or(task.LeaveAfter, leaveAfter)
	task.Label = wire.ShortLabel(strings.TrimSuffix(fmt.Sprintf("take %s, frames %s", t.Name, t.Frames), ", frames "))
	task.Take = client.TakeTask{Take: begun.ID, Step: stepID(t.Step), Task: id}
	for _, input := range begun.Inputs {
		task.Trees = append(task.Trees, pin.Tree{Path: path.Join(shot.path, input.Path), Snapshot: input.Snapshot, Sequence: input.Sequence})
	}
	for _, link := range begun.Links {
		task.Links = append(task.Links, pin.Link{Path: path.Join(shot.path, link.Path), Target: link.Target})
	}
	for _, dir := range begun.outputDirs() { // By the caller's spelling, since the command may use the same links.
		task.Trees = append(task.Trees, pin.Tree{Path: t.Shot + "/" + dir, Live: true})
	}
	return task
}

// checkStill follows the command. It fails if the take has been cancelled, replaced or rolled back meanwhile.
func (t Task) checkStill(shot *Shot, begun *Take) error {
	now, _, err := t.choose(shot)
	if errors.Is(err, ErrNoTake) || errors.Is(err, os.ErrNotExist) || err == nil && now.ID != begun.ID {
		return fmt.Errorf("take %q was rolled back or removed while the command ran", t.Name)
	}
	return err
}
