package sim

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func (s supervised) ctimeOf(fs *client.FS, p string) int64 {
	s.t.Helper()
	attr, err := fs.Stat(s.ctx, p)
	s.must(err)
	return attr.Ctime
}

// git and tar note the ctime before the close. The writes alternate, so one commit covers both shards.
func TestACommitDoesNotMoveTheCtime(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old", "y/f", "old")
		old := s.ctimeOf(s.b, "y/f")
		x, y := s.dirty("x/f", []byte("1")), s.dirty("y/f", []byte("1"))
		s.append(x, "2")
		written := map[string]int64{"x/f": s.ctimeOf(s.a, "x/f"), "y/f": s.ctimeOf(s.a, "y/f")}
		time.Sleep(time.Millisecond)
		s.must(x.Close(s.ctx), y.Close(s.ctx))
		for p, want := range written {
			if own, others := s.ctimeOf(s.a, p), s.ctimeOf(s.b, p); own != want || others != want || want <= old {
				s.t.Errorf("%s had the ctime %d, and %d once written. After the close it has %d, and %d for others", p, old, want, own, others)
			}
		}
	})
}

func TestACommitThatFollowsALaterChmodStillRaisesTheCtime(t *testing.T) {
	supervise(t, func(s supervised) {
		s.rival()
		s.write("x/f", "old")
		file := s.dirty("x/f", []byte("new"))
		s.Net.Isolate("rival")
		time.Sleep(time.Second)
		changed, err := s.boss.SetAttr(s.ctx, file.Node(), client.AttrChange{Mode: new(uint32(0o600))})
		s.Net.Heal()
		s.must(err, file.Close(s.ctx))
		if now := s.ctimeOf(s.b, "x/f"); now <= changed.Ctime {
			s.t.Errorf("the contents have changed, and the ctime went from %d to %d", changed.Ctime, now)
		}
	})
}
