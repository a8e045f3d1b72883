// Package caller looks up the thread behind a FUSE request, of which the kernel says little. It is the only part of the
// mount that reads other processes' files in procfs. Of their memory it reads only a change's paths, and the list of buffers of a readv or a writev.
//
// Every caller is in the mount's pid namespace, or in one below it: package device refuses the others.
// The thread id is 0 only in the requests that the kernel makes by itself.
package caller

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

func pathOf(thread uint32, name string) string {
	return fmt.Sprintf("/proc/%d/task/%[1]d/%s", thread, name)
}

// read returns one of a thread's files, or "" if the thread has gone or may not be looked at.
func read(thread uint32, name string) string {
	text, _ := os.ReadFile(pathOf(thread, name))
	return string(text)
}

// field returns the number in the line that begins with a label.
func field(text, label string, base int) (uint64, bool) {
	_, rest, _ := strings.Cut("\n"+text, "\n"+label)
	line, _, _ := strings.Cut(rest, "\n")
	number, err := strconv.ParseUint(strings.TrimSpace(line), base, 64)
	return number, err == nil
}

// lastProcess is a guess for Process. Checking a guess is far cheaper than reading procfs.
var lastProcess atomic.Uint32

// Process returns the id of a thread's process, or 0.
func Process(thread uint32) uint32 {
	for _, guess := range []uint32{thread, lastProcess.Load()} {
		if InProcess(thread, guess) {
			return guess
		}
	}
	process, _ := field(read(thread, "status"), "Tgid:", 10)
	lastProcess.Store(uint32(process))
	return uint32(process)
}

// Parent returns the id of a process's parent, or 0.
func Parent(process uint32) uint32 {
	parent, _ := field(read(process, "status"), "PPid:", 10)
	return uint32(parent)
}

// Groups returns a thread's supplementary groups, if it can be seen.
func Groups(thread uint32) (groups []uint32, known bool) {
	status := read(thread, "status")
	return numbers(status, "Groups:"), status != ""
}

// Exists reports whether any thread has the id. It sends no signal.
func Exists(thread uint32) bool {
	return thread != 0 && !errors.Is(unix.Kill(int(thread), 0), unix.ESRCH)
}

// InProcess reports whether a thread belongs to a process. It takes one system call, which sends no signal.
func InProcess(thread, process uint32) bool {
	if thread == 0 {
		return false
	}
	err := unix.Tgkill(int(process), int(thread), 0)
	return err == nil || errors.Is(err, unix.EPERM)
}

// stat has the fields that follow a thread's name in proc_pid_stat(5). It is empty if the thread cannot be seen.
type stat []string

func statOf(thread uint32) stat {
	text := read(thread, "stat")
	return strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
}

// value returns the field that has a number in the manual, or 0.
func (s stat) value(number int) (parsed uint64) {
	const firstAfterName = 3
	if number-firstAfterName < len(s) {
		parsed, _ = strconv.ParseUint(s[number-firstAfterName], 10, 64)
	}
	return parsed
}

// IsRingWorker reports whether a thread is a worker of io_uring. That takes no right to trace it.
func IsRingWorker(thread uint32) bool {
	const flags, ioWorker = 9, 0x10
	return statOf(thread).value(flags)&ioWorker != 0
}

// IsDying reports whether a fatal signal is pending for a thread, or has begun to end it.
func IsDying(thread uint32) bool {
	const flags, pending, exitCode = 9, 31, 52
	const exiting, signalBits = 0x4, 0x7f
	value := statOf(thread).value
	// The kernel marks every thread with SIGKILL when any fatal signal comes.
	return value(pending)&(1<<(unix.SIGKILL-1)) != 0 || value(flags)&exiting != 0 && value(exitCode)&signalBits != 0
}

// DiesOfSignal reports whether a signal is ending a thread's process, and the kernel is closing its files. Unlike
// IsDying it is false for the threads of a process that exits, and it does not wait for one that is in an exec.
func DiesOfSignal(thread uint32) bool {
	const flags, exitCode = 9, 52
	const signalled, signalBits = 0x400, 0x7f
	// A thread gives up its memory before its files.
	if status := read(thread, "status"); status == "" || strings.Contains(status, "\nVmSize:") {
		return false
	}
	if statOf(thread).value(exitCode)&signalBits != 0 {
		return true
	}
	// Those who may not see its namespaces read 0 for the exit code, but can read the flags. Those
	// of the main thread are the same after a signal as after an exit that another thread has called.
	_, err := os.Readlink(pathOf(thread, "ns/user"))
	return errors.Is(err, unix.EACCES) && statOf(Process(thread)).value(flags)&signalled != 0
}

var shells = []string{"sh", "ash", "bash", "busybox", "csh", "dash", "fish", "ksh", "ksh93", "mksh", "tcsh", "zsh"}

// IsShell reports whether a thread runs one of the common shells.
func IsShell(thread uint32) bool { return isShell(pathOf(thread, "exe")) }

func isShell(link string) bool {
	program, _ := os.Readlink(link)
	return slices.Contains(shells, filepath.Base(strings.TrimSuffix(program, " (deleted)")))
}

// IsCapable reports whether the thread has some capabilities, given as bits, over a file with this owner and group.
func (t Thread) IsCapable(needed uint64, uid, gid uint32) bool {
	effective, _ := field(t.read("status"), "CapEff:", 16)
	return effective&needed == needed && t.isMapped("uid_map", uid) && t.isMapped("gid_map", gid)
}

// isMapped reports whether a thread's user namespace has a user or a group. Anybody can have
// capabilities in a namespace of her own, and they count only for those.
func (t Thread) isMapped(mapName string, id uint32) bool {
	theirs := t.read(mapName)
	if ours, _ := os.ReadFile("/proc/self/" + mapName); theirs != "" && string(ours) == theirs {
		return true
	}
	for line := range strings.Lines(theirs) {
		var inside, first, count uint32
		if _, err := fmt.Sscan(line, &inside, &first, &count); err == nil && id >= first && id-first < count {
			return true
		}
	}
	return false
}

// Faults counts the page faults of a process's threads, and of the children that it has reaped.
func Faults(process uint32) (count uint64, known bool) {
	const first, last = 10, 13
	text := read(process, "../../stat")
	all := stat(strings.Fields(text[strings.LastIndexByte(text, ')')+1:]))
	for number := first; number <= last; number++ {
		count += all.value(number)
	}
	return count, len(all) > 0
}

// IsChildless reports whether a process is seen to have no child.
func IsChildless(process uint32) bool {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", process)) // It fails only for a malformed pattern.
	return len(lists) > 0 && !slices.ContainsFunc(lists, func(list string) bool {
		children, err := os.ReadFile(list)
		return err != nil || len(children) > 0
	})
}
