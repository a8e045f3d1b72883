package client

import "context"

// These tell of what a lost session has cost. save/fenced.go has the rules.

// Losses returns a count that rises whenever accepted writes are lost, or a file loses its session while it is open for writing.
// If it is the same before some writes and after a Sync that follows them, they are all confirmed, whichever errors their program ignored.
// It leaves out the losses whose Origin is known.
func (c *Client) Losses() uint64 { return c.committer.Losses() }

// OnRolledBack names a function that is told of each file whose writes are lost to a rollback. Losses then leaves those out.
// It runs under the client's lock, so it must neither wait nor call the client.
func (c *Client) OnRolledBack(tell func(file Node)) {
	c.committer.OnRolledBack(func(file *inode) { tell(nodeOf(file)) })
}

// Settle returns once all that the client has accepted is confirmed or lost. Task.Failed and Losses then say which.
func (c *Client) Settle(ctx context.Context) error { return c.committer.Settle(ctx) }

// Reset lets a stuck client accept changes again, and needs no server. It returns what had held
// the client up, of which no program may know. That is nothing if it was not stuck.
func (c *Client) Reset() (heldUpBy []string) { return c.committer.Reset() }

// LostLocks returns the handles that have lost a lock, and have not let go of it. Their programs still
// believe that they hold it, so the caller should refuse their changes after a reset too. As a rule it costs nothing.
func (c *Client) LostLocks() (files []*File) {
	for _, owner := range c.committer.LostLocks() {
		files = append(files, owner.(*File))
	}
	return files
}

// KeepsLostLocks reports whether LostLocks has any, after a wait for the Release of those that may have just had their last close(2).
func (c *Client) KeepsLostLocks(ctx context.Context) bool { return c.committer.KeepsLostLocks(ctx) }
