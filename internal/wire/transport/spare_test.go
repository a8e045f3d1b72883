package transport

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// busyStore has a disk that takes one MiB at a time.
type busyStore struct {
	budget
	disk   chan struct{}
	perMiB time.Duration
}

// call takes one MiB of file data through the steps that a server does.
func (s *busyStore) call(t *testing.T, a *account, way string) {
	h := header{method: wire.Write.ID, lane: wire.Bulk}
	switch way {
	case "read":
		h.method = wire.Read.ID
	case "write":
		h.bulk = 1 << 20
	}
	_ = a.pace(t.Context(), &h)
	b := a.admit(h, stay)
	defer b.release()
	if way == "forwarded" {
		_ = b.Charge(t.Context(), wire.Cost{Memory: 1 << 20, Bulk: 1 << 20, Forwarded: true})
	}
	if way == "read" {
		defer b.chargeReply(wire.Reply{Bulk: mebibyte})
	} else {
		defer b.Writing(1 << 20)(true)
	}
	s.disk <- struct{}{}
	time.Sleep(s.perMiB)
	<-s.disk
}

var mebibyte = make([]byte, 1<<20)

// Their bucket alone would take 12 s for these frames, and the disk needs 2.9.
func TestThirtyMountsOnOneAddressGetAStoresSpareTime(t *testing.T) {
	for _, way := range []string{"write", "forwarded", "read"} {
		synctest.Test(t, func(t *testing.T) {
			s := &busyStore{disk: make(chan struct{}, 1), perMiB: 4 * time.Millisecond}
			s.spare.turns = make(chan struct{}, spareTurns)
			modest, host := s.open(render(1), machine(0)), s.open(render(1), machine(1))
			s.call(t, modest, "write")
			began := time.Now()
			var mounts sync.WaitGroup
			for range 30 {
				mounts.Go(func() {
					for range 24 {
						s.call(t, host, way)
					}
				})
			}
			time.Sleep(500 * time.Millisecond) // A full bucket is spent at once.
			for range 10 {
				time.Sleep(200 * time.Millisecond)
				// Before it may be the allowance, one write that is paid for, and the spare turns.
				asked := time.Now()
				if s.call(t, modest, "write"); way != "read" && time.Since(asked) > (burstQueue>>20+1+spareTurns+1)*s.perMiB {
					t.Errorf("%s: another client's write took %v", way, time.Since(asked))
				}
			}
			if mounts.Wait(); time.Since(began) > 4*time.Second {
				t.Errorf("%s: the frames took %v", way, time.Since(began))
			}
		})
	}
}
