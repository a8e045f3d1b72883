package save

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var errVoided = fmt.Errorf("the file has been rolled back, purged or replaced by a copy since it was opened: %w", syscall.ESTALE)

// Restored follows this client's request for a rollback or a clone, whatever its outcome.
// A client sees its own changes at once, and cannot tell what this one has touched.
func (c *Committer) Restored(isRollback bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.DoubtLive()
	if isRollback {
		for shard := range c.interests {
			c.giveUpLeases(shard, nil) // The shard's word may come after the caller's next write.
		}
	}
}

// overtake fails the handles whose writes were committed after a rollback of their file
// had begun. Nothing has been dropped from the log, so the session goes on. But the rollback
// overwrites those writes and its undo snapshot lacks them, so they cannot be confirmed.
func (c *Committer) overtake(ch *writelog.Change) {
	c.noteRolledBackLocked(ch.Inode.(*Inode), ch.Mapped)
	for _, author := range ch.Authors {
		author.(*File).lost = errVoided
		author.(*File).authors.Fail()
	}
	if ch.Mapped { // The stores may have been made through any handle's mapping.
		ch.Inode.(*Inode).overtaken = c.conn.Position()
	}
}

// yieldLeases acts on a shard's word that a rollback has voided leases there.
func (c *Committer) yieldLeases(shard realm.Shard, reply *pb.AttendReply) {
	if interest := c.interest(shard); reply.Voided > interest.voided {
		interest.voided = reply.Voided
		c.giveUpLeases(shard, reply.Spared)
	}
}

// giveUpLeases makes the next write to each file ask the shard first. So a handle
// whose lease is void gets an error before anything more is accepted.
// The files that are spared come in order.
func (c *Committer) giveUpLeases(shard realm.Shard, spared []uint64) {
	for ino, n := range c.interest(shard).inodes {
		if _, kept := slices.BinarySearch(spared, ino); !kept && (n.lease.state == held || n.lease.state == acquiring) {
			n.lease.yield = true
			c.reviewLocked(n)
		}
	}
}
