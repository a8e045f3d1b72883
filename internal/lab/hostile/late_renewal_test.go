package hostile

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestALateRenewalInheritsHoldsUnlessTheFormerKeyIsRevoked(t *testing.T) {
	inStudio(t, func(s *studio) {
		for name, revoked := range map[string]bool{"expired": false, "stolen": true} {
			former, heir := s.holder(credential.Supervisor), s.holder(credential.Supervisor)
			former.Name, heir.Name, heir.Replaces, heir.ReplacedName = name, name+"-2", former.Serial, name
			s.snapshot(shot, name)
			s.ok(second(s.honest(former.Name, former).Hold(s.ctx, s.ref(shot), name, 1000)))
			if revoked {
				s.ok(admin.Revoke(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), former.Serial))
			}
			renewed := s.honest(heir.Name, heir)
			time.Sleep(3 * wire.HeartbeatEvery)
			if _, err := renewed.Release(s.ctx, s.ref(shot), name); (err != nil) != revoked {
				s.t.Errorf("releasing the hold of the %s credential: %v", name, err)
			}
		}
	})
}
