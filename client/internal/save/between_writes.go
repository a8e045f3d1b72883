package save

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
)

// No truncation or punch may fall between two pieces of a write(). The kernel's lock does not see to that: an open with O_TRUNC
// takes none, and a truncation by path may lock another node of the file. So it is a condition of admission, which every route passes.
// Another client's truncation needs the lease, which stays until the write is over (lease.go).

// lookAgainAfter bounds a wait for a write's end, since not every way in which a run ends is announced.
const lookAgainAfter = 50 * time.Millisecond

// betweenWrites holds a truncation or a punch back while a write() to its file may continue.
func (a *admission) betweenWrites(ctx context.Context) (met bool, err error) {
	c, n := a.file.committer, a.file.inode
	if !c.session.log.SeekGap(n) {
		if !a.awaitsGap {
			a.awaitsGap = true
			n.awaitingGap++
		}
		waiting, cancel := context.WithTimeout(ctx, lookAgainAfter)
		defer cancel()
		if err := c.await(waiting, c.changed.Next()); waiting.Err() == nil {
			return false, err
		}
		return false, conn.Interrupted(ctx)
	}
	return n.lease.state == held, nil // The end of a write may have given up a lease that was recalled.
}

// leaveGap follows the admission of a truncation or a punch, whatever its result.
func (a *admission) leaveGap() {
	if a.awaitsGap {
		a.awaitsGap = false
		a.file.inode.awaitingGap--
		a.file.committer.changed.Raise()
	}
}

// behindTruncations holds a new write() back while a truncation waits for a gap, which a busy writer would never leave.
func (a *admission) behindTruncations(ctx context.Context) (met bool, err error) {
	c, n := a.file.committer, a.file.inode
	if n.awaitingGap == 0 || a.write.WriteBack || c.session.log.IsInMidCall(n, a.file) {
		return true, nil
	}
	return false, c.await(ctx, c.changed.Next())
}
