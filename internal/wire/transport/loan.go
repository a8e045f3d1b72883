package transport

import (
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/wire"
)

// sharedBulk is the buffer of a request's bulk, which the replies to other calls may use too.
type sharedBulk struct {
	buffer []byte // From wire.TakeBuffer.
	loans  atomic.Int32
}

// leave follows the end of the request's call, and of each loan. The last of those gives the buffer back. s may be nil.
func (s *sharedBulk) leave() {
	if s != nil && s.loans.Add(-1) < 0 {
		wire.ReturnBuffer(s.buffer)
	}
}

// LendTo implements wire.Lender.
func (b *bill) LendTo(borrower wire.Lender) bool {
	other, ok := borrower.(*bill)
	if !ok || b.bulk == nil || other.borrowed != nil {
		return false
	}
	b.bulk.loans.Add(1)
	other.borrowed = b.bulk
	return true
}
