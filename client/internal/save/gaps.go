package save

import (
	"github.com/realmfs/realmfs/client/internal/writelog"
)

// A gap is what a write beyond the end, or a lengthening, leaves unwritten. Within an object it is stored as zeros
// are, so an inode notes where its last gap has ended. All bytes from there on have been written, or punched.
// Only mounts of level 3 read that.

// noteGap follows a change that has left the bytes [from, to) unwritten, if there are any.
func (c *Committer) noteGap(ch *writelog.Change, from, to uint64) {
	if from < to {
		ch.GapEnd = max(ch.GapEnd, to)
	}
}
