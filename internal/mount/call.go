package mount

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// systemCall is what a thread waits in. Calls differ in what they do after ESTALE,
// and FUSE does not say which one is asking, so procfs must. It is read only once
// a path has expired or proved stale, or has led to something that has a second name.
type systemCall struct {
	line  string // Its number, arguments and caller; empty if procfs is closed to us.
	kind  callKind
	paths [][]string // As names, unless it is plain or unlinking.
}

type callKind int

const (
	plain     callKind = iota // It has one path, and walks it again after any ESTALE.
	opening                   // So do open and stat, whose path is worth reading (ahead.go).
	unlinking                 // So does unlink.
	making                    // mkdir, mknod and symlink pass on ESTALE from their last lookup.
	linking                   // As does link. After any other lookup it walks only that path again.
	renaming                  // It walks only one path again, unless it had come to the last names.
)

type callShape struct {
	kind  callKind
	paths []int // Which arguments.
}

var calls = map[int]callShape{
	unix.SYS_OPENAT:     {opening, []int{1}},
	unix.SYS_NEWFSTATAT: {opening, []int{1}},
	unix.SYS_STATX:      {opening, []int{1}},
	unix.SYS_FACCESSAT:  {opening, []int{1}},
	unix.SYS_FACCESSAT2: {opening, []int{1}},
	unix.SYS_UNLINKAT:   {kind: unlinking},
	unix.SYS_MKDIRAT:    {making, []int{1}},
	unix.SYS_MKNODAT:    {making, []int{1}},
	unix.SYS_SYMLINKAT:  {making, []int{2}},
	unix.SYS_LINKAT:     {linking, []int{1, 3}},
	unix.SYS_RENAMEAT2:  {renaming, []int{1, 3}},
}

// canInspectCallers reports whether procfs will tell. Yama denies it to ordinary users.
func canInspectCallers() bool {
	scope, err := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	return os.Geteuid() == 0 || err != nil || bytes.HasPrefix(scope, []byte("0"))
}

// peekCall returns what procfs says of the thread at this instant, or nothing. It is
// called under a directory's lock, where package os would add five system calls.
func (t thread) peekCall() string {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/syscall", t), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	var line [256]byte // Nine numbers of 64 bits.
	n, _ := unix.Read(fd, line[:])
	_ = unix.Close(fd) // It was only read.
	return string(line[:max(n, 0)])
}

// callLine is peekCall, once the thread has fallen asleep.
func (t thread) callLine() string {
	for range 1000 {
		if line := t.peekCall(); !strings.HasPrefix(line, "running") {
			return line
		}
		time.Sleep(time.Millisecond)
	}
	return ""
}

// parseCall gives the number -1 if the line shows no system call.
func parseCall(line string) (number int, arguments [6]uint64) {
	words := strings.Fields(line)
	if len(words) <= len(arguments) {
		return -1, arguments
	}
	number, _ = strconv.Atoi(words[0])
	for i := range arguments {
		arguments[i], _ = strconv.ParseUint(words[1+i], 0, 64)
	}
	return number, arguments
}

func (t thread) systemCall() systemCall {
	call := systemCall{line: t.callLine()}
	number, arguments := parseCall(call.line)
	shape, ok := calls[number]
	if !ok {
		shape = oldCalls[number]
	}
	call.kind = shape.kind
	for _, argument := range shape.paths {
		call.paths = append(call.paths, strings.Split(strings.TrimPrefix(path.Clean(t.readPath(arguments[argument])), "/"), "/"))
	}
	return call
}

func (t thread) readPath(address uint64) string {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return ""
	}
	defer memory.Close()
	path := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(path, int64(address)) // It stops short at the end of a mapping.
	return unix.ByteSliceToString(path)
}

func (c systemCall) makes() bool { return c.kind == making || c.kind == linking }

// needsApart reports whether the call would go wrong if the kernel took this node for
// the one that it knows by another name, which may be stale.
func (c systemCall) needsApart(attr client.Attr) bool {
	switch c.kind {
	case renaming: // From one inode to the same, it reports success and asks nobody.
		return true
	case linking: // What the second path has led to must not vouch for the first.
		return attr.IsDir()
	case unlinking: // It would count no links, and refuse by itself to link the other name.
		return attr.Links <= 1
	}
	return c.line == ""
}

// walksAgain tells whether the call walks only one of its two paths again after
// ESTALE for the lookup of a name, and at which names it will have done so.
func (c systemCall) walksAgain(name string) (partial bool, last []string) {
	if name == "" || len(c.paths) < 2 {
		return false, nil
	} else if c.kind == linking {
		return true, nil
	}
	for _, names := range c.paths {
		last = append(last, names[len(names)-1])
		partial = partial || slices.Contains(names[:len(names)-1], name)
	}
	return partial || !slices.Contains(last, name), last
}

func (c systemCall) passesNoDirectory() bool {
	return !slices.ContainsFunc(c.paths, func(names []string) bool { return len(names) > 1 })
}

// endsAt reports whether a lookup at the end of this way can only be for the call's
// very last name. The source of a link is often called the same.
func (c systemCall) endsAt(way []string) bool {
	earlier, last := unlike, unlike
	for _, names := range c.paths {
		for end := range names {
			earlier, last = max(earlier, last), compare(names[:end+1], way)
		}
	}
	return last > earlier
}

type likeness int

const (
	unlike likeness = iota
	sameName
	sameWay // One ends in all of the other: a path may begin above the mount, or below its top.
)

func compare(a, b []string) likeness {
	shorter := min(len(a), len(b))
	if slices.Equal(a[len(a)-shorter:], b[len(b)-shorter:]) {
		return sameWay
	} else if a[len(a)-1] == b[len(b)-1] {
		return sameName
	}
	return unlike
}
