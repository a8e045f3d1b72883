package wire

// overloadStretch is how many times longer a server waits for a client while it cannot keep up with its callers.
// It is not endless, since others may be waiting for the files of a client that is really gone.
const overloadStretch = 4

// LoadReporter is a Network that knows when its listener is behind with its callers.
type LoadReporter interface{ Overloaded() bool }

// Leniency decides which ticks of a server's clock count towards a fence. A call that the server
// has not got round to, or has no connection for, is no silence of its client. The zero value is ready.
type Leniency struct{ ticks int }

// Excuses is called once for each tick, and reports whether that must not count.
func (l *Leniency) Excuses(n *Node) bool {
	if network, ok := n.network.(LoadReporter); !ok || !network.Overloaded() {
		return false
	}
	l.ticks++
	return l.ticks%overloadStretch != 0
}
