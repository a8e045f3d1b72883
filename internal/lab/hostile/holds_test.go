package hostile

import (
	"errors"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
)

func TestASupervisorReleasesNoHoldOfAnotherCredential(t *testing.T) {
	inStudio(t, func(s *studio) {
		connect := func(node, name string, role credential.Role, dirs ...string) *client.Client {
			holder := s.holder(role, dirs...)
			holder.Name = name
			return s.honest(node, holder)
		}
		lighting, comp := connect("desk1", "lighting", credential.Supervisor, shot), connect("desk2", "comp", credential.Supervisor)
		dir := s.ref(shot)
		s.snapshot(shot, "approved")
		s.ok(second(lighting.Hold(s.ctx, dir, "approved", 1000)))

		// The other's mount may claim to be any user.
		s.ok(second(comp.Hold(s.ctx, dir, "approved", 1000)))
		s.ok(second(comp.Release(s.ctx, dir, "approved")))
		for _, err := range []error{second(comp.Release(s.ctx, dir, "approved")), second(comp.ReleaseOwn(s.ctx, dir, "approved", 1000))} {
			if !errors.Is(err, syscall.EPERM) {
				t.Errorf("releasing another's hold gives %v", err)
			}
		}
		if comp.DeleteSnapshot(s.ctx, dir, "approved") == nil {
			t.Fatal("the held snapshot is gone")
		}

		for _, entitled := range []*client.Client{connect("desk3", "lighting", credential.Supervisor, shot), connect("office", "it", credential.Administrator)} {
			s.ok(second(lighting.Hold(s.ctx, dir, "approved", 1000)))
			if snapshot, err := entitled.Release(s.ctx, dir, "approved"); err != nil || snapshot.Held {
				t.Errorf("a release gives %+v, %v", snapshot, err)
			}
		}
	})
}
