package control

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/level"
)

const (
	opReceive       operation = "receive"
	opStopReceiving operation = "stop-receiving"
)

// Recipient is the mount's side of a Receiver.
type Recipient interface {
	Receive(name string, options client.SnapshotOptions) (_ client.Snapshot, _ error)
	MountFloor() level.Level
	StopReceiving()
}

// Receiver is an open directory into which this process copies a snapshot.
type Receiver struct {
	dir *os.File
	// MountFloor is the cluster's, as of the last Snapshot. No program below it can copy snapshots there. An older mount tells none.
	MountFloor level.Level
}

// OpenReceiver reserves nothing yet.
func OpenReceiver(dir string) (*Receiver, error) {
	file, err := openMounted(unix.AT_FDCWD, dir)
	if err != nil {
		return nil, err
	}
	return &Receiver{dir: file}, nil
}

// Snapshot takes one, with the Origin, Reserves and Replaces of the options. If it reserves
// the directory, this process's changes pass, until Close.
func (r *Receiver) Snapshot(name string, options client.SnapshotOptions) (client.Snapshot, error) {
	var out message
	in := message{Operation: opReceive, Name: []byte(name), Origin: options.Origin, Reserves: options.Reserves, From: options.Replaces, To: uint64(level.Highest)}
	if err := sendProved(r.dir, in, func(in message) error { return send(r.dir, in, &out) }); err != nil {
		return client.Snapshot{}, err
	}
	r.MountFloor = level.Level(out.To)
	return out.Snapshot.unpack(), nil
}

// serveReceive applies the mount floor to a program that talks only to mounts. It would leave out of its copies what it does not know.
// Each tells its level in To, but for those up to level 4.
func serveReceive(in message, out *message, dir Recipient) (err error) {
	if out.To = uint64(dir.MountFloor()); max(in.To, uint64(level.Four)) < out.To {
		return syscall.EPROTONOSUPPORT
	}
	out.Snapshot.Snapshot, err = dir.Receive(string(in.Name), client.SnapshotOptions{Origin: in.Origin, Reserves: in.Reserves, Replaces: in.From})
	return err
}

// Close leaves the directory reserved.
func (r *Receiver) Close() {
	_ = send(r.dir, message{Operation: opStopReceiving}, &message{}) // The close does the same, but in the background.
	r.dir.Close()
}
