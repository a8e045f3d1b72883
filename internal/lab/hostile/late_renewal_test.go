package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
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

// The second renewal finds the client without a session.
func TestALateRenewalInheritsTheHoldsOfAnEarlierRenewalThatItsClientHasHad(t *testing.T) {
	inStudio(t, func(s *studio) {
		first := s.holder(credential.Supervisor)
		renewal := func(name string) credential.Holder {
			next := s.holder(credential.Supervisor)
			next.Name, next.Replaces, next.ReplacedName = name, first.Serial, first.Name
			return next
		}
		desk := s.honest("desk", renewal("second"))
		s.snapshot(shot, "approved")
		s.ok(second(desk.Hold(s.ctx, s.ref(shot), "approved", 1000)))
		fellow := s.honest("fellow", renewal("other"))
		time.Sleep(3 * wire.HeartbeatEvery)

		s.Net.SetHolder("desk", s.holder(credential.Render)) // Its session's pass is no longer its own.
		time.Sleep(2 * wire.FenceAfter)
		s.Net.SetHolder("desk", renewal("third"))
		time.Sleep(10 * wire.HeartbeatEvery)
		if _, err := fellow.Release(s.ctx, s.ref(shot), "approved"); err == nil {
			s.t.Error("a client that shares only the first credential has released the hold")
		}
		s.ok(second(desk.Release(s.ctx, s.ref(shot), "approved")))
	})
}

func TestRevokingARenewalFencesItsSession(t *testing.T) {
	inStudio(t, func(s *studio) {
		first, renewed := s.holder(credential.Render), s.holder(credential.Render)
		renewed.Name, renewed.Replaces = "renewed", first.Serial
		s.honest("node", first)
		s.Net.SetHolder("node", renewed)
		time.Sleep(3 * wire.HeartbeatEvery)
		operator := s.attacker("operator", s.holder(credential.Administrator))
		serials := func() (found []uint64) {
			reply, err := askTimeline(operator, wire.Sessions, &pb.SessionsRequest{})
			s.ok(err)
			for _, state := range reply.Sessions {
				if holder := wire.DecodeHolder(state.Session.Holder); holder.FirstSerial() == first.Serial {
					found = append(found, holder.Serial)
				}
			}
			return found
		}
		if found := serials(); !slices.Equal(found, []uint64{renewed.Serial}) {
			s.t.Errorf("the session is listed with %v, and not with %d", found, renewed.Serial)
		}
		s.ok(admin.Revoke(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), renewed.Serial))
		time.Sleep(3 * time.Second)
		if found := serials(); len(found) > 0 {
			s.t.Errorf("sessions of %v have outlived the revocation", found)
		}
	})
}
