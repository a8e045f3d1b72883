package level

import (
	"runtime/debug"
	"sync"
)

// stamped is set by scripts/package.
var stamped string

// Release names this program's release, for people. Several releases may share a level.
var Release = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && stamped == "" {
		return info.Main.Version
	}
	return stamped
})
