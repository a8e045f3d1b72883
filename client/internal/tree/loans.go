package tree

import (
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// Loan describes the read lease under which the host may pass a record on.
type Loan struct {
	Dir    uint64    // The lease is on this directory.
	Parent uint64    // Of a directory.
	Until  time.Time // The record is true until then, unless that directory is recalled first.
}

// OnRecall is metacache.Cache.OnRecall for the present cache and all later ones.
func (t *Tree[I]) OnRecall(recall func(wire.ReadLease)) {
	t.onRecall = recall
	t.cache.OnRecall(recall)
}

// LendName reports whether a place lease covers a live directory's name.
func (t *Tree[I]) LendName(at Name, dir ID) (Loan, bool) {
	if !t.cache.IsPlacedAt(dir.Ino, at.Dir.Ino, at.Name) {
		return Loan{}, false
	}
	return Loan{Dir: dir.Ino, Parent: at.Dir.Ino, Until: t.termForLoan(dir.Shard())}, true
}

// LendInode reports whether a lease covers a live inode, whose record it then brings up to date.
// A place lease does not cover a directory's times, so that loan also ends when those expire.
func (t *Tree[I]) LendInode(id ID) (n I, loan Loan, isLeased bool) {
	record, _ := t.cache.Placed(id)
	whole := t.cache.File(id)
	if whole != nil {
		record = whole.Inode
	}
	cover, isLinked := wire.CoverOf(record)
	if n = t.Inode(id); !isLinked || len(record.Parents) == 0 || !t.Absorb(n, record, Stamp{Era: t.era}) {
		return n, Loan{}, false
	}
	loan = Loan{Dir: cover.Dir(), Parent: record.Parents[0], Until: t.termForLoan(id.Shard())}
	if expiry := n.committed().Expiry(); whole == nil && expiry.Before(loan.Until) {
		loan.Until = expiry
	}
	return n, loan, true
}

// termForLoan returns the end of a shard's term. A borrower needs much of the term to be left, so it renews early.
func (t *Tree[I]) termForLoan(shard realm.Shard) time.Time {
	now := time.Now()
	left := t.cache.TermLeft(shard, now)
	if left < t.config.Term*2/3 {
		t.sendRenewals(t.newRenewals(0, shard))
	}
	return now.Add(left)
}
