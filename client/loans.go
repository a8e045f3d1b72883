package client

import (
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
)

// A caller with a cache of its own, as the kernel is to a mount, may borrow what the client's read leases cover.
// The functions that it gives to these methods run under the client's lock, and must not call the client.

// Loan says that a name or some attributes stay true until a time, unless a directory is recalled first.
type Loan = tree.Loan

// OnRecall sets the function that ends the loans of attributes under a directory, and with place the loan of its name too.
// Nobody changes what was lent until that returns, or the loan's time is over. The whole client waits meanwhile.
func (c *Client) OnRecall(recall func(dir uint64, place bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.OnRecall(func(lease wire.ReadLease) { recall(lease.Dir(), lease.IsPlace()) })
}

// LendName calls borrow if a lease says that a live directory is at a place.
func (c *Client) LendName(at Place, dir Node, borrow func(Loan)) {
	if !dir.IsDir() || dir.ReadOnly() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if loan, isLeased := c.tree.LendName(at.key(), dir.id()); isLeased {
		borrow(loan)
	}
}

// LendAttr calls borrow if a lease says that these are the latest attributes of a live node, which nobody is writing.
func (c *Client) LendAttr(attr Attr, borrow func(Loan)) {
	if attr.Node.ReadOnly() || attr.Dirty || attr.Writing {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	n, loan, isLeased := c.tree.LendInode(attr.Node.id())
	if !isLeased || n.lease.state != unleased {
		return
	}
	latest := c.attr(n)
	if latest.Expires = attr.Expires; latest == attr {
		borrow(loan)
	}
}
