package save

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Caller says on whose behalf a call is made. The zero value stands for a program of which nothing is known.
type Caller struct {
	// Origin names the tasks that fail if the call's change is lost. Nil counts as Outside and Unknown.
	Origin *Origin
	// Writer, if set, is the user for the stamps of the files that the call opens or changes.
	Writer *uint32
	// Receiving has the reservations that the call may pass, and so may the files that it opens.
	Receiving []Reservation
	// Drop, if set, makes a write, a truncation or a punch also clear setuid and setgid.
	Drop *pb.DropPrivileges
	// Begun, unless it is zero, is a time by which the system call had begun. An operation need not wait for files whose first write came later.
	Begun time.Time
	// MayOnlyRead says that a fill need not be for a mapping.
	MayOnlyRead bool
}

func (by Caller) origin() Origin {
	if by.Origin != nil {
		return *by.Origin
	}
	return Origin{Outside: true, Unknown: true}
}
