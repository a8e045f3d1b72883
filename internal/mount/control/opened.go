package control

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

const opOpened operation = "opened"

// Opened is a file that a take's task has opened, as it was then, or a name that the task has missed in a snapshot.
// Only those are listed that a take has written or accepted, or that are in a snapshot and have a number.
type Opened struct {
	Path            string
	IsMissing       bool
	IsWriteOnly     bool // Its own take has written it, and the task may keep some of those bytes.
	IsListing       bool // It is a directory in a snapshot.
	Size            uint64
	Mtime           int64  // From before any touch.
	client.TakeTask        // Of its stamp.
	Receipt         uint64 // Of its acceptance.
	ByHand          bool
}

// serveOpened puts a gob of each file in the Chunk.
func serveOpened(in message, out *message, host TaskHost) error {
	page, err := host.Opened(in.Token, in.Task.Source, in.Offset)
	var chunk bytes.Buffer
	encoder := gob.NewEncoder(&chunk)
	for _, file := range page {
		if err := encoder.Encode(file); err != nil {
			return err
		} else if chunk.Len() > chunkSize {
			break
		}
		out.Chunk = chunk.Bytes()
	}
	if len(page) > 0 && len(out.Chunk) == 0 {
		return syscall.ENAMETOOLONG
	}
	return err
}

// Opened returns what the task has opened below a source, with paths from there.
// The error is ENODATA if the mount does not know all of that, as after a remount from an earlier release.
func (t *Task) Opened(source string) (all []Opened, _ error) {
	for {
		var out message
		in := message{Operation: opOpened, Token: t.token, Offset: len(all), Task: taskFields{Source: source}}
		if err := send(t.anchor, in, &out); err != nil || len(out.Chunk) == 0 {
			return all, err
		}
		for decoder := gob.NewDecoder(bytes.NewReader(out.Chunk)); ; {
			var file Opened
			if err := decoder.Decode(&file); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return nil, err
			}
			all = append(all, file)
		}
	}
}
