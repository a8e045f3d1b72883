package hostile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTopShowsNoPathOutsideTheSubtrees(t *testing.T) {
	inStudio(t, func(s *studio) {
		for i := range 5 {
			s.ok(s.fs.WriteFile(s.ctx, fmt.Sprint(hidden, "/", i), []byte("x")))
		}
		time.Sleep(wire.HeartbeatEvery)
		// It tries to have a path looked up, by claiming to be busy there.
		a := s.attacker("mallory", s.holder(credential.Supervisor, shot))
		claim := &pb.Activity_Counts{Dir: s.ino(far), Calls: 1 << 63}
		s.ok(second(askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{
			Session: a.session, Pass: a.pass, Activity: &pb.Activity{Total: claim, Dirs: []*pb.Activity_Counts{claim}},
		})))
		seenBy := func(a *attacker) string {
			reply, err := askTimeline(a, wire.Top, &pb.TopRequest{Limit: wire.MaxTop})
			s.ok(err)
			return reply.String()
		}
		limited, all := seenBy(a), seenBy(s.attacker("desk", s.holder(credential.Supervisor)))
		for path, inside := range map[string]bool{shot: true, hidden: false, far: false, "show": false, "": false} {
			if quoted := `"/` + path + `"`; !strings.Contains(all, quoted) || strings.Contains(limited, quoted) != inside {
				t.Errorf("%s: a limited supervisor sees %s, of %s", quoted, limited, all)
			}
		}
	})
}
