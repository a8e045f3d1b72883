//go:build !amd64

package mount

// sysRenameat is 38 in the table that newer architectures share, though some leave it unused.
const sysRenameat = 38

// oldCalls knows renameat by its generic number, which newer architectures leave unused.
var oldCalls = map[int]callShape{38: {renaming, []int{1, 3}}}
