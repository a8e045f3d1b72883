package mount

import "golang.org/x/sys/unix"

const sysRenameat = unix.SYS_RENAMEAT

// oldCalls are those that newer architectures lack.
var oldCalls = map[int]callShape{
	unix.SYS_OPEN:     {opening, []int{0}},
	unix.SYS_STAT:     {opening, []int{0}},
	unix.SYS_LSTAT:    {opening, []int{0}},
	unix.SYS_ACCESS:   {opening, []int{0}},
	unix.SYS_READLINK: {opening, []int{0}},
	unix.SYS_UNLINK:   {unlinking, []int{0}},
	unix.SYS_MKDIR:    {making, []int{0}},
	unix.SYS_MKNOD:    {making, []int{0}},
	unix.SYS_SYMLINK:  {making, []int{1}},
	unix.SYS_LINK:     {linking, []int{0, 1}},
	unix.SYS_RENAME:   {renaming, []int{0, 1}},
}
