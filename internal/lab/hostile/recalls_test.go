//go:build knownbugs

package hostile

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAHolderThatOnlyClaimsToBeSendingLosesItsLease(t *testing.T) {
	known.Bug(t, "claimed-slow-link-keeps-a-lease", func(t *testing.T) {
		inStudio(t, func(s *studio) {
			a, file := s.render(), s.ino(frame)
			s.ok(second(askShard(a, wire.Acquire, &pb.AcquireRequest{Header: a.header(file), Ino: file})))
			ctx, cancel := context.WithTimeout(s.ctx, 2*wire.FenceAfter)
			defer cancel()
			saved := make(chan error, 1)
			go func() { saved <- s.fs.WriteFile(ctx, frame, []byte("next")) }()
			for ; len(saved) == 0; time.Sleep(time.Second) {
				// Both fail once it has been fenced.
				_, _ = askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: a.session, Pass: a.pass})
				_, _ = askShard(a, wire.Attend, &pb.AttendRequest{Header: a.header(file), Sending: true})
			}
			if err := <-saved; err != nil {
				s.t.Errorf("the next writer has waited for a minute: %v", err)
			}
		})
	})
}
