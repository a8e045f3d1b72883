package wire

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Error is a failed call. The codes are explained at pb.Failure.
type Error struct {
	Code    pb.Failure_Code
	Errno   syscall.Errno
	Message string
	Leader  string
}

func (e *Error) Error() string { return e.Message }

// Unwrap lets errors.Is and errors.As find the errno of a refusal.
func (e *Error) Unwrap() error {
	if e.Errno == 0 {
		return nil
	}
	return e.Errno
}

// Errorf returns an error with the given code.
func Errorf(code pb.Failure_Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Unavailable tells the caller to try again.
func Unavailable(format string, args ...any) error {
	return Errorf(pb.Failure_UNAVAILABLE, format, args...)
}

// ErrOverloaded turns away a call for which a server's budget has no room.
var ErrOverloaded = Unavailable("the server is overloaded, or this caller has used up its share of it")

// Malformed tells the caller that its request makes no sense.
func Malformed(format string, args ...any) error {
	return Errorf(pb.Failure_MALFORMED, format, args...)
}

// Refused is the final answer that a local file system would give.
func Refused(errno syscall.Errno) error {
	return &Error{Code: pb.Failure_REFUSED, Errno: errno, Message: errno.Error()}
}

// Denied is a refusal with its reason.
func Denied(errno syscall.Errno, format string, args ...any) error {
	return &Error{Code: pb.Failure_REFUSED, Errno: errno, Message: fmt.Sprintf(format, args...)}
}

// Ended answers a call in a session that is over.
func Ended(session realm.Session) error {
	return Errorf(pb.Failure_FENCED, "session %d has ended", session)
}

// NewEra answers a client that has not heard of a recovery. That has ended all sessions.
func NewEra() error {
	return &Error{Code: pb.Failure_FENCED, Errno: syscall.EREMCHG, Message: "the cluster has recovered from a loss of metadata"}
}

// IsNewEra reports whether a call failed with NewEra.
func IsNewEra(err error) bool { return errors.Is(err, syscall.EREMCHG) }

// NotLeader sends the caller to another meta node: to leader, if that is known.
func NotLeader(leader string) error {
	return &Error{Code: pb.Failure_NOT_LEADER, Leader: leader, Message: "this node does not lead the group"}
}

// ErrCutOff refuses what would need more of a version than its permit covers.
var ErrCutOff = Denied(syscall.ERANGE, "the permit does not cover what a truncation has cut off the version")

// IsCutOff also knows an ErrCutOff that has crossed the network.
func IsCutOff(err error) bool { return Is(err, pb.Failure_REFUSED) && errors.Is(err, syscall.ERANGE) }

// Is reports whether err is a failed call with the given code.
func Is(err error, code pb.Failure_Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}

// NotUnderstood reports whether the other end could make nothing of a call. It may not be the node that was meant.
func NotUnderstood(err error) bool {
	return Is(err, pb.Failure_MALFORMED) || Is(err, pb.Failure_UNKNOWN_METHOD)
}

// Barred reports whether a call failed because a client's own credential has been
// revoked or has expired, or its program is below the mount floor. That is also FENCED.
// Any other lack of trust may be one node's fault, so it is UNAVAILABLE, with EKEYREJECTED.
func Barred(err error) bool {
	return errors.Is(err, syscall.EKEYREVOKED) || errors.Is(err, syscall.EKEYEXPIRED) || errors.Is(err, syscall.ENOPKG)
}

// Failed encodes an error. One without a code, such as a disk's own errno, is
// trouble at the server and no answer to the request, so it is UNAVAILABLE.
func Failed(err error) Reply {
	failure := &pb.Failure{Message: strings.ToValidUTF8(err.Error(), "?"), Overloaded: errors.Is(err, ErrOverloaded)}
	if e, ok := errors.AsType[*Error](err); ok {
		failure.Code, failure.Errno, failure.Leader = e.Code, uint32(e.Errno), e.Leader
	}
	message, _ := encode(failure) // An empty message still reads as UNAVAILABLE.
	return Reply{Failed: true, Message: message}
}

func decodeFailure(message []byte) error {
	failure, err := decode[pb.Failure](message)
	if err != nil {
		return err
	}
	if failure.Overloaded {
		return ErrOverloaded
	}
	return &Error{Code: failure.Code, Errno: syscall.Errno(failure.Errno), Message: failure.Message, Leader: failure.Leader}
}
