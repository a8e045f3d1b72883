package save

import "github.com/realmfs/realmfs/client/internal/tree"

// ProbeOtherWriter asks for the lease of a file that is open for writing here, if another client has it, and gives it up at once.
// AwaitsOtherWriter then tells whether a write would be stuck, though none has begun.
func (c *Committer) ProbeOtherWriter(node tree.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(node)
	if n == nil || c.session.ended || !n.HasWriters() || n.lease.state != unleased || !c.hasOtherWriterLocked(n) {
		return
	}
	n.onlyRead = n.onlyRead || !n.standsByMark() // The request must not make the file count as being written.
	c.session.requestLeaseLocked(n)
	n.lease.yield = true
}

// IsOpenForWriting reports whether any of this client's handles may write a file.
func (c *Committer) IsOpenForWriting(node tree.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(node)
	return n != nil && n.HasWriters()
}
