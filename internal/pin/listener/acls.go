package listener

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
)

// A user's task is in a namespace that has only her own ids. There the kernel hides all others in an ACL, and refuses to set
// one that has any. Programs that copy permissions then set the mode alone, which lets in those whom the ACL kept out.
// So the listener, which is the same user outside that namespace, makes these calls in the task's place, on any file system.

// maxValue is the kernel's limit for an attribute's value.
const maxValue = 64 << 10

const aclNotPassed = "a program was killed, since an ACL could not be passed to it or from it: copy no permissions"

// attributeCall has the arguments of any call that gets or sets an attribute.
type attributeCall struct {
	target
	sets        bool
	name, value uint64 // Addresses.
	size        uint64
	setFlags    uint32
}

func (c *call) decode(k kind) (a attributeCall, err error) {
	args := c.args
	if k >= setxattrat {
		var more [16]byte // A struct xattr_args.
		err = c.read(args[4], more[:])
		return attributeCall{
			target: target{int32(args[0]), args[1], uint32(args[2])}, sets: k == setxattrat, name: args[3],
			value: binary.NativeEndian.Uint64(more[:]), size: uint64(binary.NativeEndian.Uint32(more[8:])), setFlags: binary.NativeEndian.Uint32(more[12:]),
		}, err
	}
	a = attributeCall{target: target{dir: unix.AT_FDCWD, path: args[0]}, sets: k < getxattr, name: args[1], value: args[2], size: args[3], setFlags: uint32(args[4])}
	switch k {
	case lsetxattr, lgetxattr:
		a.atFlags = unix.AT_SYMLINK_NOFOLLOW
	case fsetxattr, fgetxattr:
		a.target = target{dir: int32(args[0]), atFlags: unix.AT_EMPTY_PATH}
	}
	return a, nil
}

func (l *listener) passACL(c *call, k kind) answer {
	a, err := c.decode(k)
	var name string
	if err == nil {
		name, err = c.readString(a.name)
	}
	if err == nil && !acl.IsName(name) {
		return proceed
	} else if _, isTasks := c.mappedGroups(); !isTasks {
		return proceed
	}
	var size int
	if err == nil {
		size, err = l.passNamedACL(c, a, name)
	}
	switch {
	case err == nil:
		return answer{value: int64(size)}
	case !errors.Is(err, errHidden):
		return failure(err)
	case a.sets && c.isWaiting(): // After any error it would set the mode alone.
		l.kill(c, aclNotPassed)
	}
	return proceed
}

func (l *listener) passNamedACL(c *call, a attributeCall, name string) (size int, err error) {
	if a.sets && a.size > maxValue {
		return 0, unix.E2BIG
	}
	file, err := c.find(a.target)
	if err != nil {
		return 0, err
	}
	defer unix.Close(file)
	byPath, value := fmt.Sprint("/proc/self/fd/", file), make([]byte, min(a.size, maxValue))
	if a.sets {
		err = c.read(a.value, value)
	} else {
		size, err = unix.Getxattr(byPath, name, value)
	}
	switch {
	case err != nil:
		return 0, err
	case !c.isWaiting():
		return 0, unix.EINTR
	case a.sets && acl.List(value).HidesIDs(): // The program that read it was hidden.
		return 0, errHidden
	case a.sets && c.favoursHiddenGroup(file, acl.List(value).ModeAfter(0)):
		l.kill(c, groupNotKept)
		return 0, unix.EPERM
	case a.sets:
		return 0, unix.Setxattr(byPath, name, value, int(a.setFlags))
	case len(value) == 0:
		return size, nil
	}
	err = c.write(a.value, value[:size])
	if err == nil && !c.isWaiting() { // Before Linux 5.19 a signal can end the call just then, and the buffer may have had another use.
		l.kill(c, aclNotPassed)
	}
	return size, err
}
