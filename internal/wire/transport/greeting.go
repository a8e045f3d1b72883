package transport

import (
	"fmt"
	"io"

	"github.com/realmfs/realmfs/internal/level"
)

// Each end of a connection first sends the greeting, whose form never changes, and then the format
// levels at which it can serve. They connect if those overlap, so Version need not rise again.
//
//	greeting  | "realmfs" | TLS (1 bit) | version (7 bits) |
//	levels    | lowest (1) | highest (1) |
//
// A listener that refuses the caller's user sends the version 0, and nothing more.
const (
	magic   = "realmfs"
	Version = 8
	withTLS = 0x80

	otherUser = 0
)

// Greeting returns the greeting and the levels.
func Greeting(tls bool) []byte {
	version := byte(Version)
	if tls {
		version |= withTLS
	}
	return append([]byte(magic), version, byte(level.Lowest), byte(level.Highest))
}

// readGreeting is given our own TLS bit.
func readGreeting(reader io.Reader, ours byte) error {
	var greeting [len(magic) + 1]byte
	if _, err := io.ReadFull(reader, greeting[:]); err != nil {
		return err
	}
	if string(greeting[:len(magic)]) != magic {
		return fmt.Errorf("%w: the other end is not a realmfs node", errProtocol)
	}
	if greeting[len(magic)] == otherUser {
		return errOtherUser
	}
	if theirs := greeting[len(magic)] &^ withTLS; theirs != Version {
		return fmt.Errorf("%w: the other end speaks version %d of the realmfs protocol, and this one version %d", errProtocol, theirs, Version)
	}
	if err := readLevels(reader); err != nil { // Only now, since an earlier version sends none.
		return err
	}
	if theirs := greeting[len(magic)] & withTLS; theirs < ours {
		return errPlain
	} else if theirs > ours {
		return errSecure
	}
	return nil
}

func readLevels(reader io.Reader) error {
	var levels [2]byte
	if _, err := io.ReadFull(reader, levels[:]); err != nil {
		return err
	}
	if lowest, highest := level.Level(levels[0]), level.Level(levels[1]); max(lowest, level.Lowest) > min(highest, level.Highest) {
		return fmt.Errorf("%w: the other end runs format levels %d to %d, and this one %d to %d: upgrade the older one",
			errProtocol, lowest, highest, level.Lowest, level.Highest)
	}
	return nil
}
