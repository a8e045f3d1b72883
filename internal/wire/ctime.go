package wire

// CtimeAfter returns the ctime that a file gets from a write. That is the time of the write and not of its commit,
// so that a close does not move it. But it always rises, whatever the writer's clock says.
func CtimeAfter(ctime, written int64) int64 { return max(ctime+1, written) }
