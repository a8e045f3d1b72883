package sim

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func TestTheWaitForWritersEndsThoughTheLeaderKeepsChanging(t *testing.T) {
	supervise(t, func(s supervised) {
		const flush, reign = 10 * time.Second, 8 * time.Second
		s.write("x/paused", "old")
		s.rival()
		s.dirty("x/paused", []byte(" late"))
		s.Net.Pause("rival")
		x, taken := s.dir("x").Dir, make(chan error, 1)
		go func() {
			_, err := s.boss.CreateSnapshot(s.ctx, x, "s", client.SnapshotOptions{Flush: flush})
			taken <- err
		}()
		for range 4 {
			if time.Sleep(reign); len(taken) > 0 {
				break
			}
			for _, meta := range s.Metas {
				meta.Stop()
				meta.Start()
			}
		}
		if len(taken) == 0 {
			t.Errorf("a snapshot that was to wait %v for writers has waited %v", flush, 4*reign)
		}
		s.must(<-taken)
		s.Net.Resume("rival")
	})
}
