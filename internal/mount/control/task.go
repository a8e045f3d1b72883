package control

import (
	"cmp"
	"os"
	"path"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// These operations serve 'realmfs pin'. Each that follows opBeginTask names its task by the message's token.
const (
	opUnwatch     operation = "unwatch"
	opBeginLaunch operation = "begin-launch"
	opEndLaunch   operation = "end-launch"
	opBeginTask   operation = "begin-task"
	opSetPlan     operation = "set-plan"
	opPin         operation = "pin"
	opUseInput    operation = "use-input"
	opAnnounce    operation = "announce-task"
	opNoteTask    operation = "note-task"
	opNewView     operation = "new-view"
	opAddToView   operation = "add-to-view"
	opMapGroups   operation = "map-groups"
	opEndTask     operation = "end-task"
)

var taskOperations = []operation{
	opUnwatch, opBeginLaunch, opEndLaunch, opBeginTask, opSetPlan, opPin, opUseInput, opNewView, opAddToView, opAnnounce, opNoteTask, opMapGroups, opEndTask,
	opOpened,
}

// Backing says what a view shows under the names that have not been added to it. The zero value refuses them.
type Backing struct {
	Live bool `json:",omitzero"` // The live directory on which the call is made.
	// Pinned is a result of Pin. With Live, it is the live view that already shows the directory. No
	// source is made then, and only the directory's path is checked at the task's end.
	Pinned string `json:",omitzero"`
}

// GatePrefix begins the name of each directory in which a mount offers sources.
const GatePrefix = ".realmfs-tasks-"

// Coverable ends the name of a live view over which the task may bind the real directory, since the mount knows its processes.
const Coverable = "-coverable"

// ViewEntry is a mount point or a symbolic link that is added to a view, with the directories on the way to it.
type ViewEntry struct {
	Path   []byte // From the view's top.
	Target []byte `json:",omitzero"` // Of a link.
	// Here says that Path leads to the directory on which the call is made. The directories on the way then keep their modes and owners.
	Here bool `json:",omitzero"`
}

// Pinned is a result of Pin.
type Pinned struct {
	Source string
	Age    time.Duration // The hidden snapshot is at least so old.
}

// Verdict is what a mount knows of a task that has ended.
type Verdict struct {
	Refused  [][]byte `json:",omitzero"` // Some of the paths that it was refused, because they were neither pinned nor live.
	Withheld []byte   `json:",omitzero"` // The name of one of the old frames that it could not open. See StepSources.
	Failure  string   `json:",omitzero"` // Why it must not count as done, whatever its exit status.
}

// TaskOptions are those of BeginTask.
type TaskOptions struct {
	Take    client.TakeTask `json:",omitzero"`
	Sources StepSources     `json:",omitzero"`
	Label   string          `json:",omitzero"` // What a rollback says of it.
	// AnnouncesLater leaves it to Task.Announce to tell the cluster of it. Only a mount that has accepted BeginLaunch knows this.
	AnnouncesLater bool `json:",omitzero"`
	// MountPoint makes it strict. Only a mount of level 4 needs the rest of its anchor's path.
	MountPoint []byte `json:",omitzero"`
	BelowTop   []byte `json:",omitzero"`
}

// StepSources is for a task of a take. It fails if it
// opens a file below one of the Dirs for reading, and its Plan does not allow that.
type StepSources struct {
	Dirs []uint64
	// Only commands of level 4 send these, in place of a Plan. See PlanOf.
	Fixed    []uint64 `json:",omitzero"`
	OwnNames []uint32 `json:",omitzero"`
	Outputs  []Output `json:",omitzero"`
}

// Output is a pattern that starts at one of the Dirs.
type Output struct {
	Dir     uint64
	Pattern frames.Output
}

// taskFields is the part of a message that only these operations use.
type taskFields struct {
	Live    []uint64      `json:",omitzero"`
	Options TaskOptions   `json:",omitzero"`
	Source  string        `json:",omitzero"`
	Age     time.Duration `json:",omitzero"`
	Backing Backing       `json:",omitzero"`
	Entry   ViewEntry     `json:",omitzero"`
	Verdict Verdict       `json:",omitzero"`
}

// TaskHost is the part of a Directory that serves tasks. The methods of Task describe it.
type TaskHost interface {
	Unwatch()
	BeginLaunch()
	EndLaunch()
	BeginTask(live []uint64, options TaskOptions) (token uint64, gate string, err error)
	SetPlan(token uint64, piece []byte, more bool) error
	Pin(token, sequence uint64, covered []uint64) (Pinned, error)
	NewView(token uint64, at, belowTop string, backing Backing) (source string, err error)
	AddToView(token uint64, source string, entry ViewEntry) error
	UseInput(token, sequence uint64) (source string, err error)
	AnnounceTask(token uint64) error
	NoteTask(token uint64) error
	MapGroups(token uint64, pidfd int) error
	EndTask(token uint64) (Verdict, error)
	Opened(token uint64, source string, from int) ([]Opened, error)
}

func serveTask(in message, out *message, host TaskHost) (err error) {
	switch in.Operation {
	case opUnwatch:
		host.Unwatch()
	case opBeginLaunch:
		host.BeginLaunch()
	case opEndLaunch:
		host.EndLaunch()
	case opAnnounce:
		err = host.AnnounceTask(in.Token)
	case opBeginTask:
		out.Token, out.Task.Source, err = host.BeginTask(append(in.Task.Live, in.Task.Options.Sources.Dirs...), in.Task.Options)
	case opSetPlan:
		err = host.SetPlan(in.Token, in.Chunk, in.More)
	case opPin:
		var pinned Pinned
		pinned, err = host.Pin(in.Token, in.From, in.Numbers)
		out.Task.Source, out.Task.Age = pinned.Source, pinned.Age
	case opUseInput:
		out.Task.Source, err = host.UseInput(in.Token, in.From)
	case opNoteTask:
		err = host.NoteTask(in.Token)
	case opMapGroups:
		err = host.MapGroups(in.Token, int(in.From))
	case opNewView:
		out.Task.Source, err = host.NewView(in.Token, string(in.Path), string(in.Path[min(in.From, uint64(len(in.Path))):]), in.Task.Backing)
	case opAddToView:
		err = host.AddToView(in.Token, in.Task.Source, in.Task.Entry)
	default:
		out.Task.Verdict, err = host.EndTask(in.Token)
	}
	return err
}

// Unwatch says that a directory is open only to send commands. Its mount would otherwise
// ask the servers for the directory's owner twice a second, for the sake of fchmod.
func Unwatch(dir *os.File) error { return send(dir, message{Operation: opUnwatch}, &message{}) }

// BeginLaunch must be the thread's next use of the mount after it has opened the directory. Until EndLaunch, or the directory's close,
// that thread's calls there need show no more than was confirmed before the open, and it must change nothing there,
// nor follow a symbolic link or "..". It implies Unwatch.
func BeginLaunch(dir *os.File) error { return send(dir, message{Operation: opBeginLaunch}, &message{}) }

// EndLaunch must be called by the same thread.
func EndLaunch(dir *os.File) error { return send(dir, message{Operation: opEndLaunch}, &message{}) }

// Task is one run of 'realmfs pin' at one mount. The mount makes directories for it to bind, which are called sources.
type Task struct {
	anchor      *os.File
	token       uint64
	gate        string
	isAnnounced bool
}

// BeginTask starts a task, which lasts for as long as the given directory stays open.
// It takes the inode numbers of the directories in which the task writes, and of the files that it inherits for writing.
func BeginTask(anchor *os.File, live []uint64, options TaskOptions) (*Task, error) {
	var out message
	// The Dirs are live too, and a message has no room to name a thousand twice.
	others := slices.DeleteFunc(slices.Clone(live), func(ino uint64) bool { return slices.Contains(options.Sources.Dirs, ino) })
	if err := send(anchor, message{Operation: opBeginTask, Task: taskFields{Live: others, Options: options}}, &out); err != nil {
		return nil, err
	}
	return &Task{anchor, out.Token, out.Task.Source, !options.AnnouncesLater}, nil
}

// Path returns where the task's user finds a source, given the mount point.
func (t *Task) Path(mountPoint, source string) string { return path.Join(mountPoint, t.gate, source) }

// Pin returns a source that shows a directory in a snapshot. The sequence 0 stands for its present state, in which
// the covered directories do not matter (see client.Client.Pin).
// Tasks of one user get the same source for the same snapshot, so they share what the kernel has cached of it.
func (t *Task) Pin(dir *os.File, sequence uint64, covered ...uint64) (Pinned, error) {
	in := message{Operation: opPin, From: sequence, Numbers: covered[:min(len(covered), maxSequences)]}
	if sequence != 0 {
		in.Proof, _ = prove(dir, false)
	}
	out, err := t.call(dir, in)
	return Pinned{out.Source, out.Age}, err
}

// UseInput is Pin for a pin that is kept for the task's take. It must be of that directory, or of one that had
// the same parent and name, since another may have taken its place. The error is ENOENT if it is no longer kept, EXDEV if it is
// of neither, and EACCES if the way there was closed to the caller when the take began.
func (t *Task) UseInput(dir *os.File, sequence uint64) (source string, err error) {
	out, err := t.call(dir, message{Operation: opUseInput, From: sequence})
	return out.Source, err
}

// Announce must precede the command. It may run beside Pin and UseInput, and so share their round trip.
func (t *Task) Announce() (err error) {
	if !t.isAnnounced {
		_, err = t.call(nil, message{Operation: opAnnounce})
	}
	return err
}

// Note has the mount tell the cluster that the task still runs. See client.Client.NoteTask.
func (t *Task) Note() error {
	_, err := t.call(nil, message{Operation: opNoteTask})
	return err
}

// MapGroups has the mount map this process's groups in the new user namespace of another, given a pidfd of that. Only root's mount can.
func (t *Task) MapGroups(pidfd int) error {
	_, err := t.call(nil, message{Operation: opMapGroups, From: uint64(pidfd)})
	return err
}

// NewView returns a source for this task alone, which it will bind at a path within a mount point. No client can remove or replace what is added to a view.
func (t *Task) NewView(dir *os.File, mountPoint, at string, backing Backing) (source string, err error) {
	out, err := t.call(dir, message{Operation: opNewView, Path: []byte(at), From: uint64(len(mountPoint)), Task: taskFields{Backing: backing}})
	return out.Source, err
}

// AddToView must precede the view's use. The directory may be nil unless entry.Here is set.
func (t *Task) AddToView(dir *os.File, source string, entry ViewEntry) error {
	_, err := t.call(dir, message{Operation: opAddToView, Task: taskFields{Source: source, Entry: entry}})
	return err
}

// End returns once all that the mount has accepted is confirmed or lost.
func (t *Task) End() (Verdict, error) {
	out, err := t.call(nil, message{Operation: opEndTask})
	return out.Verdict, err
}

func (t *Task) call(dir *os.File, in message) (taskFields, error) {
	var out message
	in.Token = t.token
	err := send(cmp.Or(dir, t.anchor), in, &out)
	return out.Task, err
}
