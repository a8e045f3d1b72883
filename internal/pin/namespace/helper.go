package namespace

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// helperName is the name under which Start runs the program again.
const helperName = "realmfs-pin-helper"

// order is what a helper is sent through its socket. It answers with the descriptor of its table of mounts.
type order struct {
	Plan Plan
	// Bounding has the capabilities that the caller's own child could have had. A new user namespace starts with all.
	Bounding uint64
}

func startHelper(plan Plan) (pid int, mounts *os.File, err error) {
	// The helper's end keeps its number, so that it displaces no descriptor that the command is to inherit.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return 0, nil, err
	}
	unix.CloseOnExec(ends[0])
	socket := os.NewFile(uintptr(ends[0]), "helper")
	defer socket.Close()
	attributes, bounding := childAttributes(), boundingSet()
	if err = enterUserNamespace(attributes.Sys, bounding); err == nil {
		pid, err = syscall.ForkExec("/proc/self/exe", []string{helperName, strconv.Itoa(ends[1])}, attributes)
	}
	if err := errors.Join(err, unix.Close(ends[1])); err != nil {
		return 0, nil, forbidden(err)
	}
	if gob.NewEncoder(socket).Encode(order{plan, bounding}) == nil {
		mounts = receiveFile(ends[0])
	}
	return pid, mounts, nil
}

func boundingSet() (set uint64) {
	for capability := range 64 {
		if has, err := unix.PrctlRetInt(unix.PR_CAPBSET_READ, uintptr(capability), 0, 0, 0); err == nil && has == 1 {
			set |= 1 << capability
		}
	}
	return set
}

// enterUserNamespace gives every id that the caller may map its usual number. For an ordinary user those are only its own two.
func enterUserNamespace(child *syscall.SysProcAttr, bounding uint64) (err error) {
	child.Cloneflags, child.AmbientCaps = unix.CLONE_NEWUSER|unix.CLONE_NEWNS, []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SETPCAP}
	const setIDs = 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 || bounding&setIDs != setIDs {
		child.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		child.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		return nil
	}
	setgroups, err := os.ReadFile("/proc/self/setgroups")
	child.GidMappingsEnableSetgroups = strings.HasPrefix(string(setgroups), "allow")
	if err == nil {
		child.UidMappings, err = presentIDs("/proc/self/uid_map")
	}
	if err == nil {
		child.GidMappings, err = presentIDs("/proc/self/gid_map")
	}
	return err
}

func presentIDs(mapFile string) (ranges []syscall.SysProcIDMap, _ error) {
	text, err := os.ReadFile(mapFile)
	for line := range strings.Lines(string(text)) {
		var first, outside, size int
		if _, err := fmt.Sscan(line, &first, &outside, &size); err != nil {
			return nil, fmt.Errorf("%s: %w", mapFile, err)
		}
		ranges = append(ranges, syscall.SysProcIDMap{ContainerID: first, HostID: first, Size: size})
	}
	return ranges, err
}

// receiveFile returns nil if the other end closes the socket first.
func receiveFile(socket int) *os.File {
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil
	}
	messages, _ := unix.ParseSocketControlMessage(control[:length])
	for _, message := range messages {
		if files, _ := unix.ParseUnixRights(&message); len(files) == 1 {
			return os.NewFile(uintptr(files[0]), "mountinfo")
		}
	}
	return nil
}

// init runs the helper, and then never returns. Packages are initialised as soon as their imports are, so
// this spares it the tables and the regular expressions of most of the program. It runs locked to
// the first thread, which is the one that has been told to die with its parent.
func init() {
	if len(os.Args) == 2 && os.Args[0] == helperName {
		err := becomeCommand(os.Args[1])
		fmt.Fprintln(os.Stderr, "realmfs:", err)
		os.Exit(StatusOf(err))
	}
}

func becomeCommand(socketNumber string) error {
	number, err := strconv.Atoi(socketNumber)
	if err != nil {
		return err
	}
	socket := os.NewFile(uintptr(number), "helper")
	var o order
	if err := gob.NewDecoder(socket).Decode(&o); err != nil {
		return err
	}
	mounts, err := o.Plan.arrange()
	if err != nil {
		return err
	}
	defer mounts.Close()
	err = unix.Sendmsg(number, []byte{0}, unix.UnixRights(int(mounts.Fd())), nil, 0)
	if err := errors.Join(err, socket.Close(), dropCapabilities(o.Bounding)); err != nil {
		return err
	}
	return o.Plan.launch(func(program string) error { return syscall.Exec(program, o.Plan.Command, os.Environ()) })
}

// dropCapabilities sees to it that an exec gives root only those of a bounding set, and anybody else none.
func dropCapabilities(bounding uint64) error {
	for capability, surplus := 0, boundingSet()&^bounding; capability < 64; capability++ {
		if surplus&(1<<capability) == 0 {
			continue
		}
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, uintptr(capability), 0, 0, 0); err != nil {
			return err
		}
	}
	var sets [2]unix.CapUserData // An empty inheritable set empties the ambient one too.
	if os.Geteuid() == 0 {
		low, high := uint32(bounding), uint32(bounding>>32)
		sets = [2]unix.CapUserData{{Effective: low, Permitted: low}, {Effective: high, Permitted: high}}
	}
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
}
