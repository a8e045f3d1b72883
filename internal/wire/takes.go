package wire

import (
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// MaxHost bounds the name of the machine in a file's stamp. Linux allows none longer.
	MaxHost = 64
	// MaxInputs bounds the pins of one take, and MaxCredentialInputs those of all the takes that one credential has begun.
	MaxInputs           = 64
	MaxCredentialInputs = 1 << 15
	// MaxWaysBytes bounds a take's pb.TakeWays. Each InputBytes of them count as an input, if the take has fewer.
	MaxWaysBytes, InputBytes = 64 << 10, 512
	// InputsKept is how long a take's pins outlast its latest task. Commands depend on it, and on those above.
	InputsKept = 7 * 24 * time.Hour

	// NoteTaskEvery is how often a mount tells of each task that writes.
	NoteTaskEvery = 5 * time.Second
	// MaxTaskDirs bounds the live directories in one such call, and its places.
	MaxTaskDirs = 256
)

// The timeline's leader serves these.
var (
	Take = Method[pb.TakeRequest, pb.KeepReply]{ID: 3210, Who: Writers, Work: timelineWork}
	// Input answers with the pin, and counts as a use of the take's inputs.
	Input    = Method[pb.InputRequest, pb.KeepReply]{ID: 3211, Who: Writers, Work: logWork}
	NoteTask = Method[pb.NoteTaskRequest, pb.NoteTaskReply]{ID: 3212, Who: Everyone, Work: logWork}
	Tasks    = Method[pb.TasksRequest, pb.TasksReply]{ID: 3213, Who: Supervisors, Work: searchWork}
)

// ShortLabel returns as much of a task's label as is passed on.
func ShortLabel(label string) string {
	const most = 64
	return strings.Clone(strings.ToValidUTF8(label[:min(len(label), most)], ""))
}

// HasAllAbove reports whether a snapshot is a pin that lists every directory which it lay in. It is then open only to the
// credentials for those, since nobody can see or delete it before a directory is handed to others. A very deep one lists fewer.
func HasAllAbove(snapshot *pb.Snapshot) bool {
	within := snapshot.GetHidden().GetWithin()
	return len(within) > 0 && within[0] == snapshot.Dir
}
