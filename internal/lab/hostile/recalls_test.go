//go:build knownbugs

package hostile

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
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

// This holder tells no lie, so no witness could help. It is the real client, whose owner has slowed its link. Servers see the same
// calls as in client.TestAClientThatIsSendingOverASlowLinkIsNotFencedByARecall, where a fence would lose a frame.
func TestAHolderThatSlowsItsOwnLinkLosesItsLease(t *testing.T) {
	known.Bug(t, "claimed-slow-link-keeps-a-lease", func(t *testing.T) {
		inStudio(t, func(s *studio) {
			mallory := s.honest("mallory", s.holder(credential.Render, shot)).FS()
			held, err := mallory.Open(s.ctx, frame, os.O_RDWR, 0)
			s.ok(err)
			s.ok(second(held.WriteAt(s.ctx, []byte("a"), 0)))
			s.Net.Throttle("mallory", 128<<10)
			saved := make(chan error, 1)
			go func() { saved <- mallory.WriteFile(s.ctx, shot+"/ballast", make([]byte, 10<<20)) }()
			defer func() { <-saved }()
			time.Sleep(time.Second)
			began := time.Now()
			if s.ok(s.fs.WriteFile(s.ctx, frame, []byte("next"))); time.Since(began) > 2*wire.FenceAfter {
				s.t.Errorf("the next writer has waited for %v", time.Since(began))
			}
		})
	})
}
