package hostile

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// After a change of leader, a read-only client keeps pinning a file of its own subtree, and never attends.
func TestAReaderCannotKeepOthersRemovedFiles(t *testing.T) {
	t.Parallel()
	for name, pin := range map[string]uint64{"control": 0, "pinning": 1} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				holder := s.holder(credential.Render, shot)
				holder.ReadOnly = true
				a, own := s.attacker("mallory", holder), s.ino(frame)
				s.ok(s.fs.WriteFile(s.ctx, hidden+"/scratch", make([]byte, 1<<20)))
				scratch := s.ino(hidden + "/scratch")
				for _, meta := range s.Metas { // A rolling restart.
					meta.Kill()
					meta.Start()
					a.wait(5)
				}
				s.ok(s.fs.Unlink(s.ctx, hidden+"/scratch"))
				for range 600 { // It goes on whether it has been fenced or not.
					header := a.header(own)
					header.Pin = pin
					_, _ = askShard(a, wire.Stat, &pb.StatRequest{Header: header, Ino: own})
					_, _ = askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: a.session, Pass: a.pass})
					time.Sleep(time.Second)
				}
				if _, err := s.attacker("inspector", credential.Anyone()).stat(0, scratch); !errors.Is(err, syscall.ESTALE) {
					s.t.Errorf("ten minutes after it was removed, a file outside the reader's subtree still takes space (%v)", err)
				}
			})
		})
	}
}
