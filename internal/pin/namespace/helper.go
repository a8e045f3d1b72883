package namespace

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/pin/listener"
)

// helperName is the name under which Start runs the program again.
const helperName = "realmfs-pin-helper"

// order is what a helper is sent through its socket. It answers with the descriptors of its table of mounts, and of its filter if it has made one.
// It then waits for a byte, which says that the filter has its listener.
type order struct {
	Plan            Plan
	InUserNamespace bool
	// Bounding has the capabilities that the caller's own child could have had. A new user namespace starts with all.
	Bounding uint64
}

func startHelper(o order, mapGroups func(pidfd int) bool) (started Started, err error) {
	// The helper's end keeps its number, so that it displaces no descriptor that the command is to inherit.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return started, err
	}
	unix.CloseOnExec(ends[0])
	socket := os.NewFile(uintptr(ends[0]), "helper")
	defer socket.Close()
	attributes := childAttributes()
	var hidesIDs bool
	if o.InUserNamespace {
		if hidesIDs, err = enterUserNamespace(attributes.Sys, o.Bounding); hidesIDs && hasFurtherGroups() {
			o.Plan.Duties = listener.Groups // Even if they get mapped, since those of a task inside this one will not.
		} else if hidesIDs {
			o.Plan.Duties = listener.ACLs
		}
	}
	if err == nil {
		started.ID, err = syscall.ForkExec("/proc/self/exe", []string{helperName, strconv.Itoa(ends[1])}, attributes)
	}
	if err := errors.Join(err, unix.Close(ends[1])); err != nil {
		return started, forbidden(err)
	}
	if hidesIDs {
		if err := mapOwnGroups(started.ID, mapGroups); err != nil {
			return Started{}, errors.Join(forbidden(err), unix.Kill(started.ID, unix.SIGKILL))
		}
	}
	if gob.NewEncoder(socket).Encode(o) != nil {
		return started, nil
	}
	files := receiveFiles(ends[0])
	if calls := files[1]; calls != nil {
		defer calls.Close() // The command would otherwise wait for ever if its listener died.
		if started.Listener, err = listener.Start(calls, o.Plan.Duties, o.Plan.Views); err != nil {
			return Started{}, errors.Join(err, unix.Kill(started.ID, unix.SIGKILL), files[0].Close())
		}
		_, _ = socket.Write([]byte{0}) // The helper's status tells if it has gone.
	}
	started.Mounts = files[0]
	return started, nil
}

func boundingSet() (set uint64) {
	for capability := range 64 {
		if has, err := unix.PrctlRetInt(unix.PR_CAPBSET_READ, uintptr(capability), 0, 0, 0); err == nil && has == 1 {
			set |= 1 << capability
		}
	}
	return set
}

// enterUserNamespace gives every id that the caller may map its usual number. For an ordinary user that is only her own, and mapOwnGroups must follow.
func enterUserNamespace(child *syscall.SysProcAttr, bounding uint64) (hidesIDs bool, err error) {
	child.Cloneflags, child.AmbientCaps = unix.CLONE_NEWUSER|unix.CLONE_NEWNS, []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SETPCAP}
	const setIDs = 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID
	if uid := os.Geteuid(); uid != 0 || bounding&setIDs != setIDs {
		child.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		return true, nil
	}
	setgroups, err := os.ReadFile("/proc/self/setgroups")
	child.GidMappingsEnableSetgroups = strings.HasPrefix(string(setgroups), "allow")
	if err == nil {
		child.UidMappings, err = presentIDs("/proc/self/uid_map")
	}
	if err == nil {
		child.GidMappings, err = presentIDs("/proc/self/gid_map")
	}
	return false, err
}

func hasFurtherGroups() bool {
	groups, _ := os.Getgroups()
	return slices.ContainsFunc(groups, func(group int) bool { return group != os.Getegid() })
}

// mapOwnGroups maps the caller's primary group, and its others too if it has any and mapGroups can.
func mapOwnGroups(child int, mapGroups func(pidfd int) bool) error {
	primary := os.Getegid()
	groups, _ := os.Getgroups()
	// If the overflow group were mapped, a copy of any stranger's file would get that one.
	if hasFurtherGroups() && !slices.Contains(groups, int(listener.OverflowGroup())) {
		if pidfd, err := unix.PidfdOpen(child, 0); err == nil {
			defer unix.Close(pidfd)
			if mapGroups(pidfd) {
				return nil
			}
		}
	}
	if err := os.WriteFile(fmt.Sprintf("/proc/%d/setgroups", child), []byte("deny"), 0); err != nil {
		return err
	}
	return os.WriteFile(fmt.Sprintf("/proc/%d/gid_map", child), fmt.Appendln(nil, primary, primary, 1), 0)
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

// receiveFiles returns nil for those that are not sent, as if the other end closes the socket first.
func receiveFiles(socket int) (files [2]*os.File) {
	control := make([]byte, unix.CmsgSpace(4*len(files)))
	_, length, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return files
	}
	messages, _ := unix.ParseSocketControlMessage(control[:length])
	for _, message := range messages {
		descriptors, _ := unix.ParseUnixRights(&message)
		for i, fd := range descriptors {
			files[i] = os.NewFile(uintptr(fd), "helper")
		}
	}
	return files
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
	descriptors := []int{int(mounts.Fd())}
	if calls, err := listener.Install(o.Plan.Duties); err != nil {
		return err
	} else if calls != nil {
		defer calls.Close()
		descriptors = append(descriptors, int(calls.Fd()))
	}
	err = unix.Sendmsg(number, []byte{0}, unix.UnixRights(descriptors...), nil, 0)
	if err == nil && len(descriptors) > 1 {
		_, err = socket.Read(make([]byte, 1))
	}
	err = errors.Join(err, socket.Close())
	if err == nil && o.InUserNamespace {
		err = dropCapabilities(o.Bounding)
	}
	if err != nil {
		return err
	}
	return o.Plan.launch(func(program string, args []string) error { return syscall.Exec(program, args, os.Environ()) })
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
