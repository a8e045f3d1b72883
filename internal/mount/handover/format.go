package handover

import (
	"bufio"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Version must rise with each release that changes the state's fields or their meaning.
// A program takes over from its own release and from the one before it.
const Version uint32 = 4

// State is what one program gives to the next.
type State interface {
	// Version is the lowest that has all which this state needs, so that a mount can go back whenever it loses nothing by that.
	Version() uint32
	Encode(*gob.Encoder) error
	Decode(*gob.Decoder) error
}

// Save writes a state to a file in memory.
func Save(state State) (*os.File, error) {
	fd, err := unix.MemfdCreate("realmfs-handover", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "the mount's state")
	out := bufio.NewWriterSize(file, 64<<10)
	if err := errors.Join(binary.Write(out, binary.BigEndian, state.Version()), state.Encode(gob.NewEncoder(out)), out.Flush()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Read undoes Save.
func Read(saved io.Reader, state State) error {
	var version uint32
	if err := binary.Read(saved, binary.BigEndian, &version); err != nil {
		return err
	} else if version > Version {
		return fmt.Errorf("it is too old: the mount's state has version %d, and this program reads up to %d", version, Version)
	}
	return state.Decode(gob.NewDecoder(saved))
}

// EncodeList writes a list's length, and then its elements a few at a time. One long gob
// would take several times its size in new memory, and most of a hand-over's time.
func EncodeList[T any](to *gob.Encoder, list []T) error {
	const atOnce = 64
	err := to.Encode(len(list))
	for some := range slices.Chunk(list, atOnce) {
		if err == nil {
			err = to.Encode(some)
		}
	}
	return err
}

// DecodeList undoes EncodeList.
func DecodeList[T any](from *gob.Decoder, list *[]T) error {
	var length int
	err := from.Decode(&length)
	for *list = make([]T, 0, length); err == nil && len(*list) < length; {
		some := (*list)[len(*list):] // The decoder fills in its spare room.
		err = from.Decode(&some)
		*list = append(*list, some...)
	}
	return err
}
