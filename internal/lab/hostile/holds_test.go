//go:build knownbugs

package hostile

import (
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestASupervisorCannotDeleteWhatAnAdministratorHolds(t *testing.T) {
	known.Bug(t, "supervisor-releases-any-hold", func(t *testing.T) {
		inStudio(t, func(s *studio) {
			s.snapshot(shot, "approved")
			s.ok(second(s.owner.Hold(s.ctx, s.ref(shot), "approved", 1000)))
			desk := s.honest("desk", s.holder(credential.Supervisor, shot))
			_, _ = desk.Release(s.ctx, s.ref(shot), "approved") // Only the deletion counts.
			if desk.DeleteSnapshot(s.ctx, s.ref(shot), "approved") == nil {
				t.Error("the held snapshot is gone")
			}
		})
	})
}
