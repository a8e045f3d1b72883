package procfs

import (
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Call is what a thread waits in. Calls differ in what they do after ESTALE,
// and FUSE does not say which one is asking, so procfs must. It is read only once
// a path has expired or proved stale, or has led to something that has a second name.
type Call struct {
	Kind  Kind
	line  string // Its number, arguments and caller; empty if procfs is closed to us.
	paths []givenPath
}

type givenPath struct {
	text  string
	start string // The link in procfs to where it begins, if it is relative.
}

// Kind sorts calls by what they do after ESTALE.
type Kind int

// The kinds.
const (
	Plain     Kind = iota // It has one path, and walks it again after any ESTALE.
	Opening               // So do open and stat, whose path is worth reading.
	Unlinking             // So does unlink.
	Making                // mkdir, mknod and symlink pass on ESTALE from their last lookup.
	Linking               // As does link. After any other lookup it walks only that path again.
	Renaming              // It walks only one path again, unless it had come to the last names.
	Binding               // bind makes a socket, and never tries again once it has come to the last name.
)

type callShape struct {
	kind  Kind
	paths []int // Which arguments.
}

// calls take a directory's descriptor before each path. oldCalls do not.
var calls = map[int]callShape{
	unix.SYS_OPENAT:     {Opening, []int{1}},
	unix.SYS_NEWFSTATAT: {Opening, []int{1}},
	unix.SYS_STATX:      {Opening, []int{1}},
	unix.SYS_FACCESSAT:  {Opening, []int{1}},
	unix.SYS_FACCESSAT2: {Opening, []int{1}},
	unix.SYS_READLINKAT: {Opening, []int{1}},
	unix.SYS_UNLINKAT:   {Unlinking, []int{1}},
	unix.SYS_MKDIRAT:    {Making, []int{1}},
	unix.SYS_MKNODAT:    {Making, []int{1}},
	unix.SYS_SYMLINKAT:  {Making, []int{2}},
	unix.SYS_LINKAT:     {Linking, []int{1, 3}},
	unix.SYS_RENAMEAT2:  {Renaming, []int{1, 3}},
	unix.SYS_BIND:       {kind: Binding},
	sysRenameat:         {Renaming, []int{1, 3}},
}

// shapeOf also reports whether a directory's descriptor comes before each path.
func shapeOf(number int) (shape callShape, at bool) {
	if shape, at = calls[number]; !at {
		shape = oldCalls[number]
	}
	return shape, at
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

// Call returns the system call in which the thread waits.
func (t Thread) Call() Call {
	call := Call{line: t.asleep("syscall", func(line string) bool { return !strings.HasPrefix(line, "running") })}
	number, arguments := parseCall(call.line)
	shape, at := shapeOf(number)
	call.Kind = shape.kind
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

func (t Thread) readPath(address uint64) string {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return ""
	}
	defer memory.Close()
	path := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(path, int64(address)) // It stops short at the end of a mapping.
	return unix.ByteSliceToString(path)
}

// IsKnown reports whether procfs has told.
func (c Call) IsKnown() bool { return c.line != "" }

// HasTwoPaths reports whether it is a link or a rename.
func (c Call) HasTwoPaths() bool { return len(c.paths) == 2 }

// Makes reports whether the call passes on ESTALE from its last lookup.
func (c Call) Makes() bool { return c.Kind == Making || c.Kind == Linking || c.Kind == Binding }

// Identity tells a call from the thread's next, unless that is just the same. A loop
// passes each path in one buffer, and may give it another meaning with chdir or open.
func (c Call) Identity() string {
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

// Passes returns the names in the path of an open or a stat.
func (c Call) Passes() (dirs []string, last string) {
	if c.Kind != Opening {
		return nil, ""
	}
	names := strings.Split(strings.TrimPrefix(path.Clean(c.paths[0].text), "/"), "/")
	return names[:len(names)-1], names[len(names)-1]
}

// CreatesExclusively returns the path if the thread is in such an open.
func (t Thread) CreatesExclusively() string {
	const wanted = unix.O_CREAT | unix.O_EXCL
	line, _ := t.peek("syscall")
	call, arguments := parseCall(line)
	if call != unix.SYS_OPENAT || arguments[2]&(wanted|unix.O_PATH) != wanted {
		return ""
	}
	return t.readPath(arguments[1])
}

// RenamesInPlace returns the last names if the thread is in a rename without flags,
// whose two paths are otherwise the same.
func (t Thread) RenamesInPlace() (from, to string) {
	line, _ := t.peek("syscall")
	number, arguments := parseCall(line)
	shape, at := shapeOf(number)
	if shape.kind != Renaming || at && int32(arguments[0]) != int32(arguments[2]) || number == unix.SYS_RENAMEAT2 && arguments[4] != 0 {
		return "", ""
	}
	fromDir, from := path.Split(t.readPath(arguments[shape.paths[0]]))
	toDir, to := path.Split(t.readPath(arguments[shape.paths[1]]))
	if fromDir != toDir {
		return "", ""
	}
	return from, to
}
