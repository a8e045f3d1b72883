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
	paths []givenPath
}

type givenPath struct {
	text  string
	start string // The link in procfs to where it begins, if it is relative.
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

// calls take a directory's descriptor before each path. oldCalls do not.
var calls = map[int]callShape{
	unix.SYS_OPENAT:     {opening, []int{1}},
	unix.SYS_NEWFSTATAT: {opening, []int{1}},
	unix.SYS_STATX:      {opening, []int{1}},
	unix.SYS_FACCESSAT:  {opening, []int{1}},
	unix.SYS_FACCESSAT2: {opening, []int{1}},
	unix.SYS_READLINKAT: {opening, []int{1}},
	unix.SYS_UNLINKAT:   {unlinking, []int{1}},
	unix.SYS_MKDIRAT:    {making, []int{1}},
	unix.SYS_MKNODAT:    {making, []int{1}},
	unix.SYS_SYMLINKAT:  {making, []int{2}},
	unix.SYS_LINKAT:     {linking, []int{1, 3}},
	unix.SYS_RENAMEAT2:  {renaming, []int{1, 3}},
	sysRenameat:         {renaming, []int{1, 3}},
}

// canInspectCallers reports whether procfs will tell. It shows stacks only to the
// machine's root, and not in every kernel.
func canInspectCallers() bool {
	stack, err := os.ReadFile("/proc/thread-self/stack")
	return err == nil && bytes.Contains(stack, []byte("read"))
}

// peek returns what procfs says of the thread at this instant. It is called under
// a directory's lock, where package os would add five system calls.
func (t thread) peek(file string) (text string, allowed bool) {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/%s", t, file), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", false
	}
	var buffer [2048]byte
	n, err := unix.Read(fd, buffer[:])
	_ = unix.Close(fd) // It was only read.
	return string(buffer[:max(n, 0)]), err == nil
}

// asleep is peek, once the text shows that the thread has fallen asleep; or nothing.
func (t thread) asleep(file string, shows func(string) bool) string {
	for range 1000 {
		if text, allowed := t.peek(file); !allowed || shows(text) {
			return text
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
	call := systemCall{line: t.asleep("syscall", func(line string) bool { return !strings.HasPrefix(line, "running") })}
	number, arguments := parseCall(call.line)
	shape, at := calls[number]
	if !at {
		shape = oldCalls[number]
	}
	call.kind = shape.kind
	for _, argument := range shape.paths {
		given := givenPath{text: t.readPath(arguments[argument])}
		switch {
		case path.IsAbs(given.text):
		case at && int32(arguments[argument-1]) != unix.AT_FDCWD:
			given.start = fmt.Sprintf("/proc/%d/fd/%d", t, int32(arguments[argument-1]))
		default:
			given.start = fmt.Sprintf("/proc/%d/cwd", t)
		}
		call.paths = append(call.paths, given)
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

// identity tells a call from the thread's next, unless that is just the same. A loop
// passes each path in one buffer, and may give it another meaning with chdir or open.
func (c systemCall) identity() string {
	identity := c.line
	for _, given := range c.paths {
		var start unix.Statx_t
		if given.start != "" { // Without DONT_SYNC the kernel would ask this very mount.
			_ = unix.Statx(unix.AT_FDCWD, given.start, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &start)
		}
		identity += fmt.Sprintf("%d %q", start.Ino, given.text)
	}
	return identity
}

// purpose is why the kernel looks a name up. All lookups look the same, but the
// kernel treats their errors differently.
type purpose struct {
	// rechecking: it holds a dentry, and after an error only drops that and asks again.
	rechecking bool
	// walking: it is not yet at the last name of a call that makes or renames.
	walking bool
}

// walkers are the kernel's functions that walk a path. A compiler inlines some, but never all.
var walkers = []string{"link_path_walk", "walk_component", "path_lookupat", "path_parentat", "filename_lookup", "filename_parentat"}

// purpose reads the kernel's stack of a thread that waits for a lookup.
func (t thread) purpose() purpose {
	stack := t.asleep("stack", func(stack string) bool { return strings.Contains(stack, "fuse_") })
	return purpose{
		rechecking: strings.Contains(stack, "fuse_dentry_revalidate"),
		walking:    slices.ContainsFunc(walkers, func(name string) bool { return strings.Contains(stack, name) }),
	}
}
