//go:build knownbugs

package sim

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestAnUnconfirmedWriteOfAnUnreachableClientOutlastsARollback(t *testing.T) {
	t.Parallel()
	known.Bug(t, "late-write-is-overwritten-by-a-rollback", func(t *testing.T) {
		supervise(t, func(s supervised) {
			s.write("x/f", "old")
			first, writer := s.snapshot("x", "first"), s.Connect("writer")
			s.a = writer.FS()
			file := s.dirty("x/f", []byte("late"))
			s.Net.Isolate("writer")
			undo := s.rollBack("x", first)
			s.Net.Heal()
			err := file.Close(s.ctx)
			if holds(s.ctx, s.b, "x/f", "late") != nil && holds(s.ctx, s.b, "x/.snap/"+undo.Name+"/f", "late") != nil {
				t.Errorf("the write is in neither the live tree nor the undo snapshot, and the close gave %v", err)
			}
		})
	})
}
