// Package machine tells how much memory a process has, so that caches can be sized from it.
package machine

import (
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Memory returns the machine's memory in bytes, or the limit of the process's cgroup if that is lower.
// Other nodes and programs may share it, so a cache should take a small part, and only as it fills.
func Memory() int64 { return memory() }

var memory = sync.OnceValue(func() int64 {
	total, _ := memlimit.FromSystem() // It does not fail on Linux.
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total)
})
