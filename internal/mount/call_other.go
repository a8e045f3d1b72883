//go:build !amd64

package mount

// oldCalls knows renameat by its generic number, which newer architectures leave unused.
var oldCalls = map[int]callShape{38: {renaming, []int{1, 3}}}
