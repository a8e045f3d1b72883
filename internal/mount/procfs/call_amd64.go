package procfs

import "golang.org/x/sys/unix"

const sysRenameat = unix.SYS_RENAMEAT

// oldCalls are those that newer architectures lack.
var oldCalls = map[int]callShape{
	unix.SYS_OPEN:     {Opening, []int{0}},
	unix.SYS_STAT:     {Opening, []int{0}},
	unix.SYS_LSTAT:    {Opening, []int{0}},
	unix.SYS_ACCESS:   {Opening, []int{0}},
	unix.SYS_READLINK: {Opening, []int{0}},
	unix.SYS_UNLINK:   {Unlinking, []int{0}},
	unix.SYS_MKDIR:    {Making, []int{0}},
	unix.SYS_MKNOD:    {Making, []int{0}},
	unix.SYS_SYMLINK:  {Making, []int{1}},
	unix.SYS_LINK:     {Linking, []int{0, 1}},
	unix.SYS_RENAME:   {Renaming, []int{0, 1}},
}
