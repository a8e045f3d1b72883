package control

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

const (
	opDraft     operation = "draft"
	opNameDraft operation = "name-draft"
)

// Drafter is the mount's side of a Draft. An open directory has at most one.
type Drafter interface {
	Draft(flush time.Duration) (client.Snapshot, error)
	NameDraft(name string) (client.Snapshot, error)
}

// Draft is a snapshot that gets its name only if it is kept, and otherwise goes with this process.
type Draft struct {
	Snapshot client.Snapshot
	dir      *os.File
	name     string
}

// OpenDraft takes its arguments as CreateSnapshot does.
func OpenDraft(dir, name string, flush time.Duration) (*Draft, error) {
	file, err := openMounted(unix.AT_FDCWD, dir)
	if err != nil {
		return nil, err
	}
	d := &Draft{dir: file, name: name}
	if err := d.ask(message{Operation: opDraft, Flush: flush}); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Keep gives the Snapshot its name. The error is ESTALE if the draft has gone, as it does with a fence or a remount.
func (d *Draft) Keep() error {
	return d.ask(message{Operation: opNameDraft})
}

// Close drops a draft that has not been kept.
func (d *Draft) Close() { d.dir.Close() }

func (d *Draft) ask(in message) error {
	var out message
	in.Name = []byte(d.name)
	err := sendProved(d.dir, in, func(in message) error { return send(d.dir, in, &out) })
	if err == nil {
		d.Snapshot = out.Snapshot.unpack()
	}
	return err
}
