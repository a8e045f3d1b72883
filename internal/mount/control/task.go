package control

import (
	"cmp"
	"os"
	"path"
)

// These operations serve 'realmfs pin'. Each but the first two names its task by the message's token.
const (
	opUnwatch   operation = "unwatch"
	opBeginTask operation = "begin-task"
	opPin       operation = "pin"
	opNewView   operation = "new-view"
	opAddToView operation = "add-to-view"
	opEndTask   operation = "end-task"
)

var taskOperations = []operation{opUnwatch, opBeginTask, opPin, opNewView, opAddToView, opEndTask}

// Backing says what a view shows under the names that have not been added to it. The zero value refuses them.
type Backing struct {
	Live bool `json:",omitzero"` // The live directory on which the call is made.
	// Pinned is a result of Pin. With Live, it is the live view that already shows the directory. The
	// new one is then not for binding, and only has the directory's path checked at the task's end.
	Pinned string `json:",omitzero"`
}

// Coverable ends the name of a live view over which the task may bind the real directory, since the mount knows its processes.
const Coverable = "-coverable"

// ViewEntry is a mount point or a symbolic link that is added to a view, with the directories on the way to it.
type ViewEntry struct {
	Path   []byte // From the view's top.
	Target []byte `json:",omitzero"` // Of a link.
	// Here says that Path leads to the directory on which the call is made. The directories on the way then keep their modes and owners.
	Here bool `json:",omitzero"`
}

// Verdict is what a mount knows of a task that has ended.
type Verdict struct {
	Refused [][]byte `json:",omitzero"` // Some of the paths that it was refused, because they were neither pinned nor live.
	Failure string   `json:",omitzero"` // Why it must not count as done, whatever its exit status.
}

// taskFields is the part of a message that only these operations use.
type taskFields struct {
	Live    []uint64  `json:",omitzero"`
	Source  string    `json:",omitzero"`
	Backing Backing   `json:",omitzero"`
	Entry   ViewEntry `json:",omitzero"`
	Verdict Verdict   `json:",omitzero"`
}

// TaskHost is the part of a Directory that serves tasks. The methods of Task describe it.
type TaskHost interface {
	Unwatch()
	BeginTask(live []uint64) (token uint64, gate string, err error)
	Pin(token, sequence uint64, covered []uint64) (source string, err error)
	NewView(token uint64, at, belowTop string, backing Backing) (source string, err error)
	AddToView(token uint64, source string, entry ViewEntry) error
	EndTask(token uint64) (Verdict, error)
}

func serveTask(in message, out *message, host TaskHost) (err error) {
	switch in.Operation {
	case opUnwatch:
		host.Unwatch()
	case opBeginTask:
		out.Token, out.Task.Source, err = host.BeginTask(in.Task.Live)
	case opPin:
		out.Task.Source, err = host.Pin(in.Token, in.From, in.Numbers)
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

// Task is one run of 'realmfs pin' at one mount. The mount makes directories for it to bind, which are called sources.
type Task struct {
	anchor *os.File
	token  uint64
	gate   string
}

// BeginTask starts a task, which lasts for as long as the given directory stays open.
// It takes the inode numbers of the directories in which the task writes, and of the files that it inherits for writing.
func BeginTask(anchor *os.File, live []uint64) (*Task, error) {
	var out message
	if err := send(anchor, message{Operation: opBeginTask, Task: taskFields{Live: live}}, &out); err != nil {
		return nil, err
	}
	return &Task{anchor, out.Token, out.Task.Source}, nil
}

// Path returns where the task's user finds a source, given the mount point.
func (t *Task) Path(mountPoint, source string) string { return path.Join(mountPoint, t.gate, source) }

// Pin returns a source that shows a directory in a snapshot. The sequence 0 stands for its present state, in which
// the covered directories do not matter (see client.Client.Pin).
// Tasks of one user get the same source for the same snapshot, so they share what the kernel has cached of it.
func (t *Task) Pin(dir *os.File, sequence uint64, covered ...uint64) (source string, err error) {
	in := message{Operation: opPin, From: sequence, Numbers: covered[:min(len(covered), maxSequences)]}
	if sequence != 0 {
		in.Proof, _ = prove(dir, false)
	}
	out, err := t.call(dir, in)
	return out.Source, err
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
