package sim

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

func TestTheSizeOfAClusterNeverDips(t *testing.T) {
	play(t, Options{}, func(s *scene) {
		watcher := s.Connect("df")
		first, err := watcher.StatFS(s.ctx)
		if s.must(err); first.CapacityBytes == 0 {
			s.t.Fatal("a new cluster has no size")
		}
		for _, meta := range s.Metas {
			s.dropCalls(wire.Report.ID) // So a new leader hears from the client first.
			meta.Kill()
			meta.Start()
			for step := range 100 {
				if step == 40 {
					s.dropCalls()
				}
				time.Sleep(100 * time.Millisecond)
				if now, _ := watcher.StatFS(s.ctx); now.CapacityBytes != first.CapacityBytes {
					s.t.Fatalf("after a restart of %s the size is %d, and was %d", meta.Name, now.CapacityBytes, first.CapacityBytes)
				}
			}
		}
	})
}
