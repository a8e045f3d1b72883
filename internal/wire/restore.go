package wire

import "syscall"

// MaxRestoreID is how many bytes the id of a rollback or a clone may have.
const MaxRestoreID = 128

// These refusals of a rollback or a clone are errnos, so that they pass through a mount unchanged.
const (
	// ErrIDTaken means that the id belongs to another rollback or clone.
	ErrIDTaken = syscall.ENOTUNIQ
	// ErrIDUnused means that nothing has been done under the id.
	ErrIDUnused = syscall.ENOMSG
	// ErrOutcomeLost means that the id was used before a forced recovery, which may have undone its work.
	ErrOutcomeLost = syscall.ENOTRECOVERABLE
	// ErrRemains means that a recovery has found a part of the snapshot lost.
	ErrRemains = syscall.ENODATA
	// ErrChanged means that the tree no longer has the fingerprint that the rollback expects.
	ErrChanged = syscall.EREMCHG
)

// SwitchEdits is how many edits of a restore's switch go into one command. It is part of the format (see package level).
const SwitchEdits = 256
