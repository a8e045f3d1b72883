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

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
)

// leaveAfter is how long a task waits for the processes that its command leaves behind, unless it is told otherwise.
const leaveAfter = 3 * time.Second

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
	var dirs map[string]uint64
	if err == nil {
		dirs, err = shot.remakeDirs(begun)
	}
	if err != nil {
		return 0, fmt.Errorf("cannot run a task of take %q: %w", t.Name, err)
	}
	t.Plan = planOf(begun, a.parts, dirs)
	t.OnLeave = func() { a.hasLeftovers = true }
	record := &recording{shot: shot, writer: writer{begun, a.task}, tell: t.Tell}
	defer record.Wait()
	t.OnOpened = record.note
	status, err := t.pinned(shot, begun, a.task, dirs).Run()
	if err != nil { // Its mount may be cut off.
		return status, err
	} else if err := record.begin(); status != 0 || err != nil {
		return status, err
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
	return begun, a, cmp.Or(err, shot.checkLinks(ctx, begun))
}

// remakeDirs returns the inode numbers of the outputs' directories. Somebody may have cleared the frames away with theirs.
func (s *Shot) remakeDirs(t *Take) (map[string]uint64, error) {
	maker := &dirMaker{shot: s, check: func(parent acl.File) error {
		author, _, err := s.authorOf(t)
		if err == nil && author != 0 && author != parent.UID && parent.Mode&0o022 == 0 { // Her groups are unknown.
			return errors.New("the owner of the declaration may not write there")
		}
		return err
	}}
	dirs := map[string]uint64{}
	for _, dir := range t.outputDirs() {
		var err error
		if dirs[dir], err = maker.makeDir(dir); err != nil {
			maker.undo()
			return nil, err
		}
	}
	return dirs, nil
}

// treesOf returns a take's inputs.
func (s *Shot) treesOf(t *Take) (trees []pin.Tree) {
	for _, input := range t.Inputs {
		trees = append(trees, pin.Tree{Path: path.Join(s.path, input.Path), Snapshot: input.Snapshot, Sequence: input.Sequence, Origin: input.Origin})
	}
	return trees
}

func (t *Take) outputDirs() (dirs []string) {
	for _, o := range t.Outputs {
		dirs = append(dirs, o.dir())
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// planOf keeps a task to what its take has written, or keeps. One without parts has all the take's frames.
func planOf(begun *Take, own []part, dirs map[string]uint64) *control.Plan {
	plan := &control.Plan{Dirs: map[uint64]string{}, Own: runsOf(begun.frames)}
	if len(own) > 0 {
		plan.Own = runsOf(own[0].frames)
	}
	for way, ino := range dirs {
		plan.Dirs[ino] = way
	}
	plan.LastSteps = map[frames.Output]uint32{}
	for _, o := range begun.Outputs {
		plan.LastSteps[frames.Output(o.Pattern)] = stepID(o.Step)
	}
	for _, t := range begun.history() {
		planned := control.PlannedTake{ID: t.ID, Frames: runsOf(t.frames)}
		for _, o := range t.Outputs {
			planned.Outputs = append(planned.Outputs, frames.Output(o.Pattern))
		}
		plan.Takes = append(plan.Takes, planned)
	}
	return plan
}

func (t Task) pinned(shot *Shot, begun *Take, id uint64, dirs map[string]uint64) pin.Task {
	task := t.Task
	task.Strict, task.LeaveAfter = true, cmp.Or(task.LeaveAfter, leaveAfter)
	task.Label = wire.ShortLabel(strings.TrimSuffix(fmt.Sprintf("take %s, frames %s", t.Name, t.Frames), ", frames "))
	task.Take = client.TakeTask{Take: begun.ID, Step: stepID(t.Step), Task: id}
	task.Trees = append(task.Trees, shot.treesOf(begun)...)
	for _, link := range begun.Links {
		task.Links = append(task.Links, pin.Link{Path: path.Join(shot.path, link.Path), Target: link.Target})
	}
	for _, dir := range begun.outputDirs() { // By the caller's spelling, since the command may use the same links.
		task.Trees = append(task.Trees, pin.Tree{Path: t.Shot + "/" + dir, Live: true, Inode: dirs[dir]})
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
