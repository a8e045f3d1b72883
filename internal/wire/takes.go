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
	// InputsKept is how long a take's pins outlast its latest task. Commands depend on it, and on the two above.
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
