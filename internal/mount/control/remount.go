package control

import (
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// opRemount begins a hand-over. No request can stay under way through one, so the caller repeats it to learn the outcome.
const opRemount operation = "remount"

const remountPoll = 20 * time.Millisecond

// Remounted is how far a hand-over has got.
type Remounted struct {
	IsOver  bool          `json:",omitzero"`
	Failure string        `json:",omitzero"` // Why the old program still serves.
	From    string        `json:",omitzero"` // The old program's release.
	Paused  time.Duration `json:",omitzero"` // For how long calls had to wait.
}

// Remount has this process's program take over the mount that serves a directory.
func Remount(dir string) (Remounted, error) {
	file, err := openMounted(unix.AT_FDCWD, dir)
	if err != nil {
		return Remounted{}, err
	}
	defer file.Close()
	for in := (message{Operation: opRemount, Token: rand.Uint64(), From: uint64(os.Getpid())}); ; time.Sleep(remountPoll) {
		var out message
		switch err := send(file, in, &out); {
		case err != nil:
			return Remounted{}, err
		case out.Remounted == nil:
			return Remounted{}, ErrNotMounted
		case out.Remounted.Failure != "":
			return Remounted{}, errors.New(out.Remounted.Failure)
		case out.Remounted.IsOver:
			return *out.Remounted, nil
		}
	}
}

// abandonedAfter is how long a command may be silent between two of its messages before a remount takes it for killed.
const abandonedAfter = 10 * time.Second

// IsIdle reports whether no living command is between two of its messages.
func (d *Desk) IsIdle() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.folders {
		if f.expiry == nil || time.Since(f.answered) < abandonedAfter {
			return false
		}
	}
	return true
}
