package kernelcache

import (
	"maps"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// restTime is how long no name is kept, by rule 5.
const restTime = 3 * time.Second

// Name is the name that the kernel may keep for one node of a directory. The zero value is none. The Cache's lock guards it.
type Name struct {
	answer    Answer // The latest.
	loan      client.Loan
	receivers int       // The threads that may be yet to start its timeout.
	runsOut   time.Time // For the others.
	isOverdue bool      // It has run out, but only after its loan.
	hasInode  bool      // The kernel need not make one, and so waits for nothing between an answer and its timeout.
}

// Answer is the answer to a lookup that has found a directory.
type Answer struct {
	Thread  uint32
	Request uint64
	At      client.Place
	IsTrue  func() bool // It asks whether the directory is still there, and may wait.
}

func (n *Name) hasRunOut(now time.Time) bool { return n.receivers == 0 && now.After(n.runsOut) }

// outlastsLoan allows for a suspended machine, on which the kernel's timeouts stand still like the monotonic clock.
func (n *Name) outlastsLoan(now time.Time) bool {
	end, until := n.runsOut, n.loan.Until
	if n.receivers > 0 {
		end = now
	}
	suspended := max(0, now.Round(0).Sub(until.Round(0))-now.Sub(until))
	return end.Add(suspended).After(until)
}

// receipt is a name on its way to a thread. The kernel starts the timeout when that thread runs.
type receipt struct {
	name    *Name
	request uint64
	isSent  bool

	// These belong to the sweep.
	isMeasured bool
	ticks      uint64
}

// KeepName returns the timeout for the name in an answer, which may be 0. Sent must follow.
func (c *Cache) KeepName(name *Name, answer Answer, loan client.Loan) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !name.hasInode || time.Until(loan.Until) < minLoan || time.Now().Before(c.restsUntil) {
		name.hasInode = true
		return 0
	}
	c.receivedLocked(answer.Thread)
	name.answer, name.loan, name.isOverdue = answer, loan, false
	name.receivers++
	c.names[name], c.receipts[answer.Thread] = struct{}{}, &receipt{name: name, request: answer.Request}
	c.sweepSoonLocked()
	return nameTimeout
}

// Forgotten notes that the kernel may have dropped the inode of a name.
func (c *Cache) Forgotten(name *Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	name.hasInode = false
}

// Rest has the kernel keep no further names for a while.
func (c *Cache) Rest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.restsUntil = time.Now().Add(restTime)
}

// Sent notes that the kernel has taken the answer to a thread's lookup, and so has woken the thread.
func (c *Cache) Sent(thread uint32, request uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.receipts[thread]; r != nil && r.request == request {
		r.isSent = true
	}
}

// Seen notes that a thread is waiting for a new request, and so has dealt with its last answer.
func (c *Cache) Seen(thread uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.receivedLocked(thread)
}

func (c *Cache) receivedLocked(thread uint32) {
	if r := c.receipts[thread]; r != nil {
		r.name.receivers--
		r.name.runsOut = time.Now().Add(nameTimeout + 2*tick) // The kernel rounds up, and its clock can lag.
		delete(c.receipts, thread)
	}
}

// checkReceivers is for threads that make no further request. One that has been woken and sleeps again,
// or that has used a processor for a while, has dealt with its answer.
func (c *Cache) checkReceivers() {
	c.mu.Lock()
	sent := maps.Clone(c.receipts)
	maps.DeleteFunc(sent, func(_ uint32, r *receipt) bool { return !r.isSent })
	c.mu.Unlock()
	for thread, r := range sent {
		ticks, state := c.kernel.Progress(thread)
		c.mu.Lock()
		sleepsAgain := state == caller.Idle || state == caller.Blocked && r.name.hasInode
		if c.receipts[thread] == r && (sleepsAgain || r.isMeasured && ticks != r.ticks) {
			c.receivedLocked(thread)
		}
		c.mu.Unlock()
		r.isMeasured, r.ticks = true, ticks
	}
}

// awaitNamesLocked applies rules 4 and 5. It gives up the lock meanwhile.
func (c *Cache) awaitNamesLocked(dir uint64) {
	for c.keepsNameLocked(dir) {
		c.restsUntil = time.Now().Add(restTime)
		c.mu.Unlock()
		time.Sleep(tick / 4)
		c.mu.Lock()
	}
}

func (c *Cache) keepsNameLocked(dir uint64) bool {
	now := time.Now()
	for name := range c.names {
		if name.loan.Dir == dir && !name.hasRunOut(now) && !now.After(name.loan.Until) {
			return true
		}
	}
	return false
}

func (c *Cache) sweepNamesLocked(now time.Time) {
	for name := range c.names {
		if !name.hasRunOut(now) {
			continue
		}
		delete(c.names, name)
		if name.isOverdue = name.outlastsLoan(now); name.isOverdue {
			go c.clearIfTrue(name, name.answer)
		}
	}
}

// clearIfTrue ends rule 6 for a name that has misled nobody.
func (c *Cache) clearIfTrue(name *Name, answer Answer) {
	if !answer.IsTrue() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if name.answer.Request == answer.Request {
		name.isOverdue = false
	}
}

// Overdue reports whether rule 6 applies to a name, and returns where the kernel had it.
func (c *Cache) Overdue(name *Name) (client.Place, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isKept := c.names[name]
	return name.answer.At, name.isOverdue || isKept && name.outlastsLoan(time.Now())
}
