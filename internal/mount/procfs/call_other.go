//go:build !amd64

package procfs

// sysRenameat is 38 in the table that newer architectures share, though some leave it unused.
const sysRenameat = 38

// oldCalls are those that newer architectures lack.
var oldCalls map[int]callShape
