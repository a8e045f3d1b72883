package control

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

const (
	opReceive       operation = "receive"
	opStopReceiving operation = "stop-receiving"
)

// Recipient is the mount's side of a Receiver.
type Recipient interface {
	Receive(name string, options client.SnapshotOptions) (_ client.Snapshot, _ error)
	StopReceiving()
}

// Receiver is an open directory into which this process copies a snapshot.
type Receiver struct {
	dir *os.File
}

// OpenReceiver reserves nothing yet.
func OpenReceiver(dir string) (*Receiver, error) {
	file, err := openMounted(unix.AT_FDCWD, dir)
	if err != nil {
		return nil, err
	}
	return &Receiver{file}, nil
}

// Snapshot takes one, with the Origin, Reserves and Replaces of the options. If it reserves
// the directory, this process's changes pass, until Close.
func (r *Receiver) Snapshot(name string, options client.SnapshotOptions) (client.Snapshot, error) {
	var out message
	in := message{Operation: opReceive, Name: []byte(name), Origin: options.Origin, Reserves: options.Reserves, From: options.Replaces}
	if err := sendProved(r.dir, in, func(in message) error { return send(r.dir, in, &out) }); err != nil {
		return client.Snapshot{}, err
	}
	return out.Snapshot.unpack(), nil
}

// Close leaves the directory reserved.
func (r *Receiver) Close() {
	_ = send(r.dir, message{Operation: opStopReceiving}, &message{}) // The close does the same, but in the background.
	r.dir.Close()
}
