package caller

import (
	"slices"
	"strings"
	"time"
)

// HasIncapableRoot reports whether a thread of user 0 that lacks some capabilities may be waiting for FUSE.
// Like FlushWaiters, this is slow. The limit is for the threads that cannot get a processor.
func (h Host) HasIncapableRoot(needed uint64, limit time.Duration) bool {
	deadline := time.Now().Add(limit)
	return slices.ContainsFunc(h.possibleCallers(), func(t hostThread) bool {
		status := t.read("status")
		effective, _ := field(status, "CapEff:", 16)
		isRoot := strings.Contains(status, "\t0\nGid:") // The last of its users is the one for files.
		return isRoot && effective&needed != needed && t.asWaiter(deadline, func(uint64) Waiter { return Waiter{thread: t} }).thread != ""
	})
}
