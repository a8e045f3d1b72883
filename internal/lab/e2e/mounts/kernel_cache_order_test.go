package mounts

import (
	"os"
	"syscall"
	"testing"
)

// The kernel has kept the directory's name, so the rename makes no lookup of it.
func TestP2TheRenameOfAKeptNameFollowsEarlierWrites(t *testing.T) {
	c := withKernelCache(t)
	check(t, os.Mkdir(c.a+"/logs", 0o755))
	log := open(t, c.b+"/logs/log", os.O_WRONLY|os.O_CREATE)
	c.warmPath(t, "/show/shot")
	writeAt(t, log, 0, "line")
	check(t, syscall.Rename(c.b+"/show/shot", c.b+"/show/done"))
	wantFile(t, c.a+"/logs/log", "line")
}
