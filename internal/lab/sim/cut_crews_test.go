package sim

import (
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Both crews reach the timeline's, so each group has a leader, and nothing would excuse a client whose commit is stuck.
func TestCommitsCrossBetweenCrewsThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(s *scene){
		"alone":                     func(*scene) {},
		"and one that relays dies":  func(s *scene) { s.Metas[1].Kill() },
		"and a crew's member dies":  func(s *scene) { s.Metas[6].Kill() },
		"and the other crew's, too": func(s *scene) { s.Metas[3].Kill(); s.Metas[6].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Options{Metas: 9, Shards: 2, Stores: 3}, func(s *scene) {
				crew := func(path string) []string {
					dir, err := s.a.Resolve(s.ctx, path)
					s.must(err)
					return roster.Addresses(roster.CrewOf(s.Router.Cluster(), realm.Ino(dir.Ino).Shard()))
				}
				x, y := crew("x"), crew("y")
				if x[0] == y[0] || x[0] == s.Metas[0].Name || y[0] == s.Metas[0].Name {
					t.Fatalf("the directories are on %v and %v", x, y)
				}
				frame, log := s.dirty("x/frame", nil), s.dirty("y/log", nil)
				s.must(frame.Sync(s.ctx), log.Sync(s.ctx))
				s.Net.Partition(x, y)
				defer time.AfterFunc(2*time.Minute, s.Net.Heal).Stop()
				for round := range 2 {
					began := time.Now()
					for range 3 {
						_, err := frame.Append(s.ctx, []byte("A"))
						s.must(err)
						_, err = log.Append(s.ctx, []byte("line"))
						s.must(err)
					}
					rival, err := s.b.Open(s.ctx, "x/frame", os.O_WRONLY, 0)
					s.must(err)
					_, err = rival.Append(s.ctx, []byte("B"))
					s.must(err, rival.Close(s.ctx), frame.Sync(s.ctx), log.Sync(s.ctx))
					s.must(s.a.Rename(s.ctx, "x/frame", "y/frame", 0), s.a.Rename(s.ctx, "y/frame", "x/frame", 0))
					if took := time.Since(began); took > 25*time.Second {
						t.Errorf("round %d took %v", round, took)
					}
					if round == 0 {
						then(s)
					}
				}
				s.must(frame.Close(s.ctx), log.Close(s.ctx), holds(s.ctx, s.b, "x/frame", "AAABAAAB"))
			})
		})
	}
}
